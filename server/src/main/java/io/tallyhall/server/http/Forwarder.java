package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.function.Consumer;

/** Takes requests to their ranges, wherever those are led. It belongs to one I/O thread. */
public interface Forwarder {
  /** Answers exactly once, on the caller's thread. */
  void send(Request request, Consumer<Answer> answer);
}
