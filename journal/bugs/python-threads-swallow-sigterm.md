# A busy blocking Python client made its process ignore some SIGTERMs

**Found by** a model, a tester of the clients. It came with [an earlier fix](sigterm-exit-hangs-blocking-client.md), and was never released.

**How it showed.** 20 threads charged while the main one joined them. 13 of 300 SIGTERMs never ran the handler; with the client of 0.4.0, none of 300.

**Cause.** Inferred, not traced: starting a thread blocks and unblocks signals, so either thread can take a pending one. CPython then only sets a flag, and does not wake the main thread.
The client had begun to start a thread for each request.

**Fix.** On Linux the client's threads block SIGTERM and SIGINT, and those that they start inherit that. The same script then lost none of 300.

**Left.** A scope's thread is started by its caller's, as in 0.4.0, and has the window that every `Thread.start` has in CPython. Blocking around the start only moves the window to the unblocking.

**Test.** `test_the_clients_threads_leave_sigterm_to_the_main_thread`.

**Checked** by a model that did not write this. It measured what is left, with 20 threads that ran scopes against a real node on three crowded cores. The main thread joined them.

| | SIGTERMs not handled within 2 s |
|---|---|
| The client as it is | 9 of 181 |
| No client, and threads that start threads | 12 of 142 |
| The main thread wakes five times a second, as the manual advises | 0 of 300 |
| One thread with the signal blocked starts all scopes' threads | 0 of 310 |

So a fix is possible, but only for the client's own threads. It was not kept: scopes then start in turn, and beside one busy thread 59 ran a second, against 93, in one run each.
`test_expected_to_fail_a_scope_on_another_thread_cannot_take_sigterm` pins the cause.

**Narrowed in 0.6.0.** A scope no longer has a thread of its own. A caller's thread starts one only for a process's first scope, and for a client's first call after 30 idle seconds.
The old test sent no signal. `test_a_scope_on_another_thread_leaves_sigterm_to_the_main_one` sends SIGTERM to any caller that starts a thread, and otherwise to the process. It passed only for a client in use.

**Narrowed again.** The guess that blocking around the start "only moves the window" missed that the caller can look before it unblocks. It now passes any pending signal to the main thread first, and that test passes for an idle client too.
With eight threads that each started one of the client's every millisecond, on two crowded cores, 262 of 900 real SIGTERMs were put off before, and 21 of 3,600 after.

**Still left** is a signal that comes between that look and the unblocking. No system call does both at once, and a client has that gap about once in 30 s at most. The same test forces it, and requires that the handler runs when the main thread wakes and that the work is billed. These were considered, and not built:

| Option | Why not |
|---|---|
| Leave the signals blocked in the caller's thread | Its subprocesses would inherit that, and ignore SIGTERM |
| Make a thread with the client, which starts all others | A client that is made on another thread, or used after a fork, has the gap all the same. Python 3.12 would also warn at every fork |
| Wake the main thread with a spare signal | A library would have to own a handler for the whole process |

A second model tried to refute this for 0.8.0, and found no further way. Starting a thread unblocks signals in its starter, so every program that starts one beside its main thread has the gap. The thread that took the signal cannot wake the main one without a handler of its own, since an ignored signal interrupts nothing.
