package io.tallyhall.simulation;

import io.tallyhall.simulation.world.Violation;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one seed ended.
 *
 * @param digest of every frame sent and its time, equal in every replay
 * @param paths how often each path was reached
 */
record SeedResult(long seed, long digest, Map<String, Long> paths, @Nullable Violation violation) {}
