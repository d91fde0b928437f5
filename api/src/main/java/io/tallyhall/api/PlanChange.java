package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Puts, deletes or applies a plan; answered by its {@link PlanView}. */
public record PlanChange(String plan, Action action, ChangeTerms terms)
    implements ChangeTerms.Carrier {
  /** The plans lie where this workspace's home is, or would be. They are no part of it. */
  public static final String NEIGHBOUR = "/plans";

  public static final Position POSITION = Position.home(NEIGHBOUR);

  /** What it does. */
  public sealed interface Action {}

  /** The last plan that is put with {@code isDefault} is the one that new workspaces get. */
  public record Put(Plan content, boolean isDefault) implements Action {
    public Put {
      Rules.check(!content.limits().isEmpty(), "limits must name at least one limit");
    }
  }

  /** The order is part of the protocol. */
  public enum Verb implements Action {
    /** Its workspaces keep their limits. */
    DELETE,
    /** Gives it to each workspace that has an earlier version of it. */
    APPLY
  }

  public PlanChange {
    Rules.checkName("plan", plan);
    Rules.check(
        !(action instanceof Put put) || put.content.name().equals(plan), "a plan has one name");
  }

  public static PlanChange put(Plan content, boolean isDefault, long changeId) {
    return new PlanChange(content.name(), new Put(content, isDefault), ChangeTerms.of(changeId));
  }

  public static PlanChange delete(String plan, long changeId) {
    return new PlanChange(plan, Verb.DELETE, ChangeTerms.of(changeId));
  }

  public static PlanChange apply(String plan, long changeId) {
    return new PlanChange(plan, Verb.APPLY, ChangeTerms.of(changeId));
  }

  @Override
  public String workspace() {
    return NEIGHBOUR;
  }

  /** No limit's name has a slash. */
  @Override
  public String name() {
    return "plans/" + plan;
  }

  @Override
  public PlanChange withTicket(long newTicket) {
    return new PlanChange(plan, action, terms.withTicket(newTicket));
  }

  @Override
  public PlanChange withKey(String newKey) {
    return new PlanChange(plan, action, terms.withKey(newKey, writeContent(new ByteWriter())));
  }

  public void write(ByteWriter out) {
    terms.write(writeContent(out));
  }

  public static PlanChange read(ByteReader in) {
    return new PlanChange(
        in.string(),
        in.bool() ? new Put(Plan.read(in), in.bool()) : in.oneOf(Verb.values()),
        ChangeTerms.read(in));
  }

  private ByteWriter writeContent(ByteWriter out) {
    out.string(plan);
    if (action instanceof Put put) {
      put.content.write(out.bool(true));
      return out.bool(put.isDefault);
    }
    return out.bool(false).u8(((Verb) action).ordinal());
  }
}
