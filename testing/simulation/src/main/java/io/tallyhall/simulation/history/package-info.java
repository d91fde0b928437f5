/**
 * Collects what a run asked and answered for the audit, and checks the router against the nodes.
 */
@NullMarked
package io.tallyhall.simulation.history;

import org.jspecify.annotations.NullMarked;
