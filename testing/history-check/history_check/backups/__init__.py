"""Backups taken under faults, restored, and held against what the callers were told."""
