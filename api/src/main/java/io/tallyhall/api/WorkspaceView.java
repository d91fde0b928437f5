package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's own settings.
 *
 * @param version rises when one of them changes; 0 until the first does
 * @param planVersion the plan's, as the workspace got it; 0 without a plan
 * @param itemise its own word, or else its plan's
 * @param purging whether it will be forgotten once its last key has expired
 */
public record WorkspaceView(
    long version,
    @Nullable String plan,
    long planVersion,
    @Nullable Long anchorMs,
    @Nullable String timeZone,
    boolean itemise,
    boolean suspended,
    boolean deleted,
    boolean purging,
    @Nullable Pending pending)
    implements Answer.OfCustomers {
  /**
   * A change that waits for its instant.
   *
   * @param refusal why it could not be made then; null until that has happened
   */
  public record Pending(
      long fromMs, WorkspaceEdit edit, long planVersion, @Nullable String refusal) {
    public void write(ByteWriter out) {
      edit.write(out.varint(fromMs));
      out.varint(planVersion).optional(refusal, (text, to) -> to.string(text));
    }

    public static Pending read(ByteReader in) {
      return new Pending(
          in.varint(), WorkspaceEdit.read(in), in.varint(), in.optional(ByteReader::string));
    }
  }

  public void write(ByteWriter out) {
    out.varint(version).optional(plan, (name, to) -> to.string(name)).varint(planVersion);
    out.optional(anchorMs, (ms, to) -> to.fixed64(ms))
        .optional(timeZone, (zone, to) -> to.string(zone));
    out.bool(itemise).bool(suspended).bool(deleted).bool(purging).optional(pending, Pending::write);
  }

  public static WorkspaceView read(ByteReader in) {
    return new WorkspaceView(
        in.varint(),
        in.optional(ByteReader::string),
        in.varint(),
        in.optional(ByteReader::fixed64),
        in.optional(ByteReader::string),
        in.bool(),
        in.bool(),
        in.bool(),
        in.bool(),
        in.optional(Pending::read));
  }
}
