# Tokens made at once overwrote each other, and passed their bound

**Found by** a model, the tester "guards". 5 names gave 13 tokens, of which 8 did not work, and a cluster had 1,037.

**Cause.** The asking node checked name and count in its own copy, and the directory set the value unconditionally.

**Fix.** The proposal carries `TokenTerms`: the bound, and the token that asks. The directory's leader checks them against the settings as they will be once all
that it has proposed is applied. If the entry commits, so have those before it, so the check is as good as one at apply, and the log needs no new command.
A leader of 0.4.0 ignores the terms, so before format 5 the asking node checks its copy too. Pins, drains and a restore's marks carry no terms.

**Tests.** `TokenChangesTest`.
