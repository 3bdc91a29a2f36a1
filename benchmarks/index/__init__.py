"""Benchmarks of the vector index alone, without servers."""
