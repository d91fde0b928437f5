package io.tallyhall.ledger.backup;

import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A PUT, DELETE or grant that the old cluster acknowledged, as its sender logged it.
 *
 * @param place where it was read, for messages
 * @param timeMs when it was answered; {@link #UNDATED} for a PUT that only says how a limit ended
 * @param version that a PUT or DELETE gave the limit; 0 if its answer was not logged
 * @param periodStartMs of a grant, if its answer was logged
 */
public record ChangeLine(
    String place,
    Request.OnWorkspace request,
    long timeMs,
    long version,
    @Nullable Long periodStartMs) {
  private static final long UNDATED = 0;

  public static ChangeLine undated(String place, Request.PutLimit put) {
    return new ChangeLine(place, put, UNDATED, 0, null);
  }

  public void write(ByteWriter out) {
    out.string(request.workspace()).string(name()).varint(timeMs).varint(version);
    switch (request) {
      case Request.PutLimit put -> put.spec().write(out.u8(0).varint(put.size()));
      case Request.Grant grant ->
          out.u8(1)
              .string(grant.key())
              .varint(grant.amount())
              .varint(periodStartMs == null ? timeMs : periodStartMs);
      default -> out.u8(2);
    }
  }

  /** The limit's. */
  String name() {
    return request instanceof Request.Grant grant
        ? grant.name()
        : ((Request.LimitChange) request).name();
  }

  boolean isDated() {
    return timeMs != UNDATED;
  }

  ChangeLine at(long otherMs) {
    return new ChangeLine(place, request, otherMs, version, periodStartMs);
  }
}
