"""Long runs of combining marks get the same normal form, and so the same vectors, without quadratic work."""

import sys
import unicodedata
from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tenbridge.encoder import normalization
from tenbridge.encoder.features import normalize_text

REFERENCE_NORMALIZE = unicodedata.normalize
MARKS = "\u0301\u0316\u0308\u0327\u0344\u0345\u05b0\u0f73\u0f81\u3099\uff9e"
OTHERS = "aA \u0130\u1fb7\u1e69\u304b\u1100\u1161\u09c7\u09be\u034f\u200d\u2122\u1fed"


def count_inversions(text):
    """Return the number of swaps with which an insertion sort puts the marks in canonical order."""
    inversion_count, earlier = 0, Counter()
    for character in "".join(REFERENCE_NORMALIZE("NFKD", character) for character in text):
        if combining_class := unicodedata.combining(character):
            inversion_count += sum(count for other, count in earlier.items() if other > combining_class)
            earlier[combining_class] += 1
        else:
            earlier.clear()
    return inversion_count


@given(st.lists(st.text(MARKS, min_size=55, max_size=99) | st.text(OTHERS, max_size=3) | st.text(max_size=3)))
def test_normal_form_equals_that_of_feature_version_1(parts):
    text = "".join(parts)
    assert normalize_text(text) == REFERENCE_NORMALIZE("NFKC", REFERENCE_NORMALIZE("NFKC", text).casefold())


@pytest.mark.parametrize("unit", ["\u0301\u0316", "\u0f73", "\u0301\uff9e", "\u0345\u0316"])
def test_sorting_work_is_linear_in_the_number_of_marks(monkeypatch, unit):
    inversion_counts = []

    def record_normalization(form, text):
        inversion_counts.append(count_inversions(text))
        return REFERENCE_NORMALIZE(form, text)

    monkeypatch.setattr(unicodedata, "normalize", record_normalization)
    text = "a" + unit * 4_000
    normalize_text(text)
    assert 0 < sum(inversion_counts) < 32 * len(text)


def test_every_character_that_decomposes_to_a_mark_continues_a_run():
    characters = map(chr, range(sys.maxunicode + 1))
    marks = [each for each in characters if unicodedata.combining(REFERENCE_NORMALIZE("NFKD", each)[0])]
    assert normalization._MARK_RUN.fullmatch("".join(marks))
