"""Harms real clusters, records what their clients send and get, and judges the record."""
