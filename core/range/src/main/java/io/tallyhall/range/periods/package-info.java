/** Works out new periods from this node's zone rules, for a leader to log. */
@NullMarked
package io.tallyhall.range.periods;

import org.jspecify.annotations.NullMarked;
