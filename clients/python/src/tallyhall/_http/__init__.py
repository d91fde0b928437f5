"""Sends a `Batcher`'s batches, from threads or from an event loop."""
