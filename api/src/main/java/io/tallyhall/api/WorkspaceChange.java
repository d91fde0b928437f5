package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Changes a whole workspace in one step; answered by a {@link WorkspaceView}. */
public record WorkspaceChange(String workspace, Action action, ChangeTerms terms)
    implements ChangeTerms.Carrier {
  /** In place of a limit's name. */
  public static final String WHOLE = "/";

  /** Before the action, from cluster format 9. Earlier releases refuse it as an unknown action. */
  private static final int LIMITS_FOLLOW = 2;

  /** What it does. */
  public sealed interface Action {}

  /** {@code fromMs} is an instant to wait for. */
  public record Put(WorkspaceEdit edit, @Nullable Long fromMs) implements Action {
    public Put {
      Rules.checkInstant("from", fromMs);
      Rules.check(
          !edit.equals(WorkspaceEdit.NONE),
          "give at least one of plan, anchor, time_zone, itemise and suspended");
    }
  }

  /** With {@code purge} it is also forgotten, once its last key has expired. */
  public record Delete(boolean purge) implements Action {}

  public WorkspaceChange {
    Rules.checkWorkspace(workspace);
  }

  /** Null unless the request has {@code if_limits}, which a node of 0.8.0 cannot decode. */
  public static @Nullable Answer refusalBeforeFormat9(Request request) {
    return request instanceof WorkspaceChange change && change.terms.ifLimits() != null
        ? new Answer.Refused(
            Status.INVALID, "if_limits needs every node to run release 0.9.0 or later")
        : null;
  }

  public static WorkspaceChange put(String workspace, WorkspaceEdit edit, long changeId) {
    return new WorkspaceChange(workspace, new Put(edit, null), ChangeTerms.of(changeId));
  }

  public static WorkspaceChange delete(String workspace, boolean purge, long changeId) {
    return new WorkspaceChange(workspace, new Delete(purge), ChangeTerms.of(changeId));
  }

  @Override
  public String name() {
    return WHOLE;
  }

  @Override
  public WorkspaceChange withTicket(long newTicket) {
    return new WorkspaceChange(workspace, action, terms.withTicket(newTicket));
  }

  @Override
  public WorkspaceChange withKey(String newKey) {
    return new WorkspaceChange(
        workspace, action, terms.withKey(newKey, writeAction(new ByteWriter())));
  }

  public void write(ByteWriter out) {
    out.string(workspace);
    Map<String, Long> limits = terms.ifLimits();
    if (limits != null) {
      out.u8(LIMITS_FOLLOW)
          .list(limits.entrySet(), (it, to) -> to.string(it.getKey()).varint(it.getValue()));
    }
    terms.write(writeAction(out));
  }

  public static WorkspaceChange read(ByteReader in) {
    String workspace = Rules.decode(in.bytes());
    int kind = in.upTo(LIMITS_FOLLOW);
    if (kind != LIMITS_FOLLOW) {
      return new WorkspaceChange(workspace, readAction(kind, in), ChangeTerms.read(in));
    }
    Map<String, Long> limits = new TreeMap<>();
    for (int left = in.upTo(ChangeTerms.MOST_LIMITS); left > 0; left--) {
      limits.put(in.string(), in.varint());
    }
    return new WorkspaceChange(
        workspace, readAction(in.upTo(1), in), ChangeTerms.read(in).onlyWithLimits(limits));
  }

  private static Action readAction(int kind, ByteReader in) {
    return kind == 0
        ? new Put(WorkspaceEdit.read(in), in.optional(ByteReader::varint))
        : new Delete(in.bool());
  }

  private ByteWriter writeAction(ByteWriter out) {
    if (action instanceof Put put) {
      put.edit.write(out.u8(0));
      return out.optional(put.fromMs, (ms, to) -> to.varint(ms));
    }
    return out.u8(1).bool(((Delete) action).purge);
  }
}
