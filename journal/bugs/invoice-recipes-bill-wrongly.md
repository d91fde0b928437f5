# The manual's invoice recipes gave wrong bills

**Found by** two models that tested 0.8.0.

| How it showed | Cause | Fix |
|---|---|---|
| A prepaid customer who owed 200 was billed 1,200. | A deleted lifetime limit is billed from a row that is never final, and only final rows said what credit had paid. | Such a row says what has paid so far, without what its holds have pledged. The read works that out, so nothing new is stored. |
| The month's export failed on the day that the page named, and again a month later. | Its window ends on the 3rd, and its file of customers who were not ready must be new. | The page says to wait until the 3rd, and names that file by its month. |
| Work counted twice. | `--period month` also prints a second limit on the same meter. | The recipe names the limit. |
| A customer on a fee lost a refund, or paid nothing after a downgrade. | "Bill only `overage`" leaves out refunds of earlier periods, and work that fitted before a cut. | The page says to subtract the first, and to schedule a downgrade. |

**Cost.** A read of a deleted lifetime limit with credit copies its wallet once.

**Tests.** `WalletStoriesTest.anEndedLifetimeLimitSaysWhatCreditPaid`, and the reference, which now expects those figures. `invoice-recipes-give-the-bill.py` reads the month's command from the page and runs it for two months. `lifetime-row-bills-work-that-credit-paid.py` and `invoice-recipe-fails-on-its-day.py` first showed the faults.
