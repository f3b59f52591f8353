"""Fault tests on real processes. docs/guarantees.md maps them to the promises."""
