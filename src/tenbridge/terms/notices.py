"""Explains the parts of a search request that could not match as typed, or that had no effect."""

import re
import reprlib
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress

import msgspec

from tenbridge.encoder.folding import fold_text
from tenbridge.protocol.api import Notice, SearchRequest
from tenbridge.storage.cases import CASE_FIELD
from tenbridge.terms.conditions import VALUE_KINDS, FieldKinds, has_only_dates, split_field_kinds
from tenbridge.terms.filters import list_conditions
from tenbridge.terms.syntax import find_operators, find_quoted_phrases, has_unquoted_words, has_wildcard
from tenbridge.terms.text import Identifiers, find_identifiers

_MAX_EXACT_DOUBLE = 2**53
_KIND_NAMES = {
    FieldKinds.STRING: "text",
    FieldKinds.NUMBER: "numbers",
    FieldKinds.DATE: "dates",
    FieldKinds.BOOLEAN: "Booleans",
}
_KIND_HINTS = {
    FieldKinds.STRING: (
        "Text matches only its exact spelling; `tenbridge load` converts a column with --number or --date."
    ),
    FieldKinds.NUMBER: "Write a number as 9000 or 12.5, without quotes or thousands separators.",
    FieldKinds.DATE: "Write a date as 2024-03-31.",
    FieldKinds.BOOLEAN: "Write true or false, in lower case and without quotes.",
}
# Any space or symbol, except one "-", "_" or "." inside a word.
_VALUE_SYMBOL = re.compile(r"[^\w.-]|(?<![^\W_])[-_.]|[-_.]$")
# Unicode's default ignorable code points.
_INVISIBLE_CHARACTER = re.compile(
    r"[\u00ad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f\u202a-\u202e\u2060-\u206f\u3164"
    r"\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\U0001bca0-\U0001bca3\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)
# The spaces that `other_spelling` accounts for: see `hash_string` in metadata_keys.c.
_PADDING = " \t\n\r\f\u00a0"
# Classifying more non-ASCII characters of one field's values would hold the event loop.
_MAX_CLASSIFIED_LENGTH = 4096
_ZERO_FRACTION = re.compile(r"\.0+$")
_JSON_SCALAR = re.compile(r"-?(?:0|[1-9][0-9]*+)(?:\.[0-9]++)?(?:[eE][-+]?[0-9]++)?|true|false|null")
_decode_scalar = msgspec.json.Decoder(int | float | bool | None).decode

# These apply to the folded spelling of an identifier.
_CHECK_CHARACTER = re.compile(r"\w\(\w\)$")
# A phone number with "+" that needs its last group, an IBAN, or groups of four digits of which neither end
# can be a year.
_UNAMBIGUOUS_IDENTIFIER = re.compile(
    r"\+(?!(?:\D*\d){11,}\s+\d+$).*|[a-z]{2}\d\d\b.*|(?!19|20)(?:\d{4} )+(?!19|20)\d{4}", re.DOTALL
)
_FIRST_GROUP = re.compile(r"^(?:[a-z]+-|[(\[]?[^\W_]+[)\]\s/_])[\W_]*")
_LAST_GROUP = re.compile(r"(?:-[a-z]+|[\s/_]+[^\W_]+)$")
# The identifier in "0044 (20) 7946 0123" starts only at the bracket.
_BRACKETED_PHONE_NUMBER = re.compile(r"\b00[1-9]\d\d? ?\(\d{1,5}\)(?:[ ./-]?\d){6,13}")
_SEPARATORS = re.compile(r"[\W_]+")
# These apply to its joined groups. The lengths are those that `read_phone_number` in patterns.c accepts.
_PREFIXED_PHONE_NUMBER = re.compile(r"00[1-9]\d{9,15}")
_DOMESTIC_PHONE_NUMBER = re.compile(r"0[1-9]\d{7,13}")


def explain_search(
    request: SearchRequest,
    *,
    min_coverage: float,
    field_kinds: Mapping[str, Sequence[int]],
    ungrouped_sites: Sequence[str],
    searched_sites: Sequence[str],
    has_hits: bool,
) -> list[Notice]:
    """`field_kinds` maps sites to one FieldKinds per clause. `min_coverage` is the consortium's."""
    notices = list(_explain_syntax(request.query, request.terms or ()))
    spellings = _BRACKETED_PHONE_NUMBER.findall("\n".join((request.query, *(request.terms or ()))))
    spellings += [each for term in request.terms or () for each in find_identifiers(term).spellings]
    if detail := _describe_phone_reading(spellings, is_found=has_hits):
        notices.append(Notice("ambiguous_identifier", detail))
    if request.filter and field_kinds:
        notices += _explain_filter(request, field_kinds, searched_sites, has_hits)
    if request.group_by is not None and ungrouped_sites:
        detail = (
            f"group_by={request.group_by!r} has no effect at {', '.join(ungrouped_sites)}, where "
            f"{request.group_by} is not released, so a case may have several hits."
        )
        notices.append(Notice("not_grouped", detail))
    if request.min_coverage is not None and request.min_coverage < min_coverage:
        detail = (
            f"min_coverage={request.min_coverage:g} has no effect: a search can only raise "
            f"the consortium's min_coverage={min_coverage:g}."
        )
        notices.append(Notice("min_coverage_ignored", detail))
    return notices


def explain_identifiers(identifiers: Identifiers, has_hits: bool) -> Iterator[Notice]:
    """Name the first identifier whose other reading may account for the hits, or for their absence."""
    spellings = identifiers.spellings
    details = (
        _describe_other_reading(each, identifiers, has_hits) for each in spellings if not each.isalnum()
    )
    longest_spelling = max(spellings, key=len, default="")
    is_found = has_hits and all(each in longest_spelling for each in spellings)
    causes = (next(filter(None, details), None), _describe_phone_reading(spellings, is_found))
    if detail := " ".join(filter(None, causes)):
        yield Notice("ambiguous_identifier", detail)


def _describe_phone_reading(spellings: Iterable[str], is_found: bool) -> str | None:
    """A leading "00" may be an account's padding or stand for "+", in a query and in a document."""
    for spelling in spellings:
        digits = _SEPARATORS.sub("", spelling if spelling.isascii() else fold_text(spelling).text)
        if _PREFIXED_PHONE_NUMBER.fullmatch(digits):
            return (
                f"{spelling!r} was searched with its leading zeros, as an account number. "
                f"If it is a phone number, also search '+{digits[2:]}', which finds its other spellings."
            )
        if not is_found and _DOMESTIC_PHONE_NUMBER.fullmatch(digits):
            return (
                f"If {spelling!r} is a phone number, also search it with '+' and its country code, "
                "which finds its spelling with '00'."
            )
    return None


def _describe_other_reading(spelling: str, identifiers: Identifiers, has_hits: bool) -> str | None:
    folded = fold_text(spelling).text
    if has_hits and _CHECK_CHARACTER.search(folded):
        return (
            f"{spelling!r} was also searched without its last character, which may be a footnote. "
            "If it is a check character, write it without brackets to exclude other numbers."
        )
    # The hits may be those of another identifier of the query.
    is_found = has_hits and all(other in spelling or spelling in other for other in identifiers.spellings)
    if is_found or _UNAMBIGUOUS_IDENTIFIER.fullmatch(folded):
        return None
    for part in (_LAST_GROUP.sub("", folded), _FIRST_GROUP.sub("", folded)):
        if (hashes := find_identifiers(part).hashes) and hashes[0] not in identifiers.hashes:
            return (
                f"{spelling!r} was searched as one identifier. If its first or last group does not belong "
                f"to it, search the rest alone, such as {part!r}."
            )
    return None


def _explain_syntax(query: str, terms: Sequence[str]) -> Iterator[Notice]:
    if not terms and not any(map(str.isalnum, query)):
        yield Notice("no_words", "The query has no letter or digit, so no hit contains a word of it.")
    if operators := find_operators(query):
        yield Notice(
            "operator_ignored",
            f"A query has no operators: {', '.join(map(repr, operators))} was searched as ordinary text, "
            "and excludes or combines nothing. Run one search for each alternative.",
        )
    phrases = dict.fromkeys(find_quoted_phrases(query))
    if compound_terms := [term for term in terms if term not in phrases and find_operators(term)]:
        yield Notice(
            "operator_ignored",
            f"A term has no operators: {reprlib.repr(compound_terms[0])} was required as one phrase, "
            "with all its words. Run one search for each alternative.",
        )
    if has_wildcard(query) or any(map(has_wildcard, terms)):
        yield Notice(
            "wildcard_ignored",
            "'*' is not a wildcard, and was ignored: words and identifiers match only when written in full.",
        )
    if not phrases:
        return
    required_phrases = [phrase for phrase in phrases if phrase in terms]
    if required_phrases and has_unquoted_words(query):
        yield Notice(
            "phrase_required",
            f"Quoted text is a required phrase, so only documents that contain "
            f"{' and '.join(map(repr, required_phrases))} were searched. "
            "If it is quoted speech in a pasted text, search without the quotes.",
        )
    if not terms:
        yield Notice("quotes_ignored", "Quotes in query have no effect. Put a required phrase in terms.")


def _explain_filter(
    request: SearchRequest,
    field_kinds: Mapping[str, Sequence[int]],
    searched_sites: Sequence[str],
    has_hits: bool,
) -> list[Notice]:
    """Return one notice per cause, which names all the sites that it applies to."""
    sites_by_cause: dict[Notice, set[str]] = defaultdict(set)
    notices: list[Notice] = []
    for index, (field_name, operands) in enumerate(list_conditions(request)):
        field = reprlib.repr(field_name)
        notices += _explain_rounding(field, operands.values() if isinstance(operands, dict) else operands)
        notices += _explain_wildcard(field, operands)
        texts = [] if isinstance(operands, dict) else _list_texts(operands)
        kinds = {masks[index]: split_field_kinds(masks[index]) for masks in field_kinds.values()}
        # The hits of a list may be those of another alternative.
        may_miss = not has_hits or len(operands) > 1
        if may_miss and any(_is_text_comparison(*each) for each in kinds.values()):
            notices += _explain_literal_value(field, texts, has_hits)
        text_set = set(texts)
        has_text = not has_only_dates([text.strip() if text.strip() in text_set else text for text in texts])
        scalar_kinds = _find_unspelled_kinds(field_name, operands)
        for mask in sorted(kinds):
            for cause in _explain_clause(field, *kinds[mask], scalar_kinds, has_text=has_text):
                sites_by_cause[cause] |= {site for site, masks in field_kinds.items() if masks[index] == mask}
    return notices + [
        Notice(cause.code, f"At {_format_sites(sites, searched_sites)}, {cause.detail}")
        for cause, sites in sites_by_cause.items()
    ]


def _explain_rounding(field: str, values: Iterable[object]) -> Iterator[Notice]:
    if doubles := [value for value in values if isinstance(value, float) and abs(value) >= _MAX_EXACT_DOUBLE]:
        yield Notice(
            "rounded_number",
            f"A number for the field {field} was read as the double {doubles[0]!r}. "
            "Write it without a fraction or an exponent to keep all its digits.",
        )


def _explain_wildcard(field: str, values: Iterable[object]) -> Iterator[Notice]:
    if any(has_wildcard(value) for value in values if isinstance(value, str) and "*" in value):
        yield Notice(
            "wildcard_ignored",
            f"'*' is not a wildcard: the field {field} matches only the whole value, with that character.",
        )


def _list_texts(values: Sequence[object]) -> list[str]:
    """Return the strings of `values`, except those that spell another of them, such as "81" beside 81."""
    value_set = set(values)
    texts = (value for value in values if isinstance(value, str))
    return [text for text in texts if (scalar := _parse_scalar(text)) is text or scalar not in value_set]


def _parse_scalar(text: str) -> object:
    """Return the number, Boolean or null that `text` spells, or else `text`."""
    # A DecodeError for each string of a long list would hold the event loop.
    if match := _JSON_SCALAR.fullmatch(text.strip()):
        with suppress(msgspec.DecodeError):
            return _decode_scalar(_ZERO_FRACTION.sub("", match[0]))
    return text


def _find_unspelled_kinds(field_name: str, values: Collection[object]) -> FieldKinds:
    """Return the kinds of the numbers and Booleans among `values` that are not also searched as text."""
    spelled = {_parse_scalar(value) for value in values if isinstance(value, str)}
    if field_name == CASE_FIELD:
        spelled.update(value for value in values if type(value) is int)
    scalars = (value for value in values if isinstance(value, int | float) and value not in spelled)
    return FieldKinds(
        sum({FieldKinds.BOOLEAN if type(each) is bool else FieldKinds.NUMBER for each in scalars})
    )


def _is_text_comparison(clause_kinds: FieldKinds, stored_kinds: FieldKinds) -> bool:
    """A field that holds only null has no type, so it counts as text."""
    is_untyped = bool(stored_kinds) and not stored_kinds & VALUE_KINDS
    return FieldKinds.STRING in clause_kinds and (FieldKinds.STRING in stored_kinds or is_untyped)


def _has_symbol(text: str) -> bool:
    """Combining marks belong to a word, although `re` does not count them."""
    if text.isascii():
        return bool(_VALUE_SYMBOL.search(text))
    marks = [each for each in set(text) if unicodedata.category(each)[0] == "M"]
    return bool(_VALUE_SYMBOL.search(text.translate(dict.fromkeys(map(ord, marks)))))


def _explain_literal_value(field: str, texts: Sequence[str], has_hits: bool) -> Iterator[Notice]:
    """Any space or symbol may be meant as a separator or an operator."""
    is_too_long = sum(len(text) for text in texts if not text.isascii()) > _MAX_CLASSIFIED_LENGTH
    texts = [text.strip(_PADDING) for text in texts]
    matches = (_INVISIBLE_CHARACTER.search(text) for text in texts if not (is_too_long or text.isascii()))
    if match := next(filter(None, matches), None):
        yield Notice(
            "literal_value",
            f"{reprlib.repr(match.string)} has the invisible character U+{ord(match[0]):04X}, which the "
            f"field {field} must have too. Type the value instead of pasting it.",
        )
    elif not has_hits and (compound_texts := [text for text in texts if is_too_long or _has_symbol(text)]):
        yield Notice(
            "literal_value",
            f"{reprlib.repr(compound_texts[0])} was read as one value, which the field {field} must equal. "
            "Lists, operators, ranges, wildcards and quotes have no effect in a value. "
            "Give each alternative or condition separately.",
        )


def _explain_clause(
    field: str,
    clause_kinds: FieldKinds,
    stored_kinds: FieldKinds,
    scalar_kinds: FieldKinds,
    *,
    has_text: bool,
) -> Iterator[Notice]:
    if clause_kinds and not stored_kinds:
        yield Notice(
            "unknown_field",
            f"no document has a value in the field {field}, so the filter cannot match. "
            "Field names match exactly, and nested objects cannot be filtered.",
        )
    if FieldKinds.OTHER_SPELLING in stored_kinds:
        yield Notice(
            "other_spelling",
            f"the field {field} holds text that differs from the filter's value only in letter case, "
            f"spaces, punctuation or decimal zeros, and did not match. {_KIND_HINTS[FieldKinds.STRING]}",
        )
    clause_kinds &= VALUE_KINDS
    if has_text and FieldKinds.STRING in clause_kinds & ~stored_kinds:
        # That alternative cannot match, even if the others can.
        clause_kinds = FieldKinds.STRING
    elif scalar_kinds and FieldKinds.STRING in clause_kinds & stored_kinds:
        # The number in ["5", 81] misses the text "81", as it does alone.
        clause_kinds, stored_kinds = scalar_kinds, FieldKinds.STRING
    skipped_kinds = stored_kinds & VALUE_KINDS & ~clause_kinds
    # A field of codes may mix strings and integers, and a filter on one of its strings is complete.
    if clause_kinds and skipped_kinds and FieldKinds.STRING not in clause_kinds & stored_kinds:
        yield Notice(
            "type_mismatch",
            f"the field {field} holds {_format_kinds(skipped_kinds)}, which a filter on "
            f"{_format_kinds(clause_kinds)} cannot match. "
            + " ".join(_KIND_HINTS[kind] for kind in skipped_kinds),
        )


def _format_sites(sites: set[str], searched_sites: Sequence[str]) -> str:
    is_every_site = len(sites) > 1 and sites.issuperset(searched_sites)
    return "every searched site" if is_every_site else ", ".join(sorted(sites))


def _format_kinds(kinds: FieldKinds) -> str:
    return " and ".join(_KIND_NAMES[kind] for kind in kinds)
