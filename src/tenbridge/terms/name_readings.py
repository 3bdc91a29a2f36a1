"""The names that one typed value may stand for: each person's, without titles, notes and legal form.

`docs/how-to/screening.md` lists the rules.
"""

import re
import unicodedata
from collections.abc import Iterator
from enum import IntFlag
from functools import lru_cache
from typing import NamedTuple

from tenbridge.terms.name_words import (
    CERTAIN_CONJUNCTIONS,
    COMPANY_WORDS,
    CONJUNCTIONS,
    LEADING_COMPANY_WORDS,
    LEGAL_FORMS,
    REMARK_WORDS,
    SUFFIXES,
    TITLES,
)


class ReadingFlag(IntFlag):
    """Equal to `NameFlag` of `_native/terms_source/names.h`."""

    NEEDS_ALL_WORDS = 1
    NEEDS_BOUNDARY = 2
    HAS_NO_EDITS = 4
    IS_VARIANT = 8
    IS_FUZZY = 16


class Reading(NamedTuple):
    text: str
    flags: ReadingFlag = ReadingFlag(0)


_NOTE = re.compile(r'\([^()]*\)|\[[^\[\]]*\]|"[^"]*"|\u201c[^\u201c\u201d]*\u201d')
_BIRTH_NAME = re.compile(r"[\s(](?:n[eé]e|geb\.?|geborene)\s([^()]+)\)?", re.IGNORECASE)
_NAME_SEPARATOR = re.compile(
    r"[;|\n\u3001\uff1b]|[\s,(](?:a\.?k\.?a|d\.?b\.?a|f\.?k\.?a|[adf]/[bk]/a|t/a|[cdsw]/o|alias|formerly"
    r"""|trading as)[.:]?\s|['"], ?['"]""",
    re.IGNORECASE,
)
# Initials such as "S. A." are one token, and "Dipl.-Ing." is two.
_TOKEN = re.compile(
    r"and/or|[eu]/o\b|(?:[^\W\d_]\b[./]? ?)+[^\W\d_](?![\w'\u2019-])\.?|[,&+/]|[^\s,&+/.]+\.?", re.IGNORECASE
)
_UMLAUTS = str.maketrans({"ä": "ae", "ö": "oe", "ü": "ue", "ø": "oe", "å": "aa"})
# Many records write "de la" or "van der" as one word.
_SPLIT_PARTICLE = re.compile(r"\b(de|van) (?=(?:la|las|los|de|den|der) )", re.IGNORECASE)
_DIGRAPH = re.compile(r"(?<=[aou])e")
# Twice the words that a name may have.
_MAX_TOKENS = 62
_MAX_ABBREVIATION_LENGTH = 4
_NO_FLAGS = ReadingFlag(0)


def list_readings(name: str) -> list[Reading]:
    """The first reading is `name` itself."""
    if len(_TOKEN.findall(name)) > _MAX_TOKENS:
        return [Reading(name)]
    readings: dict[tuple[str, ...], Reading] = {}
    for each in _read_value(name):
        for spelling in (each, *_list_transliterations(each)):
            if any(map(_fold_token, key := tuple(_TOKEN.findall(spelling.text.lower())))):
                readings.setdefault(key, spelling)
    # Without a reading of its own, the value as typed only tells an exact match from a variant.
    literal = Reading(name, ReadingFlag.NEEDS_ALL_WORDS | ReadingFlag.HAS_NO_EDITS)
    typed = readings.pop(tuple(_TOKEN.findall(name.lower())), literal)
    others = [Reading(text, flags | ReadingFlag.IS_VARIANT) for text, flags in readings.values()]
    return [Reading(name, typed.flags), *others]


def _read_value(value: str) -> Iterator[Reading]:
    parts = _NAME_SEPARATOR.split(value)
    token_lists = [each for part in parts for each in _split_birth_name(part)]
    # "Rossi; Maria" is one name, and one word of a list is too common to be searched by itself.
    if min(map(_count_words, token_lists)) < 2:
        yield Reading(value)
    for tokens in filter(_is_name, token_lists):
        yield from _read_company(tokens) if _is_company(tokens) else _read_people(tokens)
    # A note may be a part of the name, as in "Nordvik (Asia) Ltd", or another name.
    if notes := _NOTE.findall(value):
        yield Reading(value, ReadingFlag.NEEDS_ALL_WORDS)
    for note in notes:
        if _is_name(tokens := _TOKEN.findall(note[1:-1])) and note.islower() == value.islower():
            yield from _read_person(tokens, ReadingFlag.NEEDS_BOUNDARY)


