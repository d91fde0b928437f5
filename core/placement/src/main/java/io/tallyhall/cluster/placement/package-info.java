/** Splits, moves, repair and balance, each decided by a node that it concerns. */
@NullMarked
package io.tallyhall.cluster.placement;

import org.jspecify.annotations.NullMarked;
