"""Checks the billing features. Each has a module with its load (`start`) and rules (`check`)."""
