/**
 * Keeps one workspace's flood from delaying the others. Clients and nodes use the same two rules:
 * {@link io.tallyhall.api.fairness.FairShares} for what is under way, and {@link
 * io.tallyhall.api.fairness.FairQueue} for what must wait. Each instance belongs to one thread.
 */
@NullMarked
package io.tallyhall.api.fairness;

import org.jspecify.annotations.NullMarked;
