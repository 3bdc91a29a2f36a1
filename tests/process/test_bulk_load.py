"""Searches during a bulk load."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate

from tenbridge.gateway.search.queries import DEFAULT_TIMEOUT_MS
from tests.known_issues.support import SETTINGS, SINGLE_NODE
from tests.process.support import Gateway, put_texts, repeat_in_background


def test_default_searches_succeed_during_a_bulk_load_of_prose(start_cluster):
    generator = random.Random(1)
    words = [
        "".join(generator.choices("bcdfghklmnprtvwaeiou", k=generator.randint(3, 9))) for _ in range(30_000)
    ]
    weights = list(accumulate(1 / (rank + 10) for rank in range(len(words))))
    words[::8] = map(str.title, words[::8])
    texts = [" ".join(generator.choices(words, cum_weights=weights, k=1_000)) for _ in range(1_000)]
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE | {"shards": 32})
    gateway, codes = Gateway(cluster), []

    def load_documents(prefix):
        put_texts(cluster, {f"{prefix}-{index}": text for index, text in enumerate(texts * 4)})

    def search_once():
        codes.append(gateway.search(" ".join(words[100:103]), timeout_ms=DEFAULT_TIMEOUT_MS).get("code"))

    with repeat_in_background(search_once, interval_s=0.1), ThreadPoolExecutor(4) as executor:
        list(executor.map(load_documents, range(4)))
    assert not any(codes), codes


def test_split_put_of_numbers_is_saved_completely_and_only_once(start_cluster):
    generator = random.Random(1)
    texts = {str(index): " ".join(map(str, generator.choices(range(100), k=700))) for index in range(200)}
    body = "\n".join(json.dumps({"id": each, "text": text}) for each, text in texts.items()).encode()
    cluster = start_cluster(settings=SETTINGS, sites=1, **SINGLE_NODE)
    gateway, loader = Gateway(cluster), cluster.create_client(role="loader")

    def send_body():
        return gateway.send("POST", "/v1/documents", "loader", body, key="numbers").json()

    assert send_body() == {"acknowledged": 200, "errors": []}
    loader.delete_document("199")
    assert send_body() == {"acknowledged": 200, "errors": []}
    assert {each.id for each in loader.list_documents().documents} == texts.keys() - {"199"}
