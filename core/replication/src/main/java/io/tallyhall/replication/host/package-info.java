/** Assembles the replicas, and runs their ticks, checkpoints and maintenance. */
@NullMarked
package io.tallyhall.replication.host;

import org.jspecify.annotations.NullMarked;
