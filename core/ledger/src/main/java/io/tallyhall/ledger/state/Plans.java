package io.tallyhall.ledger.state;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanList;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Status;
import io.tallyhall.ledger.command.DefaultCopy;
import io.tallyhall.ledger.command.PlanCommand;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.command.StoredPlan;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's plans. Only the range that owns {@link PlanChange#POSITION} has any, but each keeps
 * a copy of the default.
 */
public final class Plans implements LedgerPart<Plans> {
  public static final int MAX_PLANS = 256;

  private static final int LIMIT_BYTES = 400;

  private final TreeMap<String, StoredPlan> byName = new TreeMap<>();

  /** Counts versions and runs over all plans, so that none repeats after a deletion. */
  private long lastNumber;

  private DefaultCopy copy = DefaultCopy.NONE;

  public DefaultCopy copy() {
    return copy;
  }

  /** Only for the range that has the plans. */
  public boolean isCopyStale() {
    return !Objects.equals(defaultPlan(), copy.plan());
  }

  /** By the time, so that no number repeats after a vouch has lost the end of the log. */
  public void renewCopy(long timeMs) {
    copy = new DefaultCopy(Math.max(timeMs, copy.number() + 1), defaultPlan(), false);
  }

  public void keep(DefaultCopy offered) {
    copy = offered.supersedes(copy) ? offered : copy;
  }

  private @Nullable Plan defaultPlan() {
    StoredPlan stored = byName.isEmpty() ? null : theDefault();
    return stored == null ? null : stored.plan();
  }

  public long lastNumber() {
    return lastNumber;
  }

  /** By name. */
  public Collection<StoredPlan> all() {
    return Collections.unmodifiableCollection(byName.values());
  }

  public @Nullable StoredPlan get(String name) {
    return byName.get(name);
  }

  public @Nullable StoredPlan theDefault() {
    return all().stream().filter(StoredPlan::isDefault).findAny().orElse(null);
  }

  /** Of the plans that are being applied. */
  public @Nullable StoredPlan oldestRun() {
    return byName.isEmpty()
        ? null
        : all().stream()
            .filter(stored -> stored.run() != 0)
            .min(Comparator.comparingLong(StoredPlan::run))
            .orElse(null);
  }

  /** See {@link io.tallyhall.api.ReadPlans}. */
  public Answer read(@Nullable String name) {
    if (name == null) {
      return new PlanList(all().stream().map(StoredPlan::view).toList());
    }
    StoredPlan stored = get(name);
    return stored == null ? noSuchPlan(name) : stored.view();
  }

  public static Answer noSuchPlan(String name) {
    return new Answer.Refused(Status.NOT_FOUND, "no plan is named " + name);
  }

  /**
   * A refused change changes nothing. No answer has the plan's limits, which would not fit in the
   * record that replays it.
   */
  public Answer make(PlanChange change) {
    StoredPlan stored = byName.get(change.plan());
    if (stored == null && change.action() instanceof PlanChange.Verb) {
      return noSuchPlan(change.plan());
    }
    Answer conflict =
        Versions.conflict(change.terms().ifVersion(), stored == null ? 0 : stored.plan().version());
    if (conflict != null) {
      return conflict;
    }
    return switch (change.action()) {
      case PlanChange.Put put -> stored == null ? put(put, null) : putOver(put, stored);
      case PlanChange.Verb.DELETE ->
          new PlanView(requireNonNull(byName.remove(change.plan())).plan(), false, false, 0)
              .with(List.of());
      case PlanChange.Verb.APPLY ->
          store(
                  new StoredPlan(
                      requireNonNull(stored).plan(),
                      stored.isDefault(),
                      stored.plan(),
                      ++lastNumber,
                      0))
              .with(List.of());
    };
  }

  private Answer putOver(PlanChange.Put put, StoredPlan stored) {
    String refusal = put.refusalAfter(stored.plan());
    return refusal == null
        ? put(put.filledFrom(stored.plan(), stored.isDefault()), stored)
        : new Answer.Refused(Status.INVALID, refusal);
  }

