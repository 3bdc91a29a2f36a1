"""The coordinators' compare-and-swap store."""
