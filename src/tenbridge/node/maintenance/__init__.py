"""A node's periodic maintenance: erasure, repair, scrubbing and leader placement."""
