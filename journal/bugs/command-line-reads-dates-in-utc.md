# The command line read dates in UTC, and split amounts at their comma

**Found by** two models that tested 0.8.0.

**How it showed.** In a workspace in Tokyo, `limits set --anchor` gave periods in UTC from the 28th to the 28th, where the same PUT gave local months. `workspace set --from DATE` downgraded a customer in Los Angeles eight hours early, and refused the first of a month with advice about invoices. An import read `25,000` under `rollover` as 25.

**Cause.** A row with an anchor always sent the zone in which the command had read it. `--from` and `restore --before` shared the converter of invoice windows. Only `limit` counted as an amount.

**Fix.** `WrittenTime.in` is the one place that turns a written time into an instant. A row that names no zone sends none. If its anchor has no offset either, `WorkspaceCalendar` asks the cluster which zone the PUT would get. `--from` refuses a bare date if the periods begin later in the day, since midnight would cut a paid period short. `every`, `rollover` and `alert_below` are amounts, and only under an export's own header may two of them stand side by side unquoted where they could be one number.

**Cost.** Two reads for each row with a local anchor and no zone.

**Tests.** `CommandLineDatesTest` and `LimitFileTest`. `command-line-anchor-drops-the-zone.py`, `plan-change-from-a-date-is-refused-or-early.py` and `import-splits-rollover-at-its-comma.py` first showed the faults.
