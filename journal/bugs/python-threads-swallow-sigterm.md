# A busy blocking Python client made its process ignore some SIGTERMs

**Found by** a model, a tester of the clients. It came with [an earlier fix](sigterm-exit-hangs-blocking-client.md), and was never released.

**How it showed.** 20 threads charged while the main one joined them. 13 of 300 SIGTERMs never ran the handler; with the client of 0.4.0, none of 300.

**Cause.** Inferred, not traced: starting a thread blocks and unblocks signals, so either thread can take a pending one. CPython then only sets a flag, and does not wake the main thread.
The client had begun to start a thread for each request.

**Fix.** On Linux the client's threads block SIGTERM and SIGINT, and those that they start inherit that. The same script then lost none of 300.

**Left.** A scope's thread is started by its caller's, as in 0.4.0, and has the window that every `Thread.start` has in CPython. Blocking around the start only moves the window to the unblocking.

**Test.** `test_the_clients_threads_leave_sigterm_to_the_main_thread`.
