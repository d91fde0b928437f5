# `bill-log` passed over whole files in silence

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A numbered rotation during a catch-up left 1,000 lines unbilled for good. So did a renamed log whose first line was bad, and a log that was itself gzipped. `--once` exited with 0 each time.

**Cause.** A file was opened by its name, and marked as finished under the stamp that this name had had in the listing. A namesake was judged by its first line alone. A packed file had to be quiet, which the log itself never was. `--once` did not ask whether its scan had seen everything.

**Fix.** A scan checks after opening a file that the name is still that file's, and otherwise begins again. A namesake is read if any of its first 1,000 lines is a log's, and is otherwise named once. Gzip is recognised by content, also in the log itself. `--once` scans until the files stand still, and fails if they do not, or if a last line is unfinished. A folder of 0.8.0 forgets which files were finished, so that skipped ones are found.

**Cost.** A log that is gzipped as it grows is unpacked from its start after each change. An unrelated file under the log's name makes one rejection.

**Tests.** `RandomRotationTest`, `LogFollowerTest`, `rotation-during-catch-up-skips-a-file.py`, `renamed-log-with-bad-first-line-is-skipped.py` and `gzipped-log-is-passed-over-in-silence.py`.
