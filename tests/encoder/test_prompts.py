import pytest

from tenbridge.encoder.base import InvalidModelError
from tenbridge.encoder.prompts import check_similarity, choose_prefixes

NO_PROMPTS = {"query": "", "document": ""}


@pytest.mark.parametrize(
    ("name", "prompts", "default_prompt_name", "expected"),
    [
        ("vendor/model", NO_PROMPTS, None, ("", "")),
        ("vendor/model", NO_PROMPTS | {"query": "q ", "passage": "p "}, None, ("q ", "p ")),
        ("vendor/model", NO_PROMPTS | {"retrieval": "r "}, "retrieval", ("r ", "r ")),
        ("vendor/model", {"query": "q ", "retrieval": "r "}, "retrieval", ("q ", "r ")),
        ("intfloat/e5-small-v2", NO_PROMPTS, None, ("query: ", "passage: ")),
        ("Multilingual-E5-base", NO_PROMPTS, None, ("query: ", "passage: ")),
        ("intfloat/e5-small-v2", {"query": "q "}, None, ("q ", "")),
    ],
)
def test_prefixes_are_honoured(name, prompts, default_prompt_name, expected):
    assert choose_prefixes(name, prompts, default_prompt_name, "An example query: stolen card") == expected


@pytest.mark.parametrize(
    ("prompts", "model_card"), [({"search_query": "s "}, ""), (NO_PROMPTS, 'Inputs start with "query: ".')]
)
def test_ambiguous_prefixes_are_refused(prompts, model_card):
    with pytest.raises(InvalidModelError, match="pass --query-prefix and --document-prefix"):
        choose_prefixes("renamed", prompts, None, model_card)


@pytest.mark.parametrize(
    ("similarity", "is_normalized"), [("dot", False), ("euclidean", False), ("manhattan", True)]
)
def test_similarity_that_orders_unlike_the_cosine_is_refused(similarity, is_normalized):
    with pytest.raises(InvalidModelError, match=f"similarity_fn_name='{similarity}'"):
        check_similarity("model", similarity, is_normalized=is_normalized)
