"""Generations keep apart the histories that a shard has before and after a loss of acknowledged entries.

A generation is the high bits of the term, so no position of one history equals a position of another. It is
taken from the wall clock, because no replica may remember the previous one. Logs that predate generations
have generation 0. The rules and their proof are in journal/shard-generations.md.
"""

GENERATION_DURATION_MS = 100
_ELECTION_BITS = 27


def get_generation(term: int) -> int:
    return term >> _ELECTION_BITS


def get_first_term(generation: int) -> int:
    return generation << _ELECTION_BITS
