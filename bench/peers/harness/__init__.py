"""Starts, measures and checks the systems of the peer comparison."""
