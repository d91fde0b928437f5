/** What every part of a range's leader shares: admission, the proposal pipeline and its steps. */
@NullMarked
package io.tallyhall.range.leader;

import org.jspecify.annotations.NullMarked;
