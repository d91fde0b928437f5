package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;
import static io.tallyhall.range.Rig.tokens;
import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.Field;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Omitted;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.range.reference.Figures;
import io.tallyhall.range.reference.Histories;
import io.tallyhall.range.reference.Step;
import io.tallyhall.range.reference.Terms;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a history's steps on the real ledger, and words the answers as the reference does. */
final class RiggedCustomer {
  private static final long SWEEP_MS = 700;
  private static final long PATIENCE_MS = 20_000;

  final Rig rig = new Rig();
  private final NavigableSet<Long> holdEnds = new TreeSet<>();
  private long lastHoldEndMs;
  private boolean hasSubjects;
  private boolean hasBalances;
  private long sweptAtMs;
  private boolean isInAHurry;
  private boolean isEarly;
  private int plans;
  private final Per level;
  private String keyPrefix = "";

  /** The instant from which the history counts. */
  long originMs = Rig.START_MS;

  /** No history outlasts a month either, and a purged workspace can return within one. */
  PeriodKind forLife = PeriodKind.LIFETIME;

  RiggedCustomer() {
    this(Per.SUBJECT);
  }

  /** A history's subjects may be the members of one subject. */
  RiggedCustomer(Per level) {
    this.level = level;
  }

  private Party party(@Nullable String name) {
    return level == Per.MEMBER && name != null ? Party.of("team", name) : Party.of(name, null);
  }

  static String nameOf(Party party) {
    return requireNonNull(party.level() == Per.MEMBER ? party.member() : party.subject());
  }

  String take(Step step) {
    switch (step) {
      case Step.Wait wait -> waitUntil(originMs + wait.untilMs(), wait.health());
      case Step.Aside aside -> make(aside);
      default -> {
        pass(isEarly ? 0 : sweptAtMs - rig.millis());
        if (step instanceof Step.Change change && change.plan() != null) {
          putPlan(change.plan());
        }
        rig.tick(isInAHurry ? 0 : 1);
        isInAHurry = false;
        Answer answer = decided(() -> request(step));
        if (answer instanceof Answer.Allowed allowed && allowed.hold() != null) {
          lastHoldEndMs = allowed.hold().expiresAtMs();
          holdEnds.add(lastHoldEndMs);
        }
        return word(answer);
      }
    }
    return "ok";
  }

  /** Purges the workspace, so that another history can begin five days after the last. */
  void purge() {
    decided(() -> WorkspaceChange.delete(SHOP, true, 0));
    originMs += 120 * Step.HOUR_MS;
    while (rig.millis() < originMs) {
      rig.skipTo(Math.min(originMs, rig.millis() + 26 * Step.HOUR_MS));
      pass(rig.millis() < originMs ? 3 * SWEEP_MS : 0);
    }
    keyPrefix += "again-";
  }

  /** A reserve that had to wait holds for that much longer. */
  Step asTaken(Step step) {
    if (step instanceof Step.Reserve it) {
      long untilMs =
          Math.clamp(lastHoldEndMs - originMs, it.untilMs(), it.untilMs() + Step.LATENESS_MS);
      return new Step.Reserve(it.key(), it.subject(), it.amount(), untilMs);
    }
    return step;
  }

  /** Otherwise an outage lasts until the next wait's first instant. */
  void finishSweeps() {
    pass(sweptAtMs - rig.millis());
  }

  Figures read() { // A read may lag behind what has just come due, though no decision may.
    finishSweeps();
    Figures figures = new Figures();
    for (LimitUsage row : rows(new Request.ReadUsage(SHOP, null, true))) {
      addBill(row.name(), row, figures);
      if (!row.deleted()) {
        figures.remaining(row.name(), row.remaining());
        ((Answer.Balances) decided(() -> new Request.ListGrants(SHOP, row.name())))
            .grants()
            .forEach(grant -> figures.left(row.name(), grant.key(), grant.left()));
      }
    }
    var ended = new UsageWindow(originMs, rig.millis() + 1, "");
    rows(new Request.ReadUsage(SHOP, null, true, ended))
        .forEach(row -> addBill(row.name(), row, figures));
    for (String subject : hasSubjects ? Histories.SUBJECTS : List.<String>of()) {
      for (LimitUsage row : rows(new ReadSubject(SHOP, party(subject), null))) {
        addBill(subject, row, figures);
        figures.remaining(subject, row.remaining());
        if (row.periodEndMs() != Answer.NEVER) {
          rows(new ReadSubject(SHOP, party(subject), row.periodStartMs() - 1))
              .forEach(last -> addBill(subject, last, figures));
        }
      }
    }
    return figures;
  }

