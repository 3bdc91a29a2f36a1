"""Decides a pretrained model's prefixes, and whether its similarity function can be honoured."""

import re
from collections.abc import Mapping
from typing import NamedTuple

from tenbridge.encoder.base import InvalidModelError


class Prefixes(NamedTuple):
    query: str
    document: str


# Families that were trained with prefixes, and name them only in their model cards.
_UNDECLARED_PREFIXES = {
    r"(multilingual-)?e5-(small|base|large)(-v2|-unsupervised)?": Prefixes("query: ", "passage: "),
    r"bge-(small|base|large)-en(-v1\.5)?": Prefixes(
        "Represent this sentence for searching relevant passages: ", ""
    ),
}
_DOCUMENT_PROMPT_NAMES = ("document", "passage", "corpus")
_PREFIX_ADVICE = "pass --query-prefix and --document-prefix, which may be empty"


def choose_prefixes(
    name: str, prompts: Mapping[str, str | None], default_prompt_name: str | None, model_card: str
) -> Prefixes:
    """Raise InvalidModelError if the model has prefixes whose use cannot be determined."""
    default_prompt = prompts.get(default_prompt_name or "") or ""
    declared = Prefixes(
        prompts.get("query") or default_prompt,
        next(filter(None, map(prompts.get, _DOCUMENT_PROMPT_NAMES)), default_prompt),
    )
    if any(declared):
        return declared
    if prompt_names := sorted(key for key, prompt in prompts.items() if prompt):
        raise InvalidModelError(
            f"name={name!r} has prompts={prompt_names}, but none for queries or documents: {_PREFIX_ADVICE}"
        )
    for pattern, prefixes in _UNDECLARED_PREFIXES.items():
        if re.fullmatch(pattern, name.rpartition("/")[2], re.IGNORECASE):
            return prefixes
    for prefixes in _UNDECLARED_PREFIXES.values():
        if re.search(f"[\"'`]{re.escape(prefixes.query.rstrip())}", model_card):
            raise InvalidModelError(
                f"name={name!r} declares no prompt, but its model card quotes {prefixes.query!r}: "
                f"{_PREFIX_ADVICE}"
            )
    return declared


def check_similarity(name: str, similarity: str, *, is_normalized: bool) -> None:
    """Scores are cosines. On unit vectors, the dot product and Euclidean distance give the same order."""
    if similarity != "cosine" and not (is_normalized and similarity in ("dot", "euclidean")):
        raise InvalidModelError(
            f"name={name!r} has similarity_fn_name={similarity!r}, "
            "expected 'cosine', or 'dot' or 'euclidean' on normalised vectors"
        )
