"""Judges what the shipped clients tell their callers."""
