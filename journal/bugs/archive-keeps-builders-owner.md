# The release archive kept its builder's ownership

**Found by** a model, the tester "field". Unpacked by root, as the manual says, the programs belonged to whoever had the builder's number on that server.

**Cause.** `tar -c` records owners, and root's `tar -x` restores them.

**Fix.** The archive is packed as owned by root and writable by nobody else, and the recipe unpacks it with `--no-same-owner`.

**Tests.** `testing/release/run` packs as another user, and checks every entry.