def _split_birth_name(text: str) -> list[list[str]]:
    """Return the tokens of the present name without its notes, and those of the name at birth, if any."""
    if match := _BIRTH_NAME.search(text):
        tokens = _strip_affixes(_TOKEN.findall(text[: match.start()]))
        if _count_words(tokens) >= 2:
            given_name = tokens[tokens.index(",") + 1 :] if "," in tokens else tokens[:-1]
            return [tokens, [*given_name, *_TOKEN.findall(match[1])]]
    return [_TOKEN.findall(_NOTE.sub(" ", text))]


def _is_company(tokens: list[str]) -> bool:
    keys = list(map(_fold_token, tokens))
    return (
        keys[-1] in LEGAL_FORMS
        or keys[0] in LEADING_COMPANY_WORDS - TITLES
        or not COMPANY_WORDS.isdisjoint(keys[1:])
    )


def _read_company(tokens: list[str]) -> Iterator[Reading]:
    """A company has no middle name to leave out. It needs its legal form only if one word would remain."""
    keys, stop = list(map(_fold_token, tokens)), len(tokens)
    while stop > 1 and (keys[stop - 1] in LEGAL_FORMS or tokens[stop - 1] in (",", "&")):
        stop -= 1
    words, flags = (
        tokens[int(keys[0] in LEADING_COMPANY_WORDS and stop > 2) : stop],
        ReadingFlag.NEEDS_ALL_WORDS,
    )
    spellings, form = [words], next(filter(None, keys[stop:]), "")
    if stop == len(tokens) - 1 and len(form) == 2:
        yield from _read_people(tokens)
        flags |= ReadingFlag.NEEDS_BOUNDARY
    if _count_words(words) < 2:
        forms = [*LEGAL_FORMS.get(form, ()), *([" ".join(form)] if 0 < len(form) <= 3 else ())]
        spellings, flags = [tokens, *([*words, each] for each in forms)], ReadingFlag.NEEDS_ALL_WORDS
    for each in spellings:
        yield Reading(" ".join(each), flags)
        yield Reading(" ".join(_swap_ampersands(each)), flags)


def _read_people(tokens: list[str]) -> Iterator[Reading]:
    people: list[list[str]] = [[]]
    for index, token in enumerate(tokens):
        if token.casefold() in CONJUNCTIONS and 0 < index < len(tokens) - 1:
            people.append([])
        else:
            people[-1].append(token)
    people = [_strip_affixes(each, False) for each in people]
    has_family_names = list(map(_has_family_name, people))
    is_certain = not CERTAIN_CONJUNCTIONS.isdisjoint(map(str.casefold, tokens[1:-1]))
    if not (is_certain and any(has_family_names)):
        yield from _read_person(tokens)
        yield from _read_person(_swap_ampersands(tokens))
    if len(people) == 1:
        yield from _read_list(tokens)
        return
    # The family name of "Maria & Paul Rossi" is last, and that of "Rossi, Maria & Paul" is first.
    first, last, family_names = people[0], people[-1], []
    if has_family_names[-1]:
        family_names = [last[: last.index(",")]] if "," in last else [last[1:], last[-1:]]
    elif has_family_names[0]:
        family_names = [first[: first.index(",")]] if "," in first else [first[:1], first[-1:]]
    for person, has_family_name in zip(people, has_family_names, strict=True):
        if has_family_name:
            yield from _read_person(person, _NO_FLAGS if is_certain else ReadingFlag.NEEDS_BOUNDARY)
            yield from _read_list(person)
        elif person:
            for family_name in family_names:
                yield from _read_person([*person, *family_name])


