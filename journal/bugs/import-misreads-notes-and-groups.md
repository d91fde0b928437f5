# An import misread notes and groups of four digits

**Found by** a model, the tester "field", with files as people save them.

**How it showed.** `100,0000` was set as 100. A row whose first cell, a note, began `# ` was dropped with exit 0. A quoted note
whose second line began `# ` was refused as an unclosed quotation.

**Cause.** Four or more zeros after a mark counted as decimals, for the sake of databases' `5000000.0000`. Comment lines were blanked
before the file was parsed, so that a quotation mark in one could not swallow rows; that also blanked lines inside quoted cells.

**Fix.** Four zeros are refused after a comma, and after a dot that follows at most four digits, unless `--thousands` settles it.
A line is a comment only where a record would begin: the parser stops there, and a new one starts after it. If the first column
can hold any text (a note, or a key in a log of work, where a dropped line is a lost bill), a comment with a row's cells is refused.

**Not taken.** The library's own comment marker is one character, and would hide the line numbers that errors name. Tracking
quotes by a scan of our own disagrees with the parser about a mark in the middle of an unquoted cell.

**Cost.** A database's `100.0000` now needs `--thousands ,`.

**Test.** `LimitFileTest`.
