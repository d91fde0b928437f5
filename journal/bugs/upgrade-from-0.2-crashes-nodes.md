# Nodes crashed on their first start on data of 0.2.0 or 0.1.0

**Found by** a model, the tester "operator", in 0.4.0. All nodes were stopped and started on the new release while callers resent.
Within seconds most exited with 70 and a `NullPointerException` in `StepBatch.tell`.

**Cause.** A new leader makes `Escrow` before `KeyCalls`. On a range that is not upgraded, `Escrow` submits `Command.Upgrade` at once.
That opened a `StepBatch`, which copied the queue's `CallRows` while it was still null. The first charge joined that batch.
The tests opened old data only with no caller, or from 0.3.0.

**Fix.** A batch asks its queue when it needs the rows' owner, so the order of construction no longer matters. It costs nothing.

**Tests.** `StepQueueTest.aBatchOpenedBeforeAnybodyEndsRowsStillEndsThem`. `testing/upgrade/run` now rolls from 0.4.0, and then starts this
release on the data of each of the four releases while callers send. It took 5 min 9 s on 4 cores, and 50 s more to build those releases.
