package io.tallyhall.restore;

import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A PUT or DELETE of a whole workspace that the old cluster acknowledged, as its sender logged it.
 *
 * @param version from its answer
 * @param planVersion that of the plan which it names
 */
public record WorkspaceLine(
    String place,
    WorkspaceChange request,
    long sentAtMs,
    long timeMs,
    long version,
    long planVersion)
    implements LoggedChange.Timed {
  @Override
  public void write(ByteWriter out) {
    request.write(out.varint(sentAtMs).varint(timeMs).varint(version).varint(planVersion));
  }
}
