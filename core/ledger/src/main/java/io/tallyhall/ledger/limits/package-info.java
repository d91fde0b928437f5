/** What a workspace's limits are. Everything here is immutable. */
@NullMarked
package io.tallyhall.ledger.limits;

import org.jspecify.annotations.NullMarked;
