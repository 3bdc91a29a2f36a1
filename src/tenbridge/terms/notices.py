"""Explains the parts of a search request that could not match as typed, or that had no effect."""

import re
import reprlib
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import islice

from tenbridge.encoder.folding import fold_text
from tenbridge.protocol.api import Hit, Notice, SearchRequest
from tenbridge.terms.conditions import VALUE_KINDS, FieldKinds, has_only_dates, split_field_kinds
from tenbridge.terms.filters import list_conditions, parse_scalar
from tenbridge.terms.respellings import respell_identifier, respell_term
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
_SPELLING_HINT = (
    "Search its other forms: without attached letters or groups, with more or fewer leading zeros, "
    "a phone number with '+' and its country code, an account as its whole IBAN or alone, "
    "an amount without its currency, or a date in words or digits."
)
_NAME_HINT = (
    "Search it with an initial, without its first or last word, or by its family name alone, "
    "and filter on the metadata fields that hold names."
)
_MAX_QUOTED_IDENTIFIERS = 5
# Any space or symbol, except one "-", "_" or "." inside a word.
_VALUE_SYMBOL = re.compile(r"[^\w.-]|(?<![^\W_])[-_.]|[-_.]$")
# The spaces that `other_spelling` accounts for: see `hash_string` in metadata_keys.c.
_PADDING = " \t\n\r\f\u00a0"
# Classifying more non-ASCII characters of one field's values would hold the event loop.
_MAX_CLASSIFIED_LENGTH = 4096

# These apply to the folded spelling of an identifier.
_CHECK_CHARACTER = re.compile(r"\w\(\w\)$")
# A phone number with "+" that needs its last group, an IBAN, or groups of four digits of which neither end
# can be a year.
_UNAMBIGUOUS_IDENTIFIER = re.compile(
    r"\+(?!(?:\D*\d){11,}\s+\d+$).*|[a-z]{2}\d\d\b.*|(?!19|20)(?:\d{4} )+(?!19|20)\d{4}", re.DOTALL
)
_FIRST_GROUP = re.compile(r"^(?:[a-z]+-|[(\[]?[^\W_]+[)\]\s/_])[\W_]*")
_LAST_GROUP = re.compile(r"(?:-[a-z]+|[\s/_]+[^\W_]+)$")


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
    if request.exclude_terms or request.names:
        notices += _explain_literal_texts([*(request.exclude_terms or ()), *(request.names or ())])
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
    if detail := next(filter(None, details), None):
        yield Notice("ambiguous_identifier", detail)


def explain_unmatched_identifiers(identifiers: Sequence[str], hits: Iterable[Hit]) -> Iterator[Notice]:
    """Like `explain_identifiers`, for the elements of a search's `identifiers` that no hit holds."""
    matched = {each for hit in hits for each in hit.matched_identifiers or ()}
    unmatched = [each for each in identifiers if each not in matched and not each.isalnum()]
    notices = (notice for each in unmatched for notice in explain_identifiers(find_identifiers(each), False))
    return islice(notices, 1)


def explain_possible_matches(
    request: SearchRequest,
    identifiers: Identifiers,
    holder_sites: Sequence[str],
    possible_conditions: Mapping[str, Collection[int]],
) -> Iterator[Notice]:
    """`holder_sites` may hold an identifier. `possible_conditions` has that field of each site's hits."""
    if holder_sites:
        spellings = " or ".join(map(repr, identifiers.spellings[:_MAX_QUOTED_IDENTIFIERS]))
        if not 0 < len(identifiers.spellings) <= _MAX_QUOTED_IDENTIFIERS:
            spellings = "an identifier of the query"
        hint = _create_hint([each for typed in identifiers.spellings for each in respell_identifier(typed)])
        yield _create_possible_match(holder_sites, f"may hold {spellings} in another form. {hint}")
    if not any(possible_conditions.values()):
        return
    causes = [
        f"may contain the term {reprlib.repr(term)} in another form. {_create_hint(respell_term(term))}"
        for term in request.terms or ()
    ]
    causes += [
        f"may match if a value for the field {reprlib.repr(field_name)} had another type, or were a list. "
        'The number 8 does not match the text "8", and a text such as "aml, fraud" is one value, '
        "both in a filter and in a document."
        for field_name, _ in list_conditions(request)
    ]
    causes += [
        f"may hold {identifier!r} in another form. {_create_hint(respell_identifier(identifier))}"
        for identifier in request.identifiers or ()
    ]
    causes += [f"may hold {name!r} in another form. {_NAME_HINT}" for name in request.names or ()]
    for index, cause in enumerate(causes):
        if sites := [site for site, indexes in possible_conditions.items() if index in indexes]:
            yield _create_possible_match(sites, cause)


