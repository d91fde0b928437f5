"""Drives a real cluster under faults and writes the history. Judges nothing."""
