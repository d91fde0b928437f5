# A change of plan that also changed alerts ended every override

**Found by** a model that tested 0.8.0.

**How it showed.** A customer moved to a plan whose limit for each user had another `alert_at`, and got an anchor in the same PUT. A user who was capped at 100 was then allowed 3,000.

**Cause.** `Limit.gaveWayTo` had its own test of whether two limits are alike, and that compared whole specs, alerts included. Everything else goes by `LimitSpec.identity`.

**Fix.** It now asks `LimitSpec`, as the test for a shared size does. Earlier entries keep their rule through `ChangeRule`, which a restore follows too.

**Cost.** None. Overrides that were already lost do not come back.

**Tests.** `SubjectsAcrossChangesTest.anOverrideOutlastsANewAnchorThatComesWithOtherAlerts`, and `overrides-are-lost-when-a-plan-change-also-changes-alerts.py`.
