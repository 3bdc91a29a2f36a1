"""Generated documents. Every put has a text of its own, so a score or a text identifies the put."""

import hashlib
import random
import re
import string
import zlib

TOPIC_COUNT = 40
MARKER_ALPHABET = "~^|#%=+*"
IDENTIFIERS = [str(4_000_000_000 + 7919 * index) for index in range(50)]
IDENTIFIER_PATTERN = re.compile(r"\d{10}")
IDENTIFIER_FRACTION = 0.15
LONG_TEXT_FRACTION = 0.005
# The documents of access requests, whose puts may be private.
ACCESS_GROUP = "switching-access"
INHERITING_GROUP = "switching-inheriting"
CASE_GROUP = "chunk"
CANARY_GROUP = "canary"
FEATURE_GROUPS = (ACCESS_GROUP, INHERITING_GROUP, CASE_GROUP, CANARY_GROUP)
# The put of a text with this word states no private flag.
INHERITED_FLAG_WORD = "inherited"
CASE_PATTERN = re.compile(r"casefile(\d+)")


def get_site_marker(site_name):
    """Return the string that ends each text and query of a site, by which a leak is recognised.

    It consists of punctuation, which the encoder ignores, so it does not change any vector.
    """
    digest = hashlib.sha256(site_name.encode()).digest()
    return "".join(MARKER_ALPHABET[byte % len(MARKER_ALPHABET)] for byte in digest[:16])


def format_document_id(site_name, group, index):
    return f"{site_name}/{group}-{index}"


def get_owner(document_id):
    return document_id.partition("/")[0]


def is_restricted(document_id):
    """Whether every put of `document_id` sets `"private": true`."""
    return "/restricted-" in document_id


def is_private(document_id, text):
    """Whether the put of `text` makes the document private. Half of the puts of a `switching` id do."""
    return is_restricted(document_id) or ("/switching-" in document_id and zlib.crc32(text.encode()) % 2 == 1)


def find_identifier(text):
    match = IDENTIFIER_PATTERN.search(text)
    return match and match[0]


def format_case_id(case_index):
    """A case id is a string or an integer."""
    return f"case-{case_index}" if case_index % 2 else case_index


def find_case_id(text):
    match = CASE_PATTERN.search(text)
    return match and format_case_id(int(match[1]))


def remove_site_marker(text):
    return text.rpartition(" ")[0]


def create_query(text, site_name):
    """Return a query of `site_name` that has the same features as `text`."""
    return f"{remove_site_marker(text)} {get_site_marker(site_name)}"


def create_private_text(site_name):
    """Return a text that is stored at the site and never used as a query, so its vector must stay there."""
    return Corpus(random.Random(site_name)).create_text(site_name)


class Corpus:
    def __init__(self, generator):
        self._generator = generator
        self._topics = [self.create_words(8) for _ in range(TOPIC_COUNT)]
        self._query_words = [self.create_words(2) for _ in range(TOPIC_COUNT)]

    def create_text(self, site_name, topic=None, extra_words=()):
        topic_words = self._generator.choice(self._topics) if topic is None else self._topics[topic]
        words = self._generator.sample(topic_words, 4) + self.create_words(5)
        if self._generator.random() < IDENTIFIER_FRACTION:
            words.insert(4, self._generator.choice(IDENTIFIERS))
        if self._generator.random() < LONG_TEXT_FRACTION:
            words += ['"Zürich"\n\\', "東京", *self.create_words(200)]
        return " ".join([*words, *extra_words, get_site_marker(site_name)])

    def create_case_text(self, site_name, case_index):
        """The chunks of a case share a topic and four more words, so that they compete for the same lists."""
        words = [f"{prefix}{case_index}" for prefix in ("casefile", "customer", "branch", "product")]
        return self.create_text(site_name, case_index % TOPIC_COUNT, [f"{word}," for word in words])

    def extend_words(self, site_name, words):
        """Return a unique text that consists mostly of `words`."""
        return " ".join([*words, *self.create_words(3), get_site_marker(site_name)])

    def create_training_query(self, topic):
        words = [*self._query_words[topic], self._generator.choice(self._topics[topic])]
        return " ".join(words + self.create_words(1))

    def create_words(self, count):
        return ["".join(self._generator.choices(string.ascii_lowercase, k=6)) for _ in range(count)]
