package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhall.api.Status;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules of RFC 9112 about a request's line and headers that Netty leaves to its user. */
final class RequestHead {
  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?i)https?://([^/?#@]+)/?(.*)");

  /** Estimates of the objects behind a request, and behind each of its headers. */
  private static final int REQUEST_BYTES = 1_024;

  private static final int HEADER_BYTES = 128;

  private RequestHead() {}

  /** The answer to a request after which the connection cannot be trusted, or else null. */
  static @Nullable FullHttpResponse refuse(HttpRequest head) {
    if (head.protocolVersion().majorVersion() != 1) {
      return Responses.invalid(
          HttpResponseStatus.HTTP_VERSION_NOT_SUPPORTED, "the request must be HTTP/1.1");
    }
    // A missing Host is served: hand-written health checks omit it, and nothing depends on it.
    if (head.headers().getAll(HttpHeaderNames.HOST).size() > 1) {
      return Responses.refusal(Status.INVALID, "Host must be given only once");
    }
    List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
    if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
      return Responses.refusal(Status.INVALID, "Transfer-Encoding must be chunked, or left out");
    }
    return null;
  }

  /** Rewrites {@code GET http://host/path}. Its host counts in place of the Host header. */
  static void toOriginForm(HttpRequest head) {
    if (!head.uri().startsWith("/")) {
      Matcher parts = ABSOLUTE_FORM.matcher(head.uri());
      if (parts.matches()) {
        head.headers().set(HttpHeaderNames.HOST, parts.group(1));
        head.setUri("/" + parts.group(2));
      }
    }
  }

  /** About how much of the heap it takes. */
  static long bytes(HttpRequest head) {
    long bytes = REQUEST_BYTES + (long) head.uri().length();
    for (Iterator<Map.Entry<CharSequence, CharSequence>> all =
            head.headers().iteratorCharSequence();
        all.hasNext(); ) {
      Map.Entry<CharSequence, CharSequence> header = all.next();
      bytes += HEADER_BYTES + header.getKey().length() + header.getValue().length();
    }
    return bytes;
  }
}
