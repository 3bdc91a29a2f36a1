"""The hits of a search as CSV."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

import msgspec

from tenbridge.cli.output import configure_stdout, escape_controls

if TYPE_CHECKING:
    from tenbridge.protocol.api import Hit, SearchResponse

# `gateway/console/export.js` writes the same columns.
_COLUMNS = ("site", "id", "score", "match", "matched", "model_version", "text")


def print_csv(response: "SearchResponse") -> None:
    """Print each document once, the holders of an identifier first. A metadata field is a column."""
    from tenbridge.loading.csv_cells import format_csv_row

    hits: dict[tuple[str, str], tuple[Hit, str]] = {}
    for is_holder, each_hits in ((True, response.identifier_hits or []), (False, response.hits)):
        for hit in each_hits:
            kind = "identifier" if is_holder or hit.matched_identifiers else hit.name_match or "similar"
            hits.setdefault((hit.site, hit.id), (hit, kind))
    fields = list(dict.fromkeys(name for hit, _ in hits.values() for name in hit.metadata))
    rows: list[Sequence[object]] = [(*_COLUMNS, *[f"metadata.{name}" for name in fields])]
    for hit, match in hits.values():
        subjects = [*(hit.matched_names or ()), *(hit.matched_identifiers or ())]
        matched = "; ".join(subjects or hit.matched_terms or ())
        values = [_format_value(hit.metadata.get(name)) for name in fields]
        rows.append((hit.site, hit.id, hit.score, match, matched, response.model_version, hit.text, *values))
    if warning := _describe_warnings(response):
        rows = [(*rows[0], "warning"), *[(*row, warning) for row in rows[1:]]]
    content = "".join(f"{format_csv_row(row)}\n" for row in rows)
    configure_stdout("utf-8")
    # Before a line feed, a carriage return hides nothing on a terminal.
    print("\r\n".join(map(escape_controls, content.split("\r\n"))), end="", flush=True)


def _describe_warnings(response: "SearchResponse") -> str:
    """Return why the hits may be incomplete, or an empty text."""
    warnings = [
        *[f"NOT SEARCHED: {each.site} ({each.reason})." for each in response.missing_sites],
        *[f"NOT SEARCHED: {site} (withheld)." for site in response.withheld_sites],
        *[f"NOTICE: {notice.detail}" for notice in response.notices],
    ]
    return " ".join(warnings)


def _format_value(value: object) -> object:
    """A spreadsheet would round an integer of many digits, which `format_csv_row` prevents."""
    is_short_number = type(value) is float or (type(value) is int and abs(value) < 10**11)
    if value is None or is_short_number or isinstance(value, str):
        return value
    return msgspec.json.encode(value).decode()
