# Callers with no token starved a node's I/O threads

**Found by** a model, the tester "guards". Frames of 85,000 empty requests raised a tenant's median wait from 20 ms to over a second.

**Cause.** Each request was decoded before the token was looked at, and each threw an exception with a stack trace.

**Fix.** A caller with no access is refused before decoding. A connection is not read for 50 µs for each request that was refused for its token or as invalid,
and is closed for over 1,024 invalid requests in a frame, so a valid token cannot do the same.

**Tests.** `BinaryConnectionTest.aCallerWithoutAccessIsRefusedUnreadAndThenRests`.
