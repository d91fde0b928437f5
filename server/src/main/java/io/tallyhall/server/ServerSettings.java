package io.tallyhall.server;

import io.tallyhall.node.NodeSettings;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a node process is started with.
 *
 * @param bootNotes a folder on a tmpfs, or null for the usual one
 * @param grpc the address of Envoy's rate-limit service, or null for none
 * @param bindHost where to listen, or null for the host of each advertised address
 * @param credentials a {@code node} folder made by {@link CertificateAuthority}, or null for none
 * @param lanes unless the data folder has more, or is that of a single cluster
 * @param mergeAfter how long ranges must have been cold to merge; zero merges none
 * @param maxConnections on each of the HTTP, binary and gRPC ports
 */
public record ServerSettings(
    NodeSettings node,
    Path data,
    @Nullable Path bootNotes,
    @Nullable String grpc,
    @Nullable String bindHost,
    @Nullable Path credentials,
    Duration warmUp,
    long indexMemoryBytes,
    int lanes,
    int ioThreads,
    int turnMicros,
    Duration mergeAfter,
    int maxConnections) {}
