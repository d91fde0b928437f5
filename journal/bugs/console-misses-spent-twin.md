# The console still made a top-up twice at another address

**Found by** a model that tested [the earlier fix](console-grants-twice-at-another-address.md) in Chromium.

**How it showed.** In two ways, each of which granted 1,000 for 500. The first grant's answer was lost, and overage spent it at once. Or the first never arrived, was made at another address, and was later settled at its own.

**Cause.** The list of grants leaves out those that are spent. Settling a grant did not look for a twin at all.

**Fix.** A console's key is now the day, the amount and a count. So any console can look up today's and yesterday's grants of that amount, spent or not. Settling looks too. Two consoles that send the same top-up at once use one key.

**A slip.** The key was first chosen before the question. A model found that a colleague could take it meanwhile, so "Grant it again" granted nothing. The console now looks again after each answer, and chooses the key as it sends.

**Not chosen.** Listing spent grants needs a new request in the protocol.

**Cost.** Two more reads, and one for each such grant. A spent twin from before yesterday brings no question.

**Left, and new with this fix.** If your grant is lost on its way and a colleague grants the same amount that day, your resend replays theirs. The console says that this may be so, but one top-up of two is missing until you enter it again.
A key that every console can find cannot also say whose it is, so the cure is a list of spent grants. We kept the fix, since an equal grant for the same customer is more often the same top-up, and a missing one can still be made while a spent one cannot be taken back.

**Since 0.8.0** [the worker types the key](../console.md#a-grants-key-is-typed), and this search is gone. The "grants once" tests of `testing/console/support.test.js` use a second browser.
