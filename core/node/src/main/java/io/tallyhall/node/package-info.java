/** One node, assembled from the logic. */
@NullMarked
package io.tallyhall.node;

import org.jspecify.annotations.NullMarked;
