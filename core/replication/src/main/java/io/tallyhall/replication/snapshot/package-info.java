/** Sends and receives the state and records of a replica that the log cannot catch up. */
@NullMarked
package io.tallyhall.replication.snapshot;

import org.jspecify.annotations.NullMarked;
