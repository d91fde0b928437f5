# Four faults of a restore that stay

A model looked for a fix of each, and built none. Each has a test that is expected to fail.

**A scheduled change that was refused for memory is made.** The refusal depends on a node's heap, and no caller is told. It raises the workspace's version by one, as the change would have. So both histories leave the same backup and, unless later work or a limit's version contradicts one, the same logs. Naming every pending change would name each customer with a downgrade at a period's end, for a refusal that needs a full heap.

**A hold whose first report came after its expiry gets that report's time.** A log with only that report is also the log of a hold that was reserved at that time. Only the line of zeros that the manual asks for tells them apart, and naming every stream without one would name nearly all.

**A salvaged hold gets `too_old` if its range has split and billed other work.** The parent's counter may have the hold's commit, and only the lost child had its record. The parent's surviving keys could account for its growth, but it has also billed keys that went to that child, so under real traffic they never would. Opening the hold could bill a commit twice.

**`feed --into` sets aside a lost row beside another of its key.** The other row may be a sibling, or the same work that a log brought back under a new id. Amounts cannot tell: two lost reports of 30 and 20 come back as one row of 50. Whether the table already had the row could, but a second restore during the reading would make a copy look like a sibling. That bills twice, where today's rule bills too little and keeps the row in `lost_line_items`.
