"""Benchmarks of checkpoints on a disk that limits them. They need root."""
