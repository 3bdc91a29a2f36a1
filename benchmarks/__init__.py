"""Benchmarks of Tenbridge. See docs/performance/benchmarks.md."""
