package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Changes a whole workspace in one step; answered by a {@link WorkspaceView}. */
public record WorkspaceChange(String workspace, Action action, ChangeTerms terms)
    implements ChangeTerms.Carrier {
  /** In place of a limit's name. */
  public static final String WHOLE = "/";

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
    terms.write(writeAction(out.string(workspace)));
  }

  public static WorkspaceChange read(ByteReader in) {
    return new WorkspaceChange(
        Rules.decode(in.bytes()),
        in.upTo(1) == 0
            ? new Put(WorkspaceEdit.read(in), in.optional(ByteReader::varint))
            : new Delete(in.bool()),
        ChangeTerms.read(in));
  }

  private ByteWriter writeAction(ByteWriter out) {
    if (action instanceof Put put) {
      put.edit.write(out.u8(0));
      return out.optional(put.fromMs, (ms, to) -> to.varint(ms));
    }
    return out.u8(1).bool(((Delete) action).purge);
  }
}