def _read_list(tokens: list[str]) -> Iterator[Reading]:
    """Each side of one separator needs a boundary, because "García López, Carlos Alberto" is one name."""
    parts = [_strip_affixes(_TOKEN.findall(each), False) for each in re.split(" [,/-] ", " ".join(tokens))]
    if len(parts) > 1 and min(map(_count_words, parts)) >= 2:
        flags = ReadingFlag.NEEDS_BOUNDARY if len(parts) == 2 and "," in tokens else _NO_FLAGS
        for part in filter(_is_name, parts):
            yield from _read_person(part, flags)


def _read_person(tokens: list[str], flags: ReadingFlag = _NO_FLAGS) -> Iterator[Reading]:
    tokens = _strip_affixes(tokens)
    yield Reading(" ".join(tokens), flags)
    if (joined := _SPLIT_PARTICLE.sub(r"\1", text := " ".join(tokens))) != text:
        yield Reading(joined, flags)
    if "," not in tokens and _count_words(tokens[1:]) >= 2 and _is_initials(tokens[0]):
        yield from _read_person(tokens[1:], flags)


def _strip_affixes(tokens: list[str], needs_family_name: bool = True) -> list[str]:
    """Remove the titles and suffixes of "Berg Jr., Mr Paul". Any leading abbreviation counts as a title."""
    tokens, is_changed = list(tokens), True
    while is_changed:
        is_changed = False
        for index, token in enumerate(tokens):
            is_first = index == 0 or tokens[index - 1] == ","
            is_last = index == len(tokens) - 1 or tokens[index + 1] == ","
            rest, key = tokens[:index] + tokens[index + 1 :], _fold_token(token)
            is_abbreviation = token.endswith(".") and 1 < len(key) <= _MAX_ABBREVIATION_LENGTH and not is_last
            is_affix = (is_first and (key in TITLES or (is_abbreviation and not _is_initials(token)))) or (
                is_last and key in SUFFIXES
            )
            is_removable = is_affix and (not needs_family_name or _has_family_name(rest))
            if is_removable or (token == "," and (is_first or is_last)):
                tokens, is_changed = rest, True
                break
    return tokens


def _list_transliterations(reading: Reading) -> Iterator[Reading]:
    """ "Jürgen Müller" is two edits from "Juergen Mueller". One edit needs no reading."""
    text = unicodedata.normalize("NFC", reading.text).lower()
    if (expanded := text.translate(_UMLAUTS)) != text:
        yield Reading(expanded, reading.flags | ReadingFlag.IS_FUZZY)
    elif len(_DIGRAPH.findall(text)) >= 2:
        yield Reading(_DIGRAPH.sub("", text), reading.flags | ReadingFlag.IS_FUZZY)


@lru_cache(maxsize=1024)
def _fold_token(token: str) -> str:
    return "".join(filter(str.isalnum, unicodedata.normalize("NFKD", token.casefold())))


def _is_initials(token: str) -> bool:
    return token.lower() != token.upper() and all(len(each) == 1 for each in re.findall(r"\w+", token))


def _swap_ampersands(tokens: list[str]) -> list[str]:
    return [{"&": "and", "and": "&"}.get(each.casefold(), each) for each in tokens]


def _has_family_name(tokens: list[str]) -> bool:
    """As "Maria Rossi" and "M. Rossi" have, but not "Maria A."."""
    return _count_words(tokens) >= 2 or (_count_words(tokens[1:]) == 1 and _is_initials(tokens[0]))


def _is_name(tokens: list[str]) -> bool:
    return _count_words(tokens) >= 2 and not REMARK_WORDS.issuperset(map(_fold_token, tokens))


def _count_words(tokens: list[str]) -> int:
    return sum(map(_count_token_words, tokens))


@lru_cache(maxsize=1024)
def _count_token_words(token: str) -> int:
    """Initials and conjunctions count as none, and a name in a script without spaces as two."""
    key = _fold_token(token)
    if (
        not key
        or token.casefold() in CERTAIN_CONJUNCTIONS
        or (_is_initials(token) and key not in LEGAL_FORMS)
    ):
        return 0
    return 2 if len(token) > 1 and unicodedata.east_asian_width(token[0]) == "W" else 1
