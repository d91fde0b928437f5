# During an upgrade, an upgraded node could not list holds

**Found by** a model that tested upgrades.

**How it showed.** `tallyhall holds` got `busy` whenever a node of 0.4.0 led the range.

**Cause.** Two fixes met. One asked such a leader again in the old form once it answered `invalid`. A [later one](period-read-fails-during-upgrade.md) turned that answer into `busy`, a layer below.

**Fix.** `Resender` alone falls back to a request's earlier form, for a listing as for an extension.

**Cost.** None.

**Test.** `ResenderTest.anOlderLeaderIsAskedForHoldsWithoutTheirLimits`.
