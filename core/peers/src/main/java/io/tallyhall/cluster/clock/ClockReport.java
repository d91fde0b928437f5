package io.tallyhall.cluster.clock;

import org.jspecify.annotations.Nullable;

/**
 * What a node tells a peer of its clocks.
 *
 * @param wallMillis its time of day
 * @param carriedMillis the time that it last agreed on, carried on by its monotonic clock; or,
 *     after a restart, its time of day less the error that this had before
 * @param kept the carried time was agreed in this run, and checked against the ranges' stamps
 * @param gapMillis the longest that its monotonic clock has passed unwatched, if that is over a
 *     second and no peers have borne it out since; otherwise 0
 * @param yourErrorMillis how far the receiver's time of day was ahead when it last said so
 * @param mayLead it has the agreed time now; a node of release 0.6.0 never says so
 */
public record ClockReport(
    long wallMillis,
    @Nullable Long carriedMillis,
    boolean kept,
    long gapMillis,
    @Nullable Long yourErrorMillis,
    boolean mayLead) {
  long carriedOrWallMillis() {
    return carriedMillis == null ? wallMillis : carriedMillis;
  }
}
