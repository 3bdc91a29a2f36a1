"""Black-box check of the guarantees under faults. See docs/reference/guarantees.md."""
