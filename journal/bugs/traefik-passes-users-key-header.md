# Traefik passed on a user's `Tallyhall_Key`

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** The application got it beside the real `Tallyhall-Key`. A server that takes `_` for `-` might have refunded the user's key.

**Cause.** Traefik replaces only the header of the exact name.

**Fix.** The settings remove the other spelling.

**Cost.** None.

**Tests.** `test_a_users_own_headers_change_nothing`.
