# A check before a workspace's first call ignored its settings

**Found by** a model that tested 0.6.0.

**How it showed.** A workspace had settings but no limit yet. A check was judged as if it were not suspended, and its `resets_at` ignored the anchor.

**Cause.** The check judged the default plan's limits as the plan gives them, by a shortcut of its own.

**Fix.** It takes the limits from the same `Transition` that the first call applies, and obeys a suspension.

**Cost.** None.

**Tests.** `PlansTest.aCheckBeforeTheFirstCallObeysTheWorkspacesSettings`.
