# `bill-log` misjudged how old a line was

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A repeated block was billed twice after a stop of 30 hours. So were 100 lines whose times were 9 hours ahead, after a lost state folder. And 50 lines that had never been sent got `too_old`, because they shared their second with the last line that was read.

**Cause.** Only the time of the last line before the scan said which lines might be copies, and a line's own time was taken for the earliest at which it could have been billed.

**Fix.** A scan remembers its last 100,000 keys, and the folder those of the last instant, up to 2,000. If a file's last line is from 5 minutes to 15 hours ahead of the file's last change, its lines count as older by that much. Holding such lines back until their time would need no guess, but would bill all of that proxy's work hours late.

**Cost.** A gzipped file is unpacked once more. A fast clock goes unseen if the file was copied without its time, hours after its last line.

**Tests.** `LogFollowerTest`, `repeated-line-is-billed-twice-after-a-long-stop.py`, `line-from-a-fast-clock-is-billed-twice.py` and `unread-line-of-the-same-instant-gets-too-old.py`.
