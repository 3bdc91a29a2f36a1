"""The kinds of search that the scan benchmark measures."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from benchmarks.case_notes import CaseNotes, ShortQueryStyle
from benchmarks.corpus import QueryGenerator, QueryKind
from benchmarks.index.scan_site import SiteDescription, open_corpus
from benchmarks.passages import Passages

# Together, these are the query mix of the load generator.
MIX_KINDS = ("short", "long", "identifier")
_FREQUENT_WORD_COUNT = 30


class Search(NamedTuple):
    """A filter passes `live_share` of the rows, whatever their texts, or else of the topics."""

    kind: str
    text: str
    k: int = 10
    live_share: float = 1.0
    is_hybrid: bool = True
    filters_by_topic: bool = False


def generate_mix(description: SiteDescription, count: int, seed: int) -> list[Search]:
    corpus = open_corpus(description)
    if not isinstance(corpus, Passages):
        queries = QueryGenerator(corpus, [description.row_count], seed).generate_queries(count)
        return [Search(query.kind.name.lower(), query.text, query.k) for query in queries]
    random = np.random.default_rng(seed)
    return [
        Search("short", corpus.generate_held_out_query(QueryKind.SHORT, random))
        if index % 10
        else Search("long", corpus.generate_held_out_query(QueryKind.LONG, random), 100)
        for index in range(count)
    ]


def generate_other_searches(description: SiteDescription, count: int, seed: int) -> list[Search]:
    """Return `count` searches of each kind outside the mix."""
    corpus, random = open_corpus(description), np.random.default_rng([seed, 1])
    mix = generate_mix(description, 40 * count, seed + 1_000)
    short, long = ([each for each in mix if each.kind == kind][:count] for kind in ("short", "long"))
    texts = corpus.generate_texts(0, random.integers(description.row_count, size=20 * count))
    words = [word for text in texts for word in text.replace(".", " ").split()]
    counts = Counter(word for word in words if word.isalpha())
    frequent = [word for word, _ in counts.most_common(_FREQUENT_WORD_COUNT)]
    # A corpus without accounts gets absent ones, which is the case at most sites of a consortium.
    accounts = [word for word in words if word.isdecimal() and len(word) == 10][:count]
    accounts += map(str, random.integers(10**9, 10**10, count - len(accounts)))

    def spell_absent_word() -> str:
        return "".join(random.choice(list("bcdfghjklmnpqrstvwxz"), 8))

    searches = [Search("identifier+word", f"{account} {random.choice(frequent)}") for account in accounts]
    for _ in range(count):
        searches.append(Search("frequent", " ".join(random.choice(frequent, random.integers(1, 4), False))))
        searches.append(Search("absent", f"{spell_absent_word()} {spell_absent_word()}"))
    # No word is omitted beside several rare terms, so these are the slowest searches.
    for account in accounts:
        text = " ".join(
            [account, spell_absent_word(), *random.choice(frequent, random.integers(2, 4), False)]
        )
        searches.append(Search("identifiers+words", text))
    searches += [each._replace(kind=f"k={k}", k=k) for k in (1, 100, 1_000) for each in short]
    searches += [each._replace(kind="long,k=10", k=10) for each in long]
    for share in (0.5, 0.1):
        searches += [each._replace(kind=f"filter={share}", live_share=share) for each in short]
    searches += [each._replace(kind=f"dense,{each.kind}", is_hybrid=False) for each in short + long]
    searches += [
        each._replace(kind=f"dense,k={k}", k=k, is_hybrid=False) for k in (1, 1_000) for each in short
    ]
    searches += [each._replace(kind="dense,filter=0.1", live_share=0.1, is_hybrid=False) for each in short]
    searches += _generate_pasted_searches(texts[:count], random)
    if not isinstance(corpus, Passages):
        searches += [
            Search(f"{prefix}{each.kind},topics", each.text, 10, 1 / 3, not prefix, filters_by_topic=True)
            for prefix in ("", "dense,")
            for each in short + long
        ]
    if isinstance(corpus, CaseNotes):
        for style in ShortQueryStyle:
            indices = random.integers(description.row_count, size=count)
            queries = corpus.generate_short_queries(0, indices, np.full(count, style), random)
            searches += [Search(style.name.lower(), text) for text in queries]
            searches += [Search(f"dense,{style.name.lower()}", text, is_hybrid=False) for text in queries]
    return searches


def _generate_pasted_searches(documents: list[str], random: np.random.Generator) -> list[Search]:
    """Return searches for whole documents, and for a paragraph of each, which lacks its first three words."""
    paragraphs = []
    for words in map(str.split, documents):
        paragraphs.append(" ".join(words[3:][: random.integers(20, 101)]))
    searches = [Search(f"paragraph,k={k}", text, k) for k in (1, 10, 30, 300) for text in paragraphs]
    searches += [Search("paragraph,filter=0.5", text, live_share=0.5) for text in paragraphs]
    searches += [Search(f"document,k={k}", text, k) for k in (1, 10) for text in documents]
    return searches + [each._replace(kind=f"dense,{each.kind}", is_hybrid=False) for each in searches]
