"""Judges Tallyhall from outside, by what its HTTP callers sent and got back."""
