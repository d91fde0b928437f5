package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * Tells callers the cluster's epoch, which they send back. Folders that a move or a restore has
 * left behind cannot know that by themselves, but they can from a caller who has met their
 * successor.
 */
final class EpochHeader {
  static final AsciiString NAME = AsciiString.cached("tallyhall-epoch");

  private EpochHeader() {}

  static void tell(HttpHeaders response, long epoch) {
    if (epoch > 0) {
      response.set(NAME, epoch);
    }
  }

  static @Nullable FullHttpResponse refuse(HttpHeaders request, long epoch) {
    String seen = request.get(NAME);
    if (seen == null) {
      return null;
    } else if (!TextForms.isDigits(seen)) {
      return Responses.refusal(Status.INVALID, "Tallyhall-Epoch must be a whole number");
    }
    return Long.parseLong(seen) <= epoch
        ? null
        : Responses.busy(
            "the caller has seen epoch %s and this node has %d, so a move or a restore may have left it behind"
                .formatted(seen, epoch));
  }
}
