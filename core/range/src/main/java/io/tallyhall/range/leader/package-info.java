/** What every part of a range's leader shares: the term, its log and the calls that wait on it. */
@NullMarked
package io.tallyhall.range.leader;

import org.jspecify.annotations.NullMarked;
