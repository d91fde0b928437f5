package io.tallyhall.bench.load;

import io.tallyhall.client.ClientSettings;

/**
 * How the load is sent.
 *
 * @param libraryResends resend by the client library's policy instead of the workload's
 * @param shareConnections the callers of a lane use one set of connections and routes
 */
public record LoadSettings(
    ClientSettings client, int lanes, boolean libraryResends, boolean shareConnections) {}