  private Answer put(PlanChange.Put put, @Nullable StoredPlan stored) {
    if (stored == null && byName.size() == MAX_PLANS) {
      return new Answer.Refused(Status.INVALID, "plan: a cluster may have " + MAX_PLANS + " plans");
    }
    StoredPlan lastDefault = theDefault();
    if (put.isDefault() && lastDefault != null) {
      store(lastDefault.with(lastDefault.plan(), false));
    }
    boolean same =
        stored != null && put.content().withVersion(stored.plan().version()).equals(stored.plan());
    Plan content = stored != null && same ? stored.plan() : put.content().withVersion(++lastNumber);
    return store(
            stored == null
                ? new StoredPlan(content, put.isDefault(), null, 0, 0)
                : stored.with(content, put.isDefault()))
        .with(List.of());
  }

  /** For a restore: as the old cluster made it, or null if a later version is here. */
  public @Nullable Answer makeAgain(PlanChange change, long version) {
    StoredPlan stored = byName.get(change.plan());
    long newest = Math.max(lastNumber, version);
    Answer answer = null;
    if (stored == null || stored.plan().version() <= version) {
      lastNumber = change.action() instanceof PlanChange.Put ? version - 1 : newest;
      answer = make(new PlanChange(change.plan(), change.action(), ChangeTerms.of(0)));
    }
    lastNumber = Math.max(lastNumber, newest);
    return answer;
  }

  /** For a restore that has made a logged apply in every workspace. */
  public void finishApply(String name) {
    StoredPlan stored = byName.get(name);
    if (stored != null) {
      finish(new PlanCommand.Applied(name, stored.run(), 0));
    }
  }

  public void finish(PlanCommand.Applied done) {
    StoredPlan stored = byName.get(done.plan());
    if (stored != null && stored.run() == done.run()) {
      store(new StoredPlan(stored.plan(), stored.isDefault(), stored.applied(), 0, done.skipped()));
    }
  }

  private PlanView store(StoredPlan stored) {
    byName.put(stored.plan().name(), stored);
    return stored.view();
  }

  /** What an image or a restore holds of them. */
  public List<RestoreItem.OfPlan> items() {
    if (byName.isEmpty()) {
      return lastNumber == 0 ? List.of() : List.of(new RestoreItem.OfPlan(null, lastNumber));
    }
    return all().stream().map(stored -> new RestoreItem.OfPlan(stored, lastNumber)).toList();
  }

  public void add(RestoreItem.OfPlan item) {
    lastNumber = Math.max(lastNumber, item.lastNumber());
    if (item.stored() != null) {
      store(item.stored());
    }
  }

  @Override
  public Plans cut(LedgerState ledger, Bounds upper, long generation) {
    Plans moved = new Plans();
    moved.copy = copy;
    if (upper.contains(PlanChange.POSITION)) {
      items().forEach(moved::add);
      byName.clear();
      lastNumber = 0;
    }
    return moved;
  }

  @Override
  public Consumer<ImageWriter> freeze() {
    List<RestoreItem.OfPlan> frozen = items();
    DefaultCopy frozenCopy = copy;
    return image -> {
      frozen.forEach(item -> item.writeFields(image.begin(ImageItem.PLAN)));
      if (!frozenCopy.equals(DefaultCopy.NONE)) {
        frozenCopy.write(image.begin(ImageItem.DEFAULT_COPY));
      }
    };
  }

  @Override
  public void join(ImageItem item, ImageReader image) {
    if (item == ImageItem.DEFAULT_COPY) {
      keep(DefaultCopy.read(image.get()));
    } else {
      add(RestoreItem.OfPlan.readFields(image.get()));
    }
  }

  @Override
  public void restore(RestoreItem item, LedgerState ledger) {
    if (item instanceof RestoreItem.OfPlan plan) {
      add(plan);
    }
  }

  public long heapBytesAddedBy(Plan put) {
    StoredPlan stored = get(put.name());
    return 2L
        * LIMIT_BYTES
        * (put.limits().size() - (stored == null ? 0 : stored.plan().limits().size()));
  }

  @Override
  public long heapBytes() {
    Plan copied = copy.plan();
    long limits = copied == null ? 0 : copied.limits().size();
    for (StoredPlan stored : byName.values()) {
      limits += stored.plan().limits().size();
    }
    return 2 * limits * LIMIT_BYTES;
  }
}
