"""An excerpt cannot start or end inside a number."""

import pytest

from tenbridge.storage.released_content import contains_excerpt


@pytest.mark.parametrize(
    ("text", "excerpt"),
    [
        ("paid 148,000 EUR", "48,000 EUR"),
        ("paid 148,000 EUR", "000 EUR"),
        ("paid 148,000 EUR", ",000 EUR"),
        ("paid 148,000 EUR", "paid 148"),
        ("paid 148,000 EUR", "paid 148,"),
        ("paid 148,000 EUR", "paid [redacted] 48,000 EUR"),
        ("paid 148,000 EUR", "paid 14 [redacted]"),
        ("paid 1 148\u202f000 EUR", "148 000 EUR"),
        ("paid 148 000 EUR", "paid 148"),
        ("paid 1'480.50", "480.50"),
        ("balance -500", "500"),
        ("rate of .5", "5"),
        ("account 4417-1234-5678", "account 4417-1234"),
        ("account 4417 1234 5678", "1234 5678"),
        ("\u0661\u0664\u0668", "\u0664\u0668"),
        pytest.param("1" * 250_000, "1" * 100_000, id="long passage"),
        pytest.param("1" * 250_000, "1", id="many matches"),
    ],
)
def test_part_of_a_number_is_refused(text, excerpt):
    assert contains_excerpt(text, excerpt, keeps_numbers=False)
    assert not contains_excerpt(text, excerpt, keeps_numbers=True)


@pytest.mark.parametrize(
    ("text", "excerpt"),
    [
        ("paid 148,000 EUR", "148,000"),
        ("paid 148,000 EUR, then 48,000 EUR", "48,000 EUR"),
        ("paid 148,000. 5 days later", "paid 148,000"),
        ("paid 500, 600 and 700", "600"),
        ("in 2024 500 accounts", "500 accounts"),
        ("paid EUR500", "500"),
        ("case-81", "81"),
        ("account 441712345678 closed", "account 4417[redacted]78 closed"),
        ("account 4417 1234 5678", "account [redacted] 5678"),
        ("148", "[redacted][redacted]8"),
    ],
)
def test_whole_or_visibly_redacted_number_is_accepted(text, excerpt):
    assert contains_excerpt(text, excerpt, keeps_numbers=True)
