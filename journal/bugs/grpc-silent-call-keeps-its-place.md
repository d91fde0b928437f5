# A silent gRPC call kept its connection's place for good

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Twenty callers without a token sent a call's headers and nothing more. After 153 s a proxy was still turned away.

**Cause.** A connection with a call is never idle, and a call had no deadline.

**Fix.** A connection is closed once one of its calls has had no message for 10 s.

**Cost.** A map entry for each call until its message comes.

**Tests.** `test_a_call_without_a_message_loses_its_connection`.
