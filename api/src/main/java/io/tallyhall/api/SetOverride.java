package io.tallyhall.api;

import org.jspecify.annotations.Nullable;

/**
 * Gives one subject or member its own size of a limit. It is answered by {@link Answer.Limit}, with
 * the size that now applies to that party.
 *
 * @param size null ends the override
 */
public record SetOverride(
    String workspace,
    Party party,
    String name,
    @Nullable Long size,
    long changeId,
    String key,
    long ticket)
    implements Request.LimitChange {
  public SetOverride(
      String workspace, Party party, String name, @Nullable Long size, long changeId) {
    this(workspace, party, name, size, changeId, "", 0);
  }

  public SetOverride {
    Rules.checkWorkspace(workspace);
    Rules.check(!party.isNone(), "subject is required");
    Rules.checkName("name", name);
    Rules.checkAmount("limit", size == null ? 0 : size);
    if (!key.isEmpty()) {
      Rules.checkText("key", key);
    }
  }

  @Override
  public Position position() {
    return party.positionIn(workspace);
  }

  @Override
  public TakeTicket ticketRequest() {
    return new TakeTicket(workspace, party);
  }

  @Override
  public SetOverride withTicket(long newTicket) {
    return new SetOverride(workspace, party, name, size, changeId, key, newTicket);
  }

  /** Under an idempotency key, which is the party's and the limit's own. */
  @Override
  public SetOverride withKey(String newKey) {
    Rules.checkText("key", newKey);
    return new SetOverride(workspace, party, name, size, size == null ? -1 : size + 1, newKey, 0);
  }
}
