// The hits of a search as a CSV file, with the columns of cli/search_export.py.

import { formatValue } from "./dom.js";
import { listUnsearchedSites } from "./responses.js";

const COLUMNS = ["site", "id", "score", "match", "matched", "model_version", "text"];
// Equal to the patterns in loading/csv_cells.py.
const FORMULA_START = /^[\s=+\-@\uff1d\uff0b\uff0d\uff20]/;
const ALTERED_NUMBER = /^(?!(?:0|[1-9]\d{0,10})$)\d[\d\s.,:/%eE+-]*$/;
const FRAGMENT_START = /[;\t\r\n](?=[ "]*(?:(==?(?!=) *\S)|[=+\-@]))/g;
const FORMULA_SYNTAX = new RegExp(
  String.raw`[\p{L}_]\d{0,3}\((?!e?s\))|' *!|![\p{L}\p{N}_']|[&+\-*/^<>=(] *"$` +
    String.raw`|\b(?:hyperlink|webservice|dde|rtd|image|import(?:data|feed|html|range|xml)) +\(`,
  "giu",
);
const LINE = /[\r\n]?[^\r\n]*/g;
const MAX_SHOWN_INTEGER = 1e11;
// It tells a spreadsheet that the file is UTF-8.
const BYTE_ORDER_MARK = "\ufeff";

function formatCell(value) {
  if (value === undefined || value === null) return "";
  if (typeof value === "number" && !(Number.isInteger(value) && Math.abs(value) >= MAX_SHOWN_INTEGER)) return value;
  const text = formatValue(value);
  const prefix = FORMULA_START.test(text) || ALTERED_NUMBER.test(text) ? "'" : "";
  return `"${prefix}${text.replaceAll('"', '""')}"`.replace(LINE, escapeFragments);
}

/** A sign or bullet stays as it is, unless formula syntax follows in its line. */
function escapeFragments(line) {
  const syntax = [...line.matchAll(FORMULA_SYNTAX)].at(-1);
  const syntaxEnd = syntax ? syntax.index + syntax[0].length : 0;
  return line.replace(FRAGMENT_START, (separator, equalsSign, index) =>
    equalsSign || index + 1 < syntaxEnd ? `${separator}'` : separator,
  );
}

/** Return why the hits may be incomplete, or an empty text. */
const describeWarnings = (response) =>
  [
    ...listUnsearchedSites(response).map(({ site, reason }) => `NOT SEARCHED: ${site} (${reason}).`),
    ...response.notices.map(({ detail }) => `NOTICE: ${detail}`),
  ].join(" ");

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
  const warning = describeWarnings(response);
  const rows = [...hits.values()].map((hit) => [
    hit.site,
    hit.id,
    hit.score,
    hit.match,
    (hit.matched_names ? Object.keys(hit.matched_names) : (hit.matched_terms ?? [])).join("; "),
    response.model_version,
    hit.text,
    ...fields.map((name) => (Object.hasOwn(hit.metadata, name) ? hit.metadata[name] : null)),
    ...(warning ? [warning] : []),
  ]);
  const header = [...COLUMNS, ...fields.map((name) => `metadata.${name}`), ...(warning ? ["warning"] : [])];
  const lines = [header, ...rows].map((row) => `${row.map(formatCell).join(",")}\r\n`);
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([BYTE_ORDER_MARK, lines.join("")], { type: "text/csv" }));
  link.download = fileName;
  link.click();
  URL.revokeObjectURL(link.href);
  return rows.length;
}
