/** Many Raft groups on one log: splits, snapshots and recovery. */
@NullMarked
package io.tallyhall.replication;

import org.jspecify.annotations.NullMarked;
