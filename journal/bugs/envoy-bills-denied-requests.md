# Each request that Envoy denied billed 1

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Thirty denied requests made 30 tokens of overage.

**Cause.** Envoy sends its end-of-stream call for a denied request too, with a `hits_addend` of 0. The node read that as 1, as it must for a charge.

**Fix.** A record without an amount bills 0.

**Cost.** A record that relied on the 1 must now give `hits_addend`.

**Left.** A record with a constant amount still bills a denied request. Without a `key` entry no node can fix that, since the call has the same bytes as a served request's, and names no charge. With one, a node could look the charge up first. That was not built, since it doubles each record's calls, and a constant amount can go in the charge itself. `test_a_constant_record_bills_nothing_for_a_denied_request` is expected to fail.

**Why the settings have no fix either.** They ship no record, so this takes an operator's own descriptor. Envoy might be made to add how the request ended, but no Envoy could be installed, so nothing here has ever run in one. A node cannot refuse constant amounts, since Envoy sends the same number for one that it took from a response.

**Tests.** `test_a_record_without_an_amount_bills_nothing`.
