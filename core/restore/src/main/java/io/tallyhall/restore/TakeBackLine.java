package io.tallyhall.restore;

import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteWriter;

/** The deletion of a grant that the old cluster acknowledged, as its sender logged it. */
public record TakeBackLine(String place, Request.TakeBack request, long sentAtMs, long timeMs)
    implements LoggedChange.Timed {
  @Override
  public void write(ByteWriter out) {
    out.string(request.workspace())
        .string(request.name())
        .string(request.key())
        .varint(sentAtMs)
        .varint(timeMs);
  }
}
