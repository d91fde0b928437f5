/** The running replicas of this node, and the routing of Raft messages to them. */
@NullMarked
package io.tallyhall.replication.local;

import org.jspecify.annotations.NullMarked;
