# One rule for waiting

In 0.3.0 four mechanisms delayed a call in series, each with its own test for "busy": the client's pace, the I/O thread's poll beat,
the turn, and the hold on answers. `Beat` replaces the last three.
