/** What a workspace's limits are and how their periods fall. Everything here is immutable. */
@NullMarked
package io.tallyhall.ledger.plan;

import org.jspecify.annotations.NullMarked;
