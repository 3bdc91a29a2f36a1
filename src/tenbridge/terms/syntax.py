"""Quotes, operators and wildcards in a query. This module is light, because the command line imports it."""

import re
import reprlib
from collections.abc import Collection

from tenbridge.errors import InvalidRequestError

_QUOTED = r'["\u201c\u201d\u201e]([^"\u201c\u201d\u201e]*+)["\u201c\u201d]'
_QUOTE = re.compile(r'["\u201c\u201d\u201e]')
_QUOTED_PHRASE = re.compile(_QUOTED)
_PHRASE_WITH_OPERATORS = re.compile(
    rf"(?:(\bOR|\bNOT|(?<!\S)-(?!\s))[\s(]*+)?{_QUOTED}(?=[\s)]*+(OR)\b|)",
)
_OPERATOR = re.compile(r"\b(?:AND|OR|NOT)\b|(?<!\S)-(?=[^\W\d])")
_WILDCARD = re.compile(r"(?<=[^\W_])\*|\*(?=[^\W_])")
_LETTER_OR_DIGIT = re.compile(r"[^\W_]")


def find_quoted_phrases(query: str) -> list[str]:
    return [phrase.strip() for phrase in _QUOTED_PHRASE.findall(query) if _LETTER_OR_DIGIT.search(phrase)]


def remove_quotes(query: str) -> str:
    return _QUOTE.sub("", query)


def has_unquoted_words(query: str) -> bool:
    return _LETTER_OR_DIGIT.search(_QUOTED_PHRASE.sub("", query)) is not None


def find_operators(query: str) -> list[str]:
    """Return the distinct tokens that are Boolean operators in other query languages."""
    # A substring test is far faster than the pattern, and most queries end here.
    if not ("AND" in query or "OR" in query or "NOT" in query or "-" in query):
        return []
    return list(dict.fromkeys(_OPERATOR.findall(_QUOTED_PHRASE.sub("phrase ", query))))


def has_wildcard(text: str) -> bool:
    return "*" in text and _WILDCARD.search(text) is not None


def check_phrase_operators(query: str, terms: Collection[str]) -> None:
    """Raise InvalidRequestError if `terms` requires a phrase that `query` negates or makes optional."""
    for prefix, phrase, suffix in _PHRASE_WITH_OPERATORS.findall(query) if terms else ():
        if (operator := prefix or suffix) and phrase.strip() in terms:
            raise InvalidRequestError(
                f"query has {operator!r} beside the phrase {reprlib.repr(phrase)}, but OR and NOT are not "
                "supported: every hit would contain every quoted phrase. Run one search for each "
                "alternative, use exclude_terms (--exclude), or remove the quotes from a pasted text"
            )
