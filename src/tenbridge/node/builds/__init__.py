"""What a node derives from its documents: vectors, segments, term indexes and model updates."""
