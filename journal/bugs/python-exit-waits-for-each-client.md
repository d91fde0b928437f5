# A Python exit in an outage waited for each client in turn

**Found by** a model, a tester of the clients.

**How it showed.** Twelve clients with one stream each, cluster down, SIGTERM. After 80 s the process still ran, with 7 of 12 bills logged, so a supervisor's kill would lose the rest.

**Cause.** The exit woke one client's keepers, waited for them, and only then woke the next.

**Fix.** It wakes all first. Bills that have no thread of their own, as after an event loop has stopped, must still go in turn; after two clients without an answer the others are only logged.

**Tests.** `test_an_exit_wakes_all_its_clients_before_it_waits_for_one`, `test_an_exit_in_an_outage_waits_for_two_clients_and_logs_the_others`.
