# The gate billed a name with a space at its end to another user

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** The user `"ann "` made five requests, and `"ann"` was billed for them and got 429.

**Cause.** The subject travelled bare in a header, and HTTP drops the spaces at a value's ends.

**Fix.** `?quoted=` lists the names that come in double quotes, and nginx quotes the subject. It has to be asked for, since a bare name may itself have quotes. Traefik cannot add quotes, so a second router, which sees the name after the sign-in, refuses such users.

**Cost.** The nginx settings need nodes of 0.9.0, and those of Traefik need its version 3.6.

**Tests.** `test_no_name_is_billed_as_another`, and `gate-bills-padded-name-to-another-user.py`.
