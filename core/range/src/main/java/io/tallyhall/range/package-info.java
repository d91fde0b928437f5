/** What the leader of a range does: deciding, escrow and the census. */
@NullMarked
package io.tallyhall.range;

import org.jspecify.annotations.NullMarked;
