/** One range's share of a workspace's budget: allotments, the pool and transfers. */
@NullMarked
package io.tallyhall.ledger.budget;

import org.jspecify.annotations.NullMarked;
