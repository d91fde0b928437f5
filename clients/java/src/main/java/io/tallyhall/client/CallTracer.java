package io.tallyhall.client;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.function.Consumer;

/** Sees each call begin and end, with all its resends. {@link OpenTelemetryTracer} is one. */
public interface CallTracer {
  /** Returns what takes the call's answer, on the client's thread. */
  Consumer<Answer> start(Request request);

  /** For a scope that this thread opens, whose later calls leave from another. */
  CallTracer here();
}
