# Expired credit paid for a later growth

**Found by** a release check of 0.8.0, after which the manual allowed it. A model then showed it on real nodes.

**How it showed.** Two holds of 100 lay on a promotion of 200, which expired. One grew by 100, the other was released, and the first billed 200. The paid credit lost nothing. An excess did the same, and so did a grant that was taken back.

**Cause.** A release freed its span's last sources, whichever hold had drawn on them.

**Fix.** From format 9 a closed span notes which of its work and holds came after which ending (`LateUse`). The grants that had ended by then may pay no more than what came before. A release, a refund and the relief of a later span all keep to that. A soft limit's excess leaves alone what an ended grant has pledged to other holds.
The wallet must know how much of an ending hold was late, so a claim on a hold now names it by 64 bits of its position.

**Not chosen.** Counting the growth in the open span needs the same knowledge, and would part a key's work from the span that its refund goes to. Telling holds apart by their time and size fails for the holds of one batch.

**Cost.** Eight bytes in such a claim, and about 200 in the wallet for each hold that grows while an ended grant is still pledged. A restore that changes a span's holds forgets which of them had grown.

**Tests.** Seven stories in `stories.txt`, `WalletStoriesTest.expiredCreditPaysForNoLaterGrowthOrExcess`, the reference, which keeps the time of every amount instead, and `expired-credit-pays-for-a-later-growth.py`.
