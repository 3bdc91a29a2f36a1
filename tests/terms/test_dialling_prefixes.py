"""A phone number with the prefix 00 finds each of its spellings, or reports it as a possible match."""

import pytest

from tests.terms.test_readings import MISS, classify_query, classify_term


@pytest.mark.parametrize(
    "spellings",
    [
        ["0044 7700 900123", "447700900123", "Tel07700900123", "07700 900999\n07700 900123"],
        ["+44 7700 900124", "0044 7700 900124", "00447700900124", "00 44 7700 900124"],
        ["0044 7700 900125", "07700 900125", "00447700900125", "0044 (0)7700 900125"],
        ["0049 30 55501781", "030 55501781"],
        ["0039 06 5550 1782", "+39 06 5550 1782"],
        ["00353 87 555 0178", "087 555 0178"],
        ["001 202 555 0179", "(202) 555-0179"],
    ],
)
def test_number_with_00_misses_no_spelling_silently(spellings):
    for query in (each for each in spellings if each.startswith("00")):
        for text in (f"file {each} closed" for each in spellings):
            assert MISS not in (classify_query(query, text), classify_term(query, text)), (query, text)
