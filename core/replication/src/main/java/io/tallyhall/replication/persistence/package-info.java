/** How replicas are written to the log and the checkpoint, and read back at start-up. */
@NullMarked
package io.tallyhall.replication.persistence;

import org.jspecify.annotations.NullMarked;
