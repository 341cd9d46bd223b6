"""Orchestration of the Zenith benchmarks. The entry point is bench/run."""
