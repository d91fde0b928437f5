package io.tallyhall.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A hint about who serves some positions. Of two overlapping routes the newer has the higher
 * generation, or else the higher term. Addresses are {@code host:port} of the binary protocol.
 */
public record Route(
    long range,
    Bounds bounds,
    long generation,
    long term,
    @Nullable String leader,
    List<String> replicas) {}
