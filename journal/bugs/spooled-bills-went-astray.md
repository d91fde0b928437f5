# Spooled bills went to another customer, were billed again, or vanished

**Found by** models that tested 0.8.0's clients.

| Case | Cause | Fix |
|---|---|---|
| `python-settles-spooled-bill-to-wrong-customer` | Python read files in its locale. | It reads UTF-8, and refuses anything else. |
| `java-settle-bills-lost-key-again` | The resender dated a bill that must have no date. | Bills are forwarded as they are. |
| `charge-under-record-key-cancels-bill` | The chain subtracted whatever its key had asked for. | It subtracts only a record. |
| `spooled-bill-is-all-lost-with-one-meter` | A bill was settled whole or not at all. | The other meters are billed, and the file stays. |
| `growing-stream-spools-nothing-for-ten-seconds` | A growth passed for the newest report. | The look compares with its own report. |
| `java-exit-drops-bill-unlogged-when-spool-fails` | Logging had shut down. | It goes to standard error at an exit. |
| `node-exit-drops-bills-unlogged-with-async-spool`, `close-hides-bills-that-spool-did-not-take` | A bill counted as stored once it was offered. | Bills that are not stored are kept apart, and named. |
| `java-work-after-close-knows-only-seeds` | The next connection forgot the nodes. | It is given their addresses. |
| `large-spool-stalls-python-reports` | One step listed the whole folder. | It pauses after 100 files, and ends when 10,000 wait. |
| `forked-worker-spools-to-another-folder` | Each process resolved the path. | The client does so once. |

Files are now synced too, and workspaces take turns in the spool's queue. No power cut was tried.

**Cost.** A sync of each file that is not replaced first, on a thread of its own. A replaced file stays until then. The files' format is unchanged.

**Tests.** `unchecked.csv`, `test_random_scopes.py`, `test_spools.py`, `spools.test.js`, `SpoolTest` and `TallyhallClientTest`.
