# nginx billed a request whose body never arrived

**Found by** the model that made [an earlier fix](nginx-bills-users-who-gave-up.md).

**How it showed.** A user sent the headers of a POST and hung up. The application got nothing, and the charge stayed.

**Cause.** `auth_request` runs before nginx reads the body.

**Fix.** A first location signs the user in and has a `mirror`, which makes nginx read the body. It then hands the request to the location that charges.

**Not chosen.** `post_action` is undocumented, and would run after every served request too.

**Cost.** nginx reads the body of a request that is then denied.

**Test.** `test_nginx_charges_nothing_until_the_body_is_whole`.
