/** Envoy's rate-limit service, over gRPC. */
@NullMarked
package io.tallyhall.server.envoy;

import org.jspecify.annotations.NullMarked;
