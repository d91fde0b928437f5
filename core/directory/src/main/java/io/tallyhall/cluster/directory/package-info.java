/** The Raft group that lists members, ranges and settings. It is only ever a hint. */
@NullMarked
package io.tallyhall.cluster.directory;

import org.jspecify.annotations.NullMarked;
