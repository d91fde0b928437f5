# A late refund revived credit that was taken back

**Found by** a model that tested 0.8.0 at the edge of the retention.

**How it showed.** A prepaid customer with 10 of credit was allowed 600, after the refund of a key that a taken-back grant had paid for. It took an outage of 30 hours before the key's hold was billed, or a raise of the retention.

**Cause.** A wallet folds the spans of keys that were decided a day before the retention began. A refund goes by the time under which the record was stored, and by the present retention, so it could still come. The wallet then took the part whose payer it had forgotten for expired credit, which gives room.

**Fix.** From format 9 a wallet notes below which number it has folded. Home denies a refund that needs such a span, and the caller gets `too_old`. Only home can tell, since two nodes may have forgotten different records. A span that 0.8.0 folded is known by its missing payers.

**Not chosen.** Giving no room would wrong a key that live credit had paid for. Keeping one sum for taken-back grants fails if a grant is taken back after the fold.

**Cost.** Such a refund is refused, though the key's record is still there. The key was decided over 48 hours before.

**Tests.** `WalletStoriesTest.aRefundOfAFoldedKeyRevivesNoCredit`, and the two scripts `refund-after-…-revives-taken-back-credit.py`.
