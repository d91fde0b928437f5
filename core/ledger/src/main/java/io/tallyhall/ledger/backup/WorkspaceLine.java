package io.tallyhall.ledger.backup;

import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * A PUT or DELETE of a whole workspace that the old cluster acknowledged, as its sender logged it.
 *
 * @param version from its answer
 * @param planVersion that of the plan which it names
 * @param usage rows that were read just after it, if any
 */
public record WorkspaceLine(
    String place,
    WorkspaceChange request,
    long sentAtMs,
    long timeMs,
    long version,
    long planVersion,
    List<Row> usage)
    implements LoggedChange.Timed {
  /** Of one limit's current period. */
  public record Row(String name, long periodStartMs, long limit, long used) {}

  @Override
  public void write(ByteWriter out) {
    request.write(out.varint(sentAtMs).varint(timeMs).varint(version).varint(planVersion));
    out.list(
        usage,
        (row, to) ->
            to.string(row.name).varint(row.periodStartMs).varint(row.limit).varint(row.used));
  }
}
