# `feed --into` stopped after a restore, and its views kept lost work

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** The follower ended with `conflict`. Once its cursor was deleted by hand, invoices from the views still had the work that the restore had lost.

**Cause.** The follower could not tell a restore from another cluster, nor which of its rows the feed would give again.

**Fix.** The conflict's message names the restore, and since when rows are kept. The follower reads again, and notes each row from before the restore in a table. When all parts of its selection are through, one transaction moves the other rows of that time to `lost_line_items`.

Moving all those rows out at once, and letting the feed bring them back, would be simpler. But invoices would be short meanwhile, and for good if one part came back too late. SQL cannot tell which part a row belongs to, so the parts must end together.

**Cost.** A retention's rows are stored twice during that reading. Rows from before the retention are not compared.

**Tests.** `followers-go-on-after-a-restore.py`.
