# A restore itemised by the last setting

**Found by** a model that compared random workspaces before and after a restore. Ten rows were lost after a move to a plan without line items.

**Cause.** Only the last settings were kept.

**Fix.** `SettingsHistory` has the setting of each instant, and a key goes by that of its first use.

**What remains.** A stream whose first report came after its hold had expired goes by the report's time, unless a report of zeros gives the hold's.

**Cost.** Work that raced a change of `itemise` is now named, so such a restore needs `--accept-guesses`.

**Test.** `RestoredCustomersTest`.
