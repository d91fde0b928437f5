/** What applying a group's log produces: its bounds, its splits and its state machine. */
@NullMarked
package io.tallyhall.replication.state;

import org.jspecify.annotations.NullMarked;
