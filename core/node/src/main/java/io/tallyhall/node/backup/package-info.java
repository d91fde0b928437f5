/** A node's side of {@code tallyhall backup} and {@code restore}. Decision thread only. */
@NullMarked
package io.tallyhall.node.backup;

import org.jspecify.annotations.NullMarked;
