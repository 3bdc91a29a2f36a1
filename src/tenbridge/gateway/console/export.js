// The hits of a search as a CSV file, with the columns of cli/search_export.py.

import { formatValue } from "./dom.js";

const COLUMNS = ["site", "id", "score", "match", "matched", "model_version", "text"];
// Equal to the patterns in loading/report.py.
const FORMULA_START = /^(?=[\s=+\-@\uff1d\uff0b\uff0d\uff20])|(?<=[;,\t\n])(?=[ "]*[=+\-@])/g;
const ALTERED_NUMBER = /^(?!(?:0|[1-9]\d{0,10})$)\d[\d\s.,:/%eE+-]*$/;
const MAX_SHOWN_INTEGER = 1e11;
// It tells a spreadsheet that the file is UTF-8.
const BYTE_ORDER_MARK = "\ufeff";

function formatCell(value) {
  if (value === undefined || value === null) return "";
  if (typeof value === "number" && !(Number.isInteger(value) && Math.abs(value) >= MAX_SHOWN_INTEGER)) return value;
  const text = formatValue(value).replace(/\r\n?/g, "\n").replace(FORMULA_START, "'");
  return `"${ALTERED_NUMBER.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** Each document is listed once, the holders of an identifier first. Return their number. */
export function downloadCsv(response, fileName) {
  const hits = new Map();
  const sortHits = (list = []) => list.toSorted((left, right) => right.score - left.score);
  for (const [list, isHolder] of [[response.identifier_hits, true], [response.hits, false]]) {
    for (const hit of sortHits(list)) {
      const key = `${hit.site}/${hit.id}`;
      if (!hits.has(key)) hits.set(key, { ...hit, match: isHolder ? "identifier" : (hit.name_match ?? "similar") });
    }
  }
  const fields = [...new Set([...hits.values()].flatMap((hit) => Object.keys(hit.metadata)))];
  const rows = [...hits.values()].map((hit) => [
    hit.site,
    hit.id,
    hit.score,
    hit.match,
    (hit.matched_names ? Object.keys(hit.matched_names) : (hit.matched_terms ?? [])).join("; "),
    response.model_version,
    hit.text,
    ...fields.map((name) => (Object.hasOwn(hit.metadata, name) ? hit.metadata[name] : null)),
  ]);
  const header = [...COLUMNS, ...fields.map((name) => `metadata.${name}`)];
  const lines = [header, ...rows].map((row) => `${row.map(formatCell).join(",")}\r\n`);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, lines.join("")], { type: "text/csv" }));
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
  return rows.length;
}
