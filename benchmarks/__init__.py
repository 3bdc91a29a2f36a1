"""Benchmarks of Tenbridge. See docs/benchmarks.md."""