  private void addBill(String owner, LimitUsage row, Figures figures) {
    boolean ends = row.periodEndMs() != Answer.NEVER;
    long startMs = ends ? row.periodStartMs() - originMs : 0;
    long endMs = ends ? row.periodEndMs() - originMs : Step.NEVER;
    var label = new Figures.Row(owner, row.soft(), row.deleted(), startMs, endMs);
    figures.bill(label, row.used(), row.overage(), row.refunded(), row.held(), row.closed());
    PaidBy paid = row.paidBy();
    if (paid != null) {
      figures.payers(
          label,
          paid.size(),
          paid.grants(),
          paid.credit(),
          paid.creditExpired(),
          paid.creditLeft());
    }
  }

  private List<LimitUsage> rows(Request read) {
    Answer answer = decided(() -> read);
    if (answer instanceof Answer.Usage usage) {
      return usage.limits();
    } else if (answer.status() == Status.NOT_FOUND) {
      return List.of();
    }
    throw new AssertionError(read + " gets " + answer);
  }

  private Request request(Step step) {
    return switch (step) {
      case Step.Spend it when it.isDone() ->
          Decide.record(SHOP, keyPrefix + it.key(), tokens(it.amount())).by(party(it.subject()));
      case Step.Spend it ->
          Decide.charge(SHOP, keyPrefix + it.key(), tokens(it.amount())).by(party(it.subject()));
      case Step.Reserve it ->
          Decide.reserve(
                  SHOP,
                  keyPrefix + it.key(),
                  tokens(it.amount()),
                  originMs + it.untilMs() - rig.millis())
              .by(party(it.subject()));
      case Step.Report it when it.isFinal() ->
          Decide.finalReport(SHOP, keyPrefix + it.key(), tokens(it.total()));
      case Step.Report it ->
          Decide.report(SHOP, keyPrefix + it.key(), tokens(it.total()), 1_000)
              .growingTo(unlessZero(it.growTo()));
      case Step.Commit it -> Decide.commit(SHOP, keyPrefix + it.key(), tokens(it.amount()));
      case Step.Release it -> Decide.release(SHOP, keyPrefix + it.key());
      case Step.Refund it -> Decide.refund(SHOP, keyPrefix + it.key(), unlessZero(it.amount()));
      case Step.Grant it ->
          new Request.Grant(SHOP, it.name(), it.key(), it.amount(), instant(it.expiresAtMs()));
      case Step.TakeBack it -> new Request.TakeBack(SHOP, it.name(), it.key());
      case Step.Put it -> it.replace() ? put(it.terms()).replacing() : put(it.terms());
      case Step.Delete it -> new Request.DeleteLimit(SHOP, it.name(), null, 0);
      case Step.Resize it -> new SetOverride(SHOP, party(it.subject()), it.name(), it.size(), 0);
      case Step.Change it -> change(it);
      case Step.Leave _ -> WorkspaceChange.delete(SHOP, false, 0);
      case Step.Wait _, Step.Aside _ -> throw new IllegalArgumentException(step + " is no call");
    };
  }

  private Request change(Step.Change change) {
    Long anchorMs = instant(change.anchorMs());
    WorkspaceEdit edit = WorkspaceEdit.NONE.onPlan(change.plan() == null ? null : "plan" + plans);
    if (anchorMs != null) {
      edit = edit.anchoredAt(new WorkspaceEdit.Anchor(anchorMs, "UTC"));
    }
    return new WorkspaceChange(
        SHOP, new WorkspaceChange.Put(edit, instant(change.fromMs())), ChangeTerms.of(0));
  }

  private void putPlan(List<Terms> plan) {
    List<PlanLimit> limits =
        plan.stream().map(it -> new PlanLimit(it.name(), spec(it), it.size())).toList();
    plans++;
    decided(() -> PlanChange.put(new Plan("plan" + plans, limits, false, 0), false, 0));
  }

  private Request.PutLimit put(Terms terms) {
    return new Request.PutLimit(SHOP, terms.name(), spec(terms), terms.size(), null, 0)
        .omitting(Omitted.where(field -> field == Field.ANCHOR || field == Field.TIME_ZONE));
  }

  private LimitSpec spec(Terms terms) {
    hasSubjects |= terms.perSubject();
    hasBalances |= terms.alerting().below() > 0;
    LimitSpec spec =
        LimitSpec.of("tokens", terms.hours() == 0 ? forLife : PeriodKind.HOUR)
            .withEvery(Math.max(1, terms.hours()))
            .withPer(terms.perSubject() ? level : Per.WORKSPACE)
            .withSoft(terms.soft())
            .withRollover(terms.rollover())
            .withAlertAt(terms.alerting().at().stream().mapToLong(it -> it).toArray());
    return hasBalances && !terms.perSubject()
        ? spec.withAlertBelow(terms.alerting().below())
        : spec;
  }

