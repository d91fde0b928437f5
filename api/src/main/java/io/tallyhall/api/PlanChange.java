package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Puts, deletes or applies a plan; answered by its {@link PlanView}. */
public record PlanChange(String plan, Action action, ChangeTerms terms)
    implements ChangeTerms.Carrier {
  /** The plans lie where this workspace's home is, or would be. They are no part of it. */
  public static final String NEIGHBOUR = "/plans";

  public static final Position POSITION = Position.home(NEIGHBOUR);

  /** What it does. */
  public sealed interface Action {}

  /**
   * The last plan that is put with {@code isDefault} is the one that new workspaces get.
   *
   * @param omitted of the plan's own fields
   * @param omittedOfLimits by name
   */
  public record Put(
      Plan content, boolean isDefault, Omitted omitted, Map<String, Omitted> omittedOfLimits)
      implements Action {
    public Put {
      Rules.check(!content.limits().isEmpty(), "limits must name at least one limit");
      omittedOfLimits =
          omittedOfLimits.entrySet().stream()
              .filter(each -> !each.getValue().isEmpty())
              .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    public Put(Plan content, boolean isDefault) {
      this(content, isDefault, Omitted.NONE, Map.of());
    }

    /** It leaves out the options that the plan does not use, but for those to be turned off. */
    public static Put ofWhatIsUsed(Plan content, boolean isDefault, Field... turnedOff) {
      Omitted unused =
          Omitted.where(
              field ->
                  (field == Field.ITEMISE && !content.itemise())
                      || (field == Field.DEFAULT && !isDefault));
      return new Put(
          content,
          isDefault,
          unused.but(turnedOff),
          content.limits().stream()
              .collect(
                  Collectors.toMap(PlanLimit::name, limit -> Omitted.unusedBy(limit, turnedOff))));
    }

    /** With the earlier plan's value for each field that is left out. */
    public Put filledFrom(Plan earlier, boolean wasDefault) {
      List<PlanLimit> limits =
          content.limits().stream()
              .map(
                  limit -> {
                    PlanLimit old = earlier.limit(limit.name());
                    return old == null
                        ? limit
                        : limit.with(omittedOf(limit).fill(limit.spec(), old.spec()));
                  })
              .toList();
      boolean itemise = omitted.has(Field.ITEMISE) ? earlier.itemise() : content.itemise();
      return new Put(
          new Plan(content.name(), limits, itemise, content.version()),
          omitted.has(Field.DEFAULT) ? wasDefault : isDefault);
    }

    /** Null unless something that it gives rules out a value that it must keep. */
    public @Nullable String refusalAfter(Plan earlier) {
      for (PlanLimit limit : content.limits()) {
        PlanLimit old = earlier.limit(limit.name());
        Field field = old == null ? null : omittedOf(limit).displacedBy(limit.spec(), old.spec());
        if (field != null) {
          return "limits: %s keeps its \"%s\", which rules out an option that is given; give \"%s\" too if you mean to change it"
              .formatted(limit.name(), field, field);
        }
      }
      return null;
    }

    public Omitted omittedOf(PlanLimit limit) {
      return omittedOfLimits.getOrDefault(limit.name(), Omitted.NONE);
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
    if (action instanceof Put put && omitsFields()) {
      put.omitted.write(out);
      put.content.limits().forEach(limit -> put.omittedOf(limit).write(out));
    }
  }

  public static PlanChange read(ByteReader in) {
    return new PlanChange(
        in.string(),
        in.bool() ? new Put(Plan.read(in), in.bool()) : in.oneOf(Verb.values()),
        ChangeTerms.read(in));
  }

  @Override
  public PlanChange withDefaults() {
    return action instanceof Put put
        ? new PlanChange(plan, new Put(put.content, put.isDefault), terms)
        : this;
  }

  /** If so, {@link #write} adds which fields, and it needs a tag of its own. */
  public boolean omitsFields() {
    return !equals(withDefaults());
  }

  /** For one that {@link #omitsFields}. */
  public static PlanChange readOmitting(ByteReader in) {
    PlanChange whole = read(in);
    if (!(whole.action instanceof Put put)) {
      throw new MalformedException("only a PUT can leave fields out");
    }
    Omitted own = Omitted.read(in);
    Map<String, Omitted> ofLimits = new HashMap<>();
    put.content.limits().forEach(limit -> ofLimits.put(limit.name(), Omitted.read(in)));
    return new PlanChange(
        whole.plan, new Put(put.content, put.isDefault, own, ofLimits), whole.terms);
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
