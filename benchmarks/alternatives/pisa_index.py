"""The lexical peer: PISA over the scored terms, with 8-bit impacts. It needs the `benchmark` extra."""

import json
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import pandas
from pyterrier_pisa import PisaIndex, _pisathon

_MAX_IMPACT = 255


def write_index(
    directory: Path, row_count: int, hashes: np.ndarray, postings: Sequence[tuple[np.ndarray, np.ndarray]]
) -> None:
    """Write the uncompressed format. `postings` has the ascending rows and saturations of each hash."""
    terms = [
        _format_term(term_hash) for term_hash, (rows, _) in zip(hashes, postings, strict=True) if len(rows)
    ]
    with (directory / "inv.docs").open("wb") as row_file, (directory / "inv.freqs").open("wb") as impact_file:
        row_file.write(_encode_sequence([row_count]))
        for rows, saturations in postings:
            if len(rows):
                row_file.write(_encode_sequence(rows))
                impact_file.write(_encode_sequence(np.maximum(np.rint(_MAX_IMPACT * saturations), 1)))
    (directory / "inv.sizes").write_bytes(_encode_sequence(np.ones(row_count)))
    for name, lexicon, lines in (("terms", "termlex", terms), ("documents", "doclex", range(row_count))):
        (directory / f"fwd.{name}").write_text("".join(f"{line}\n" for line in lines))
        _pisathon.build_binlex(str(directory / f"fwd.{name}"), str(directory / f"fwd.{lexicon}"))
    (directory / "pt_meta.json").write_text(json.dumps({"format": "pisa", "stemmer": "none"}))


class MaxScoreSearcher:
    def __init__(self, directory: Path) -> None:
        index = PisaIndex(str(directory), stemmer="none", stops="none", threads=1)
        self._retriever = index.quantized(query_algorithm="maxscore", toks_scale=1_000)

    def search(self, queries: Sequence[np.ndarray], limit: int) -> list[np.ndarray]:
        """`queries` are results of `LexicalQuery.list_terms`. Return each one's best rows."""
        tokens = [{_format_term(term["hash"]): float(term["weight"]) for term in terms} for terms in queries]
        self._retriever.num_results = limit
        result = self._retriever.transform(
            pandas.DataFrame({"qid": range(len(tokens)), "query_toks": tokens})
        )
        numbers, rows = result["qid"].to_numpy(), result["docno"].to_numpy().astype(np.int64)
        return np.split(rows, numbers.searchsorted(np.arange(1, len(tokens))))


def _format_term(term_hash: int) -> str:
    """PISA's lexicon is sorted as text, so ascending hashes need a fixed width."""
    return f"t{term_hash:016x}"


def _encode_sequence(values: Sequence[int] | np.ndarray) -> bytes:
    return np.concatenate([[len(values)], values]).astype(np.uint32).tobytes()
