"""Gathers attempts into HTTP requests and reads their answers. It does no I/O and takes no locks.

`Batcher` is the way in. It joins identical attempts into an `Entry`, which waits in a `Window`
until it leaves in a `Batch`.
"""
