package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.Request;

/**
 * Carries requests to nodes. It reports back, on the routing thread, through {@link
 * Router#answered}, {@link Router#resizeWindow}, {@link Router#broken} and {@link
 * Router#unreachable}. It may lose or delay a request or an answer. If it duplicates a request,
 * {@code moving} no longer speaks for both copies, so it must not.
 */
public interface Transport {
  /**
   * @param id unique within the router; comes back with the answer
   * @param timeoutMs how long the caller will wait, after which the node may drop the request
   * @param position the request's, to save a link inside the process from hashing again
   */
  void send(String address, long id, long timeoutMs, Request request, Position position);

  /** Whether that node is known to serve a {@link Request.ConfirmHold}, and takes no handshake. */
  default boolean confirmsHolds(String address) {
    return false;
  }

  /** Whether that address serves a {@link Request.Relay}, as a binary port does and a node not. */
  default boolean relays(String address) {
    return false;
  }
}
