# Expired credit left the list of grants when its period ended

**Found by** a model that tested 0.8.0.

**How it showed.** A customer's only credit expired with 800 left. From the period's end, `expired` was empty, though the key still replayed.

**Cause.** A wallet with nothing but a size goes to rest, and the list then took the path for limits that have no wallet.

**Fix.** The expired credit is read from the wallet whether it rests or not.

**Cost.** None.

**Tests.** `WalletStoriesTest.expiredCreditStaysListedWhenNoOtherIsLeft`, and `expired-credit-leaves-the-list-when-its-period-ends.py`.
