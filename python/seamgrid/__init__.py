"""Seamgrid: a distributed union-find decoder for modular surface codes."""
