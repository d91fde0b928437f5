/**
 * Admission at a node's edge. {@link io.tallyhall.node.admission.FlowController} asks callers to
 * send no more than the node can take, and {@link io.tallyhall.node.admission.ConcurrencyLimiter}
 * refuses what comes all the same. Each I/O thread has its own pair.
 */
@NullMarked
package io.tallyhall.node.admission;

import org.jspecify.annotations.NullMarked;
