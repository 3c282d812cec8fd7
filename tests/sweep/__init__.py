"""Sweeps: their noise, stop rules and surroundings."""
