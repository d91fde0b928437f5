package io.tallyhall.bench.load;

import io.tallyhall.bench.caller.GrpcCaller;
import io.tallyhall.transport.LinkSettings;
import java.util.List;

/**
 * How the load is sent.
 *
 * @param httpNodes {@code host:port} of each node's HTTP port
 * @param libraryResends resend by the Java client's policy instead of the workload's
 * @param shareConnections the callers of a lane use one set of connections and routes
 */
public record LoadSettings(
    LinkSettings client,
    List<String> httpNodes,
    GrpcCaller.Nodes grpcNodes,
    int lanes,
    boolean libraryResends,
    boolean shareConnections) {}
