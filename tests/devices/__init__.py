"""Devices, programs and soft input."""
