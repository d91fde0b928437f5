package io.tallyhall.cluster.load;

/** One range's requests a second and bytes of records, as its leader measures them. */
public record RangeLoad(long group, double rate, long bytes) {}
