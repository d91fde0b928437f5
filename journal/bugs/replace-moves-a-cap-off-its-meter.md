# An import with `--replace` moved a cap off its meter

**Found by** a model that tested the command line of 0.8.0.

**How it showed.** A row moved the anchor of the limit `cap` on the meter `tokens`, and left `meter` empty. The new limit capped a meter named `cap`, so a charge of 1,000,000 passed a cap of 2,000.

**Cause.** A PUT takes a missing meter for the limit's name. Without `replace` that is a conflict, and with it nothing objects.

**Fix.** For such a row the command reads the limit's meter first.

**Cost.** One read for each row that replaces and names no meter.

**Tests.** `CommandLineDatesTest.aLimitThatGetsANewAnchorStaysOnItsMeter`, and `replace-moves-a-cap-off-its-meter.py`.
