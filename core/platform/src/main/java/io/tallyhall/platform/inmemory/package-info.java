/** A clock, workers and a disk in memory, for a node's rehearsal. One thread uses them. */
@NullMarked
package io.tallyhall.platform.inmemory;

import org.jspecify.annotations.NullMarked;
