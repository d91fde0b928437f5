package io.tallyhall.bench.load;

import io.tallyhall.bench.stats.CallStats;

/**
 * A sample of one second of a running group.
 *
 * @param started the first-time requests that were meant to start in it, as far as they have got
 * @param decisions heard during it, like {@code refusals}
 * @param waiting first-time requests of any second that are still under way
 */
public record SecondSample(CallStats started, long decisions, long refusals, long waiting) {
  SecondSample plus(SecondSample other) {
    CallStats both = new CallStats();
    both.add(started);
    both.add(other.started);
    return new SecondSample(
        both, decisions + other.decisions, refusals + other.refusals, waiting + other.waiting);
  }
}
