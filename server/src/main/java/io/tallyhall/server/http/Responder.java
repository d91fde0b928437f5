package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.util.concurrent.Future;

/** Takes the response to one request, on its connection's thread. */
interface Responder {
  /** Once. After {@link #respondInPart} only the body counts, as the last part. */
  void respond(FullHttpResponse response);

  /** Sends this much of the body now. The first part also gives the code and the headers. */
  void respondInPart(FullHttpResponse part);

  /** Closes the connection, since an answer that has begun cannot be finished. */
  void cutOff();

  /** False if the request has ended, or asks for no body. */
  boolean takesParts();

  /** Whether the caller has yet to read much of what it was sent. */
  boolean hasUnreadParts();

  /** See {@link RequestRounds#gapNanos}. */
  long roundNanos();

  /** Runs the task later, unless the request has ended by then. */
  Future<?> after(long delayNanos, Runnable task);
}
