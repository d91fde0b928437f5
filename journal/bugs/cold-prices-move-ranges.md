# The prices of cold code moved ranges, and kept a crew's member idle

**Found by** a model that cut the power of 24 servers, and of one server among 200.

**How it showed.** Balancing made 58 copies from 6 s after the restart, ten of them beside the backlog. The member of a crew that came back led at most 3 of 32 slices for 45 s.

**Cause.** A node measures its price on code that is not yet compiled. Unequal prices then look like unequal machines. A member of a crew gives up its slices for such a price, and then keeps it for want of load. The second was traced only in the model.

**Fix.** A node that restarts into an overload or a crew starts no copy for load or price for 30 s, and then forgets its price. Handovers go on: a leader that stays behind had handed over two thirds of its load within 3 s, before this change too.

| In the model, copies in the minute after a restart of all | Seed 1 | Seed 4 |
|---|--:|--:|
| Before | 75 | 87 |
| Only overloaded nodes wait | 26 | 68 |
| **Crews wait too, and the price is forgotten** | 31, all after the 30 s | 0 |

The backlog ended no sooner there, and in seed 4 its sum was a quarter larger, since the model's copies are cheap. Waiting after a peer's return changed nothing in four modelled cuts of a zone, so we left that out. None of this has run on real servers yet.

**Cost.** A split with `servers`, or a load that outgrows a crew, waits for up to 30 s on such a node. A returning member still waits that long for its third.

**Tests.** `RecoveringFleetTest`.
