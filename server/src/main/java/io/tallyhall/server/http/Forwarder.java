package io.tallyhall.server.http;

import io.tallyhall.api.Request;
import io.tallyhall.routing.Resender;

/** Takes requests to their ranges, wherever those are led. It belongs to one I/O thread. */
public interface Forwarder {
  /** Answers exactly once, on the caller's thread. {@code waitedMs} counts toward its timeout. */
  void send(Request request, long waitedMs, Resender.Listener answer);
}
