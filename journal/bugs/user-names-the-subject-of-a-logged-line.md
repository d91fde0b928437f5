# A user could name whom a logged line was billed to

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A Basic header billed 7 tokens to a victim, and the name `..` had a line rejected, so that nobody was billed.

**Cause.** `nginx-log.conf` logged `$remote_user`, which is the user's own header wherever `auth_basic` has not checked it.

**Fix.** It logs `$tallyhall_subject`. That is the application's response header, unless a location that has checked its user sets it, as the gate's does.

**Cost.** A site with an `auth_basic` of its own needs one `set`.

**Tests.** `test_a_name_that_nginx_has_not_checked_is_not_logged`, and `user-names-the-subject-of-a-logged-line.py`.
