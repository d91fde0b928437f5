# A Java client with one seed did not use the nodes that it had learned

**Found by** a model, a tester of 0.6.0.

**How it showed.** The client's only seed died. Calls for a range whose route it lacked ended `busy`, though its other routes named two live nodes.

**Cause.** It asked for routes only at its seeds and at nodes that it had already aimed at.

**Fix.** Every replica that a route names is a node that it may ask.

**Cost.** None that was measured.

**Test.** `RouterTest.aNodeThatARouteNamedIsAskedWhenTheSeedsAreGone`.
