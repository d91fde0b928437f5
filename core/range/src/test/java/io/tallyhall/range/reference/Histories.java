package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a random history from a seed. Instants are absolute and calls may be refused, so a history
 * stays valid when any step but its first is left out.
 */
public final class Histories {
  public static final List<String> SUBJECTS = List.of("ann", "bob");
  private static final String PER_SUBJECT = "users";

  /** With the longest wait and hold, this stays within the retention of keys. */
  private static final long LAST_WAIT_MS = 14 * Step.HOUR_MS;

  private final SplittableRandom random;
  private final Set<Ingredient> mix = EnumSet.noneOf(Ingredient.class);
  private final List<Supplier<Step>> choices = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<String> names = new ArrayList<>(List.of("tokens"));
  private final Map<String, Terms> lastTerms = new HashMap<>();
  private final List<String> keys = new ArrayList<>();
  private final List<String> holds = new ArrayList<>();
  private final List<Step.Grant> grants = new ArrayList<>();
  private final Set<Long> holdEnds = new HashSet<>();
  private final long unit;
  private long nowMs;

  /** Each history leaves out some ingredients, so that the others meet more often. */
  private Histories(long seed, Set<Ingredient> allowed) {
    random = new SplittableRandom(seed);
    int percent = random.nextInt(50, 101);
    for (Ingredient ingredient : Ingredient.values()) {
      if (chance(percent) && allowed.contains(ingredient)) {
        mix.add(ingredient);
      }
    }
    unit = chance(70) ? 100 : 10;
  }

  public static List<Step> of(long seed, Set<Ingredient> allowed) {
    return new Histories(seed, allowed).make();
  }

  private List<Step> make() {
    if (has(Ingredient.SECOND_LIMIT) && chance(50)) {
      names.add("cap");
    }
    if (has(Ingredient.SUBJECTS) && chance(50)) {
      names.add(PER_SUBJECT);
    }
    offerSteps();
    steps.add(new Step.Change(names.stream().map(it -> terms(it, true)).toList(), null, null));
    if (has(Ingredient.SPLITS) && chance(60)) {
      steps.add(Step.Aside.SPLIT);
    }
    // A read gathers and a pause lets sweepers run, and either could hide a fault.
    int readPercent = pick(List.of(0, 20, 100));
    int pausePercent = pick(List.of(0, 20, 60));
    for (int left = random.nextInt(10, 60); left > 0; left--) {
      steps.add(pick(choices).get());
      if (steps.getLast() instanceof Step.Wait && has(Ingredient.EARLY_CALLS)) {
        steps.add(Step.Aside.EARLY);
      }
      if (chance(pausePercent)) {
        steps.add(Step.Aside.PAUSE);
      } else if (has(Ingredient.SAME_MILLISECOND) && chance(50)) {
        steps.add(Step.Aside.AT_ONCE);
      }
      if (chance(readPercent)) {
        steps.add(Step.Aside.READ);
      }
    }
    steps.add(Step.Aside.READ);
    steps.add(new Step.Wait(nowMs + 3 * Step.HOUR_MS, health()));
    return steps;
  }

  private void offerSteps() {
    offer(5, true, this::spend);
    offer(4, true, this::waitSome);
    offer(5, has(Ingredient.HOLDS), this::reserve);
    offer(3, has(Ingredient.HOLDS), () -> new Step.Commit(recent(holds), amountOrZero()));
    offer(1, has(Ingredient.HOLDS), () -> new Step.Release(recent(holds)));
    offer(4, has(Ingredient.HOLDS) && has(Ingredient.REPORTS), this::report);
    offer(
        3, has(Ingredient.REFUNDS), () -> new Step.Refund(recent(keys), chance(70) ? 0 : amount()));
    offer(1, has(Ingredient.PLAIN_GRANTS), () -> grant(null));
    offer(1, has(Ingredient.CREDIT), () -> grant(Step.NEVER));
    offer(2, has(Ingredient.EXPIRIES), () -> grant(laterTick()));
    offer(1, has(Ingredient.TAKE_BACKS), this::takeBack);
    offer(2, has(Ingredient.RESIZES), () -> new Step.Put(terms(pick(names), false), false));
    offer(1, has(Ingredient.RESIZES) && names.contains(PER_SUBJECT), this::override);
    offer(1, has(Ingredient.REPLACEMENTS), () -> new Step.Put(terms(pick(names), true), true));
    offer(2, has(Ingredient.PLANS) || has(Ingredient.ANCHORS), this::change);
    offer(1, has(Ingredient.DELETIONS), this::deleteAndReturn);
    offer(1, has(Ingredient.SPLITS), () -> chance(60) ? Step.Aside.SPLIT : Step.Aside.MERGE);
    offer(1, has(Ingredient.OUTAGES), () -> Step.Aside.NEW_LEADERS);
  }

  private void offer(int weight, boolean isInMix, Supplier<Step> step) {
    for (int i = 0; isInMix && i < weight; i++) {
      choices.add(step);
    }
  }

