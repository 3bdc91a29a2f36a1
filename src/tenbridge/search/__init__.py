"""Fan-out, hedging and coverage."""
