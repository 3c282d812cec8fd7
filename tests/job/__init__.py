"""Sweeps that run on the cluster."""
