# `feed --into` hung or ended at passing states of PostgreSQL

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** After a follower's machine died, its successor stored nothing in 90 s. Behind a long lock a follower took 19 of 20 connections. It exited at a `lock_timeout`, and behind PgBouncer. After a switchover it stayed at the standby, and `channel_binding=require` was ignored.

**Cause.** The server had no timeout for a transaction that nobody would finish, nor for a statement whose sender had hung up. Few SQL states counted as passing. The driver named its prepared statements, and ignores options that it does not know.

**Fix.** Each transaction sets an idle timeout of 15 s, TCP keepalives, and a statement timeout below the socket's. They are local to it, so that they work through a pooler. More classes of states are tried again. Statements have no names. The options of `psql` are translated, any other that the driver does not know is refused, and only a primary is used.

**Cost.** Each page sends a few more statements in its first round trip. A URL with an option that was ignored is now refused.

**Tests.** `DatabaseUrlTest`, `feed-hangs-behind-dead-followers-transaction.py`, `power-cut-of-follower-blocks-its-successor.py`, `feed-piles-up-connections-behind-a-lock.py`, `feed-exits-at-a-lock-timeout.py`, `feed-dies-behind-pgbouncer.py` and `feed-stays-at-the-standby.py`.
