# A container's first process billed an estimate at its own signal

A model found this while it tested the [fix for estimates at a close](close-leaves-an-estimate-above-the-usage.md). No release had it.

A Python or Node.js process closed its client under a model's stream, and sent itself SIGTERM. The client billed the estimate of 1,000 tokens, since it expected to die. But Linux ignores such a signal in a container's first process, so the stream went on, and its usage was only 700.

Both clients now leave the estimates to the exit if their process has the id 1. `testing/fixed-faults/pid-1-survives-its-signal-and-keeps-the-estimate.py` shows it in both, and `test_processes.py` checks Python's client in CI.
