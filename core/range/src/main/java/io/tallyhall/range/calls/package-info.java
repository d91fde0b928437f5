/** Each kind of call, from its arrival at the leader to its answer. */
@NullMarked
package io.tallyhall.range.calls;

import org.jspecify.annotations.NullMarked;
