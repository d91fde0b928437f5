# A power cut emptied new credentials

**Found by** a model, the tester "outside".

**How it showed.** 7 s after `tallyhall credentials` had ended, a power cut left 4 of 8 files empty or missing.

**Cause.** It synced nothing, and a renewal deleted the old key first.

**Fix.** `DurableFiles` writes a draft, syncs it, renames it and syncs the folder. A renewal that is cut short between the key and the certificate has to be run again.

**Cost.** None.

**Test.** `CredentialFilesTest`, which reads the syncs from a flight recording.