  private static Amounts unlessZero(long amount) {
    return amount == 0 ? Amounts.NONE : tokens(amount);
  }

  private @Nullable Long instant(@Nullable Long ms) {
    return ms == null || ms == Step.NEVER ? ms : Long.valueOf(originMs + ms);
  }

  private static String word(Answer answer) {
    return answer.status().name().toLowerCase(Locale.ROOT)
        + switch (answer) {
          case Answer.Committed it ->
              " " + it.billed().get("tokens") + " shortfall " + it.shortfall().get("tokens");
          case Answer.Reported it ->
              " " + it.amounts().get("tokens") + (it.grown() == null ? "" : " grown " + it.grown());
          case Answer.Refunded it ->
              " " + it.amounts().get("tokens") + " returned " + it.returned();
          case Answer.TakenBack it -> " " + it.amount();
          default -> "";
        };
  }

  /** Resends until the answer is final, as every client does. */
  private Answer decided(Supplier<Request> request) {
    long giveUpMs = rig.millis() + PATIENCE_MS;
    List<Answer> answers = rig.send(request.get());
    comeToRest();
    while (answers.isEmpty() || answers.getFirst() instanceof Answer.Retry) {
      if (rig.millis() > giveUpMs) {
        throw new AssertionError("no final answer from a healthy cluster: " + answers);
      }
      boolean mustResend = !answers.isEmpty();
      rig.tick(10);
      answers = mustResend ? rig.send(request.get()) : answers;
      comeToRest();
    }
    return answers.getFirst();
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= 20) {
      rig.tick(20);
      comeToRest();
    }
  }

  /** False if the ranges keep asking each other, as they may until the clock moves. */
  private boolean comeToRest() {
    for (int steps = 0; steps < 60; steps++) {
      if (!rig.step()) {
        return true;
      }
    }
    return false;
  }

  private void make(Step.Aside aside) {
    switch (aside) {
      case READ -> {}
      case EARLY -> isEarly = true;
      case AT_ONCE -> isInAHurry = true;
      case PAUSE -> pass(SWEEP_MS);
      case NEW_LEADERS -> rig.ranges.forEach(range -> range.changeLeader(true));
      case SPLIT -> {
        if (comeToRest() && rig.ranges.size() == 1 && rig.ranges.getFirst().machine.mayLogSplit()) {
          rig.split(3);
          comeToRest();
        }
      }
      case MERGE -> {
        if (comeToRest()
            && rig.ranges.size() > 1
            && rig.ranges.get(1).machine.mayLogSplit()
            && rig.ranges.getFirst().machine.mayAbsorb(rig.ranges.get(1).machine)) {
          rig.merge();
        }
      }
    }
  }

  private void waitUntil(long untilMs, Step.Health health) {
    switch (health) {
      case UP -> passThroughEachInstant(untilMs);
      case DOWN -> {
        // A hold may count for a moment after its expiry, so a call then would race with its end.
        long lastMs = lastInstantAt(untilMs);
        rig.skipTo(lastMs + (holdEnds.contains(lastMs) ? Holds.GRACE_MS + 1 : 0));
        rig.ranges.forEach(range -> range.changeLeader(true));
      }
      case HOME_AWAY, LAST_RANGE_AWAY -> {
        Rig.Range away =
            health == Step.Health.HOME_AWAY ? rig.ranges.getFirst() : rig.ranges.getLast();
        away.frozen = true;
        passThroughEachInstant(untilMs);
        away.frozen = false;
      }
    }
    sweptAtMs = rig.millis() + (health == Step.Health.UP ? 0 : 3 * SWEEP_MS);
    isEarly = false;
  }

  private void passThroughEachInstant(long untilMs) {
    while (rig.millis() < lastInstantAt(untilMs)) {
      long tickMs = (rig.millis() / Step.TICK_MS + 1) * Step.TICK_MS;
      Long holdEndMs = holdEnds.higher(rig.millis());
      rig.skipTo(holdEndMs == null ? tickMs : Math.min(tickMs, holdEndMs));
      pass(SWEEP_MS);
    }
  }

  private long lastInstantAt(long tickMs) {
    Long holdEndMs = holdEnds.floor(tickMs + Step.LATENESS_MS);
    return holdEndMs == null ? tickMs : Math.max(tickMs, holdEndMs);
  }
}
