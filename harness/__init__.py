"""Runs clusters of real processes, with load and faults, for the tests and the benchmarks."""
