# The feed showed the secret that withdraws a charge

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** With both supplied nginx files, a customer's token with `decide` and `read` refunded 20 of 20 served requests.

**Cause.** nginx's `$request_id` was the gate's secret and also the log's `id`, which `bill-log` puts into a record's key.

**Fix.** The secret is the id together with the proxy's token, which the settings name once. Hashing the id in `bill-log` would have changed the keys of lines that were billed already, and so billed them again after a lost state folder. Mixing the token in at the node would have given one request two keys during an upgrade.

**Cost.** Operators must copy the new settings. A request that was charged with the old ones can be withdrawn until its key is forgotten.

**Tests.** `test_nothing_in_the_log_withdraws_a_charge`, and `feed-shows-the-secret-that-withdraws.py`.