  private Step spend() {
    return new Step.Spend(newKey(), subject(), amount(), chance(40));
  }

  private Step reserve() {
    long untilMs = laterTick();
    // Holds that expire together end in no set order.
    while (!holdEnds.add(untilMs)) {
      untilMs -= 5_000;
    }
    holds.add(newKey());
    return new Step.Reserve(holds.getLast(), subject(), amountOrZero(), untilMs);
  }

  private Step report() {
    boolean isFinal = chance(25);
    long growTo = !isFinal && chance(40) ? amount() + amount() : 0;
    return new Step.Report(recent(holds), amountOrZero(), growTo, isFinal);
  }

  private Step grant(@Nullable Long expiresAtMs) {
    String name = names.contains("cap") && chance(30) ? "cap" : "tokens";
    grants.add(new Step.Grant(name, "g" + (grants.size() + 1), amount(), expiresAtMs));
    return grants.getLast();
  }

  private Step takeBack() {
    if (grants.isEmpty()) {
      return spend();
    }
    Step.Grant grant = pick(grants);
    return new Step.TakeBack(grant.name(), grant.key());
  }

  private Step override() {
    return new Step.Resize(PER_SUBJECT, pick(SUBJECTS), chance(70) ? size() : null);
  }

  private Step change() {
    boolean hasPlan = has(Ingredient.PLANS) && (!has(Ingredient.ANCHORS) || chance(60));
    boolean hasAnchor = has(Ingredient.ANCHORS) && (!hasPlan || chance(25));
    return new Step.Change(
        hasPlan ? plan() : null,
        hasAnchor ? -Step.TICK_MS * pick(List.of(0, 2, 5, 6, 8)) : null,
        has(Ingredient.WAITING_CHANGES) && chance(40) ? laterTick() : null);
  }

  private List<Terms> plan() {
    String kept = pick(names);
    return names.stream()
        .filter(name -> name.equals(kept) || !has(Ingredient.DELETIONS) || chance(75))
        .map(name -> terms(name, true))
        .toList();
  }

  private Step deleteAndReturn() {
    String name = pick(names);
    boolean leaves = chance(30);
    steps.add(leaves ? new Step.Leave() : new Step.Delete(name));
    while (chance(60)) {
      steps.add(pick(choices).get());
    }
    return has(Ingredient.PLANS) && (leaves || chance(30))
        ? new Step.Change(plan(), null, null)
        : new Step.Put(terms(name, has(Ingredient.REPLACEMENTS)), false);
  }

  private Terms terms(String name, boolean mayBeAnother) {
    Terms last = lastTerms.get(name);
    int hours =
        last == null || (mayBeAnother && chance(20))
            ? pick(List.of(1, 1, 1, 1, 2, 0))
            : last.hours();
    boolean soft =
        last == null || mayBeAnother ? has(Ingredient.SOFTNESS) && chance(50) : last.soft();
    boolean perSubject = name.equals(PER_SUBJECT);
    boolean rolls = has(Ingredient.ROLLOVER) && hours > 0 && !perSubject && chance(75);
    long size =
        last == null || has(Ingredient.RESIZES)
            ? size() + (name.equals("tokens") ? 0 : size())
            : last.size();
    Terms terms =
        new Terms(
            name, size, hours, soft, rolls ? amount() * pick(List.of(1, 3, 50)) : 0, perSubject);
    lastTerms.put(name, terms);
    return terms;
  }

  private Step waitSome() {
    if (nowMs >= LAST_WAIT_MS) {
      return Step.Aside.PAUSE;
    }
    nowMs = chance(50) ? nowMs + Step.TICK_MS : laterTick();
    return new Step.Wait(nowMs, health());
  }

  private Step.Health health() {
    return has(Ingredient.OUTAGES) ? pick(List.of(Step.Health.values())) : Step.Health.UP;
  }

  private long laterTick() {
    if (chance(20)) {
      return (nowMs / Step.HOUR_MS + 1) * Step.HOUR_MS;
    }
    return nowMs + Step.TICK_MS * random.nextInt(1, chance(70) ? 7 : 19);
  }

  private String newKey() {
    keys.add("k" + (keys.size() + 1));
    return keys.getLast();
  }

  private String recent(List<String> some) {
    int among = chance(70) ? Math.min(3, some.size()) : some.size();
    return some.isEmpty() ? "unseen" : some.reversed().get(random.nextInt(among));
  }

  private @Nullable String subject() {
    return names.contains(PER_SUBJECT) ? pick(SUBJECTS) : null;
  }

  private long size() {
    return chance(15) ? 0 : amount() + amountOrZero();
  }

  private long amount() {
    return unit * random.nextLong(1, (chance(50) ? 400 : 900) / unit);
  }

  private long amountOrZero() {
    return chance(5) ? 0 : amount();
  }

  private boolean has(Ingredient ingredient) {
    return mix.contains(ingredient);
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pick(List<T> some) {
    return some.get(random.nextInt(some.size()));
  }
}
