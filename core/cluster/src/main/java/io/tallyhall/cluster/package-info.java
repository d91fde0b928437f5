/** Membership, the directory, placement and agreed time. */
@NullMarked
package io.tallyhall.cluster;

import org.jspecify.annotations.NullMarked;
