"""The documented meaning of `terms` and `filter`, and the metadata to which filters apply."""

import operator
import re
import zlib

from tests.faults.corpus import find_case_id

KINDS = ("fraud", "credit", "aml", 5, "5", None)
TAGS = ("north", "south", "east")
# A document's fields are one of these variants, so that a filter is evaluated once per variant.
FIELD_VARIANTS = [
    {"kind": KINDS[index % len(KINDS)], "opened": f"2024-03-{1 + index % 11:02}T{index % 24:02}:30:00Z"}
    | ({"amount": 250 * (index % 13)} if index % 7 else {})
    | {"tags": list(TAGS[index % 5 :])}
    for index in range(64)
]
RELEASED_FIELDS = ["amount", "case_id", "kind", "opened"]
COMPARISONS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}


def get_variant_index(text):
    """The checksum's lowest bit is left out, because it decides the private flag."""
    return (zlib.crc32(text.encode()) >> 1) % len(FIELD_VARIANTS)


def get_fields(text):
    case_id = find_case_id(text)
    return FIELD_VARIANTS[get_variant_index(text)] | ({} if case_id is None else {"case_id": case_id})


def get_field_filter(request):
    return {name: entry for name, entry in request.get("filter", {}).items() if name != "site"}


def list_searched_sites(parameters, request):
    return request.get("filter", {}).get("site", parameters.site_names)


def matches_entry(entry, value):
    if isinstance(value, list):
        return any(matches_entry(entry, element) for element in value)
    if not isinstance(entry, dict):
        return value in entry if isinstance(entry, list) else value == entry
    # The workload's bounds on `opened` are dates, and a date is its whole day.
    value = value[: len("2024-03-01")] if isinstance(value, str) else value
    return all(COMPARISONS[name](value, bound) for name, bound in entry.items())


def matches_filter(request, fields):
    entries = get_field_filter(request).items()
    return all(name in fields and matches_entry(entry, fields[name]) for name, entry in entries)


def split_words(text):
    """Dashes between digits do not separate words, because they are ignored in an identifier."""
    return re.findall(r"\w+", re.sub(r"(?<=\d)-(?=\d)", "", text).casefold())


def matches_conditions(request, text):
    """Whether the document with `text` satisfies the terms and the filter's entries other than `site`."""
    return matches_filter(request, get_fields(text)) and all(
        f" {' '.join(split_words(term))} " in f" {' '.join(split_words(text))} "
        for term in request.get("terms", ())
    )


def selects_rows(request):
    """Up to 50,000 rows per shard that terms or fields select are scanned exactly."""
    return bool(request.get("terms") or get_field_filter(request))
