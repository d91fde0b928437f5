# Two stray quotation marks hid rows of an import

**Found by** a model, a tester of the operator's tools.

**How it showed.** With ditto marks as the notes of two rows, the second row was lost without a word. Beside it, a comment that listed the columns was taken for the header.

**Cause.** Such a file is valid CSV with a note of several lines, and nothing looked into an ignored column.

**Fix.** A row is refused if two of the lines that it spans each have what a whole row needs, by the test that already tells data from titles. The search for the header skips comments.

**A first fix failed.** It looked at the later lines of each cell. With the notes in an inner column the cell holds the end of one row and the start of the next, so a second tester had one workspace given another's limit.
The second missed logs whose times are seconds with a fraction, since the test for a row had its own, narrower pattern for them; it now uses the parser's.

**Cost.** A true note with such a line must be put on one line.

**Tests.** Three cases of `LimitFileTest.aDoubtfulFileIsRefusedWithItsCause`, and `aCommentIsNoHeaderAndANoteMayHaveLines`.

**Of the same kind.** The tester read that a byte-order mark in the middle of a joined file, before a quoted cell, left the quotation marks in the name. A test showed it, and each line now loses its mark first.
