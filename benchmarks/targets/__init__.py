"""Measurements of the performance targets T1 to T15.

Functions import third-party packages when they run, so that --help works before any is installed.
"""
