# A Java client with a token stayed on a cut-off node

**Found by** a model, a tester of 0.6.0.

**How it showed.** A range's leader was cut off while its caller was quiet. Every later charge ended `busy`, beside two nodes that decided.

**Cause.** That node could no longer trust its tokens, so it said `busy` to everything and gave no route. The router took any answer for health.

**Fix.** The router pings a node that has said only `busy` for a second. An overloaded node answers pings. One that refuses them too is avoided until it gives another answer, whatever the cause.
If every node does so, as before a restore, calls still go to one, so that the caller hears its reason.

**Cost.** One ping a second to a node that refuses all of a client's calls.

**Test.** `RouterTest.aLeaderThatRefusesEvenPingsIsLeft`, and the two after it.
