"""Vector columns and search structures of one model version."""
