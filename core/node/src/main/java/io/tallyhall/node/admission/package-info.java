/**
 * Admission at a node's edge. Each I/O thread's {@link io.tallyhall.node.admission.Admission} asks
 * callers to send no more than the node can take, and refuses what comes all the same.
 */
@NullMarked
package io.tallyhall.node.admission;

import org.jspecify.annotations.NullMarked;
