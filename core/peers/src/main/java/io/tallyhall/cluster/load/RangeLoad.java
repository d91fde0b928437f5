package io.tallyhall.cluster.load;

/** One range's {@link Traffic} and bytes of records, as its leader measures them. */
public record RangeLoad(long group, double rate, int callers, double claims, long bytes) {}
