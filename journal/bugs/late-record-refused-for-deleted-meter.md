# Late work was never billed once one meter had lost its limit

**Found by** a model, the tester "leads".

**How it showed.** A plan dropped `images` and a hold expired: 0 of 700 tokens billed, though no image was used.

**Cause.** A record names every reserved meter, and is refused whole if one has no limit.

**Fix.** On `no_limit`, every client leaves out the meter that the answer names and sends the record again under the same key, so at most one form is billed. Work on that meter is logged under a key of its own. The manual's recipe does the same.

**Rejected.** Letting the node bill part of a record: it would answer 200 while dropping work, against the rule that a meter without a limit is refused. So clients of 0.4.0 still log such a bill and do not make it.
Leaving zeros out from the start: a bill made again by hand would get `mismatch`, and work on the lost meter would still block the rest.

**The server's side was weighed again, and stays.** The API promises that a request applies to all of its meters or none, and that a meter which no limit caps is refused. A deleted limit caps nothing.
`no_limit` is not final and uses up no key, so a plain HTTP caller loses nothing by it. `docs/api.md` now says what to send, and `DeletedLimitTest` pins both steps.

**Cost.** One more call for each such meter. The clients depend on the message's last word, which the scenario pins.

**Tests.** `test_late_work_is_recorded_on_the_meters_that_still_have_a_limit`, `test_making_a_bill_again`, and each client's test of the log.
