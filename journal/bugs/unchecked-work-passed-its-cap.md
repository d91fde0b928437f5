# Unchecked work passed its cap, or started after a refusal

**Found by** a model that tested 0.8.0's clients.

**How it showed.** Up to ten times the cap was served (`java-timeout-frees-the-unchecked-cap`, `refused-bill-frees-the-unchecked-cap`, `set-takes-nothing-from-the-unchecked-cap`, `short-wait-passes-every-limit`).
Work ran that could never be billed (`no-limit-after-doubt-starts-unchecked`, `unchecked-scope-with-bad-label-is-never-billed`).

**Cause.** A share was given back at any answer and at a cancel, and only `use` raised it. A refusal was lost if it came after the wait or after doubt. Only a node checked names.

**Fix.** The share follows all work until a bill that covers it is settled. The reserve is resent in the background, every refusal reaches the list of closed customers, and the HTTP clients check names before they start unchecked.

**Cost.** One more call for each unchecked scope. A bill that stays refused keeps its share, so delete its file once it is dealt with.

**Tests.** `unchecked.csv`, `test_random_scopes.py`, `test_spools.py`, `spools.test.js` and `SpoolTest`.
