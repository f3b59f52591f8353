"""Measurements of the performance targets T1 to T15."""
