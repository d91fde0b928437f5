# `include_usage` left out the user's rows when a hold was settled

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A commit, report, look-up or refund of a subject's key gave only the workspace's rows.

**Cause.** The rows were chosen by the subject in the request, and these calls name none.

**Fix.** The node looks the key up after the call, and reads the rows of the subject that it finds. If the look-up is undecided, the answer has `usage_error`.

**Cost.** One look-up for each such call with `include_usage`.

**Tests.** `DecisionContractTest.aSettlingCallsUsageHasItsSubjectsRows`.
