# A salvage brought a revoked token back, and dropped a valid one

**Found by** a model, a tester of the operator's tools.

**How it showed.** The only survivor had been down since before a token was rotated. Every range came from the folder's backup, but the tokens came from that node. The revocation was in `--changes` too, and was taken as one that the backup had.

**Cause.** A run always wrote the tokens, retention and zone rules of the nodes that answered, and dated the tokens by the ranges.

**Fix.** The manifest has the tokens' settings version, and the time until which they are complete. A salvage keeps the newer tokens, the longer retention and all editions of zone rules.
Its tokens are dated by the backup beneath it, or not at all, so that no logged revocation is passed over.

**Cost.** A salvage into an empty folder leaves out a token that was revoked and made again under its name, and lists it. A backup of 0.4.0 has no version, so a salvage over one keeps only the tokens that both sides have.

**Test.** `SalvagedTokensTest`.
