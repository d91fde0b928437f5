# Growth in an outage leaked the cap on unchecked work

**Found by** a model that tested the clients on real processes.

**How it showed.** An admitted scope grew from the cap and ended in the outage. After its bill was settled, a cap of 1,000 still refused a scope of 200.

**Cause.** A settled bill gives back only a share that is no larger, and only an unchecked scope's share was cut to its work.

**Fix.** Any scope that has ended or been abandoned cuts its share to its bill.

**Cost.** None.

**Tests.** The callers that live on in `test_random_scopes.py`, and `growth-in-an-outage-leaks-the-unchecked-cap.py`.
