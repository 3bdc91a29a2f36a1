"""Why the hits of a search may lack documents that its user meant. Each reason completes "the searches"."""

import re
from collections.abc import Iterable, Iterator

from tenbridge.protocol.api import SearchResponse
from tenbridge.protocol.notices import list_doubtful_notices
from tenbridge.screening.cells import describe_damaged_name, describe_invalid_identifier, is_rounded_number
from tenbridge.terms.name_readings import list_readings

_LIST_SEPARATOR = re.compile(r"[,\t]|\sand\s", re.IGNORECASE)


def list_gaps(
    response: SearchResponse,
    query: str,
    conditions: object,
    names: Iterable[str] = (),
    identifiers: Iterable[str] = (),
) -> list[str]:
    notices = list_doubtful_notices(response.notices, conditions)
    # The hits need not contain the query's words.
    notices += [each for each in response.notices if each.code == "no_scored_words"]
    numbers = [*identifiers, *filter(is_rounded_number, [query.strip()])]
    return [
        *(f"lack {missing.site} ({missing.reason})" for missing in response.missing_sites),
        *(f"lack {site} (withheld)" for site in response.withheld_sites),
        *dict.fromkeys(f"have the notice {each.code}" for each in notices),
        *(
            f"are for {value!r}, which {cause}"
            for value, cause in _list_damaged_values(names, numbers)
            if cause
        ),
    ]


def _list_damaged_values(names: Iterable[str], numbers: Iterable[str]) -> Iterator[tuple[str, str | None]]:
    for name in names:
        yield name, describe_damaged_name(name) or _describe_joined_names(name)
    for number in numbers:
        yield number, describe_invalid_identifier(number, is_column_rounded=False)


def _describe_joined_names(name: str) -> str | None:
    """A list of people has a reading for each, but a list with a company is read as one name."""
    parts = [set(re.findall(r"\w+", each.casefold())) for each in _LIST_SEPARATOR.split(name)]
    if len(parts) < 2 or min(map(len, parts)) < 2:
        return None
    readings = [set(re.findall(r"\w+", each.text.casefold())) for each in list_readings(name)]
    is_split = all(any(reading <= part for reading in readings) for part in parts)
    return None if is_split else "was read as one name; pass each name by itself"
