"""Runs real pagepool instances for the end-to-end and fault tests. See docs/testing.md."""
