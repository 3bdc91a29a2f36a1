"""Retrieval quality by training round, on any data set in the BEIR layout."""
