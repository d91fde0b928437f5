# A restore backdated a new row of `--limits`, and read its anchor in UTC

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A refund of a key from before the backup gave 900 of room to a daily cap of 100 that had never counted it. An anchor without an offset was read in UTC, where `limits import` reads it in the workspace's zone.

**Cause.** A new limit was dated at the workspace's first line, however old. The rows were read with no knowledge of their workspaces.

**Fix.** It is dated after the backup's image, unless home is lost. A trial merge gives each row that needs them its workspace's zone and its limit's meter.

**Cost.** Such rows cost one more pass over the images.

**Tests.** The last two of `RestorePlansTest`, and `restore-backdates-new-limit-so-refunds-give-it-room.py`.