def explain_unscored_query(request: SearchRequest) -> Iterator[Notice]:
    """For a hybrid search without a scored word. A name such as "An Do" has only stop words."""
    if not (request.terms or request.names or request.identifiers) and any(map(str.isalnum, request.query)):
        yield Notice(
            "no_scored_words",
            "No word of the query was scored, because all are stop words, so the hits need not contain them. "
            "For a name, require the words as a phrase: in quotes in the console and on the command line, "
            "or else in terms.",
        )


def _create_hint(respellings: list[str]) -> str:
    return (
        f"Try {' and '.join(map(repr, respellings[:3]))}. {_SPELLING_HINT}" if respellings else _SPELLING_HINT
    )


def _create_possible_match(sites: Iterable[str], cause: str) -> Notice:
    return Notice("possible_match", f"At {', '.join(sorted(sites))}, a further document {cause}")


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
    if len(required_phrases) > 1 or (required_phrases and has_unquoted_words(query)):
        yield Notice(
            "phrase_required",
            f"Quoted text is a required phrase, so only documents that contain "
            f"{' and '.join(map(repr, required_phrases))} were searched. "
            "For alternatives, or for quoted speech in a pasted text, search without the quotes.",
        )
    if not terms:
        yield Notice("quotes_ignored", "Quotes in query have no effect. Put a required phrase in terms.")


def _explain_literal_texts(texts: Sequence[str]) -> Iterator[Notice]:
    if compound_texts := [text for text in texts if " OR " in text]:
        yield Notice(
            "operator_ignored",
            f"{reprlib.repr(compound_texts[0])} was searched as one text. List each alternative by itself.",
        )
    if any(map(has_wildcard, texts)):
        yield Notice("wildcard_ignored", "'*' is not a wildcard in names or exclude_terms, and was ignored.")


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
        if not has_hits and any(_is_text_comparison(*each) for each in kinds.values()):
            notices += _explain_literal_value(field, texts)
        text_set = set(texts)
        has_text = not has_only_dates([text.strip() if text.strip() in text_set else text for text in texts])
        for mask in sorted(kinds):
            for cause in _explain_clause(
                field, *kinds[mask], is_range=isinstance(operands, dict), has_text=has_text
            ):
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
    return [text for text in texts if (scalar := parse_scalar(text)) is text or scalar not in value_set]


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


def _explain_literal_value(field: str, texts: Sequence[str]) -> Iterator[Notice]:
    """Any space or symbol may be meant as a separator or an operator."""
    is_too_long = sum(len(text) for text in texts if not text.isascii()) > _MAX_CLASSIFIED_LENGTH
    texts = [text.strip(_PADDING) for text in texts]
    if compound_texts := [text for text in texts if is_too_long or _has_symbol(text)]:
        yield Notice(
            "literal_value",
            f"{reprlib.repr(compound_texts[0])} was read as one value, which the field {field} must equal. "
            "Lists, operators, ranges, wildcards and quotes have no effect in a value. "
            "Give each alternative or condition separately.",
        )


def _explain_clause(
    field: str, clause_kinds: FieldKinds, stored_kinds: FieldKinds, *, is_range: bool, has_text: bool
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
            "accents, spaces, invisible characters, punctuation or padding zeros, and did not match. "
            + _KIND_HINTS[FieldKinds.STRING],
        )
    clause_kinds, stored_kinds = clause_kinds & VALUE_KINDS, stored_kinds & VALUE_KINDS
    skipped_kinds = stored_kinds & ~clause_kinds
    hints = " ".join(_KIND_HINTS[kind] for kind in skipped_kinds or stored_kinds)
    # The other types of a number, Boolean or text are probed, but those of a bound or a date cannot be.
    is_unprobed = is_range or clause_kinds == FieldKinds.DATE
    if clause_kinds and skipped_kinds and (is_unprobed or not clause_kinds & stored_kinds):
        yield Notice(
            "type_mismatch",
            f"the field {field} holds {_format_kinds(skipped_kinds)}, which a filter on "
            f"{_format_kinds(clause_kinds)} cannot match. {hints}",
        )
    elif has_text and stored_kinds and FieldKinds.STRING not in stored_kinds:
        yield Notice(
            "literal_value",
            f"the field {field} holds {_format_kinds(stored_kinds)}, so an alternative that was read as text "
            f"had no effect. {hints}",
        )


def _format_sites(sites: set[str], searched_sites: Sequence[str]) -> str:
    is_every_site = len(sites) > 1 and sites.issuperset(searched_sites)
    return "every searched site" if is_every_site else ", ".join(sorted(sites))


def _format_kinds(kinds: FieldKinds) -> str:
    return " and ".join(_KIND_NAMES[kind] for kind in kinds)
