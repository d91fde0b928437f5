/** What a workspace's limits are. Everything here is immutable. */
@NullMarked
package io.tallyhall.ledger.plan;

import org.jspecify.annotations.NullMarked;
