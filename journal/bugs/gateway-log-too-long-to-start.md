# The example gateway could not start with a long log

**Found by** a model, the tester "clients".

**How it showed.** Beyond 512 MiB the start failed, and a killed gateway's streams stayed unbilled.

**Cause.** The log was read into one string.

**Fix.** It is read in pieces. The gateway also tries its unbilled streams every 10 s. Before, it lost them to an outage of over an hour until its next start, and never marked one that was billed in the background.

**Cost.** None. The log is still not trimmed, since it is the gateway's own account of what it delivered.

**Tests.** `test_a_log_longer_than_a_string_is_billed`.
