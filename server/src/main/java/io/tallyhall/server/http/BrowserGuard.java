package io.tallyhall.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.server.net.Address;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from driving a node that asks for no token. A page on another origin shows in the
 * Origin header; a page whose own name was rebound to loopback shows in the Host header.
 */
final class BrowserGuard {
  private BrowserGuard() {}

  static @Nullable Answer refuse(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (host != null && !Address.isLoopback(withoutPort(host))) {
      return new Answer.Refused(
          Status.FORBIDDEN, "without credentials, Host must be localhost or a loopback address");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && !origin.equals("http://" + host)) {
      return new Answer.Refused(
          Status.FORBIDDEN, "without credentials, Origin must be this node's own");
    }
    return null;
  }

  private static String withoutPort(String host) {
    int colon = host.lastIndexOf(':');
    return colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
  }
}
