package io.tallyhall.range;

import static io.tallyhall.range.Rig.SHOP;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Random calls of a workspace with many users and many limits by the minute, on one meter. */
final class FuzzedCrowd {
  static final long MINUTE_MS = 60_000;
  private static final String METER = "crowd";

  /** Whether its amounts are near the greatest, and are refunded too. */
  final boolean isExtreme;

  private final Dice dice;
  private final List<Party> users;
  private final List<PlanLimit> limits = new ArrayList<>();
  private final List<String> holds = new ArrayList<>();
  private int keys;

  FuzzedCrowd(Dice dice) {
    this.dice = dice;
    isExtreme = dice.chance(25);
    users =
        IntStream.range(0, dice.pick(20, 150, 150, 150))
            .mapToObj(i -> Party.of("user" + i % 100, "member" + i))
            .toList();
    int kind = dice.below(5);
    for (int i = dice.pick(3, 12, 12, 24); i > 0; i--) {
      limits.add(new PlanLimit("crowd" + i, newSpec(kind < 4 ? kind : dice.below(4)), size()));
    }
  }

  private LimitSpec newSpec(int kind) {
    LimitSpec spec = LimitSpec.of(METER, PeriodKind.MINUTE);
    Per level = dice.pick(Per.SUBJECT, Per.MEMBER);
    return switch (kind) {
      case 0 -> spec.withPer(level).withSoft(dice.chance(50));
      case 1 ->
          spec.withPer(level)
              .withAlertAt(dice.chance(70) ? new long[] {1_000} : new long[] {1, 2, 3});
      case 2 -> spec.withPer(level).withSliding(true);
      default -> spec.withAlertAt(50).withRollover(dice.chance(20) ? 100 : 0);
    };
  }

  private long size() {
    return isExtreme ? Rules.MAX_AMOUNT / 2 : 10_000_000;
  }

  /** So that the users exist before their limits do. */
  List<Request> firstLimits() {
    LimitSpec spec = LimitSpec.of(METER, PeriodKind.LIFETIME);
    return List.of(
        put(new PlanLimit("crowdsubjects", spec.withPer(Per.SUBJECT), Rules.MAX_AMOUNT)),
        put(new PlanLimit("crowdmembers", spec.withPer(Per.MEMBER), Rules.MAX_AMOUNT)));
  }

  /** They come one by one, with a plan, or with a plan whose time has yet to come. */
  List<Request> moreLimits(long nowMs) {
    if (dice.chance(40)) {
      return limits.stream().map(FuzzedCrowd::put).toList();
    }
    var move =
        new WorkspaceChange.Put(
            WorkspaceEdit.NONE.onPlan(METER), dice.chance(60) ? (Long) (nowMs + 5_000) : null);
    return List.of(
        PlanChange.put(new Plan(METER, limits, false, 0), false, 0),
        new WorkspaceChange(SHOP, move, ChangeTerms.of(0)));
  }

  private static Request put(PlanLimit limit) {
    return new Request.PutLimit(SHOP, limit.name(), limit.spec(), limit.size(), null, 0);
  }

  /** One for each user. None may be refused for the heap once the user exists. */
  List<Request> bills() {
    Amounts amounts = Amounts.of(METER, isExtreme ? Rules.MAX_AMOUNT / 3 : 200_000);
    return users.stream()
        .<Request>map(
            user ->
                isExtreme
                    ? Decide.record(SHOP, newKey(user), amounts).by(user)
                    : Decide.charge(SHOP, newKey(user), amounts).by(user))
        .toList();
  }

  List<Request> refundsOf(List<Request> bills) {
    return bills.stream()
        .<Request>map(bill -> Decide.refund(SHOP, ((Decide) bill).key(), Amounts.NONE))
        .toList();
  }

  /** Calls that would each add to the heap, and so may be refused. */
  List<Request> growth() {
    List<Request> calls = new ArrayList<>();
    for (Party user : users) {
      Party stranger = Party.of("stranger" + keys, "member");
      calls.add(Decide.charge(SHOP, newKey(stranger), Amounts.of(METER, 1)).by(stranger));
      PlanLimit limit = dice.pick(limits);
      if (!limit.spec().isPooled()) {
        calls.add(new SetOverride(SHOP, user.upTo(limit.spec().per()), limit.name(), size(), 0));
      }
    }
    return calls;
  }

  List<Request> longJobs(int count) {
    List<Request> reserves = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Party user = dice.pick(users);
      holds.add(newKey(user));
      reserves.add(
          Decide.reserve(SHOP, holds.getLast(), Amounts.of(METER, 1), 45 * MINUTE_MS).by(user));
    }
    return reserves;
  }

  List<Request> commits() {
    return holds.stream().<Request>map(key -> Decide.commit(SHOP, key, Amounts.NONE)).toList();
  }

  private String newKey(Party user) {
    return SubjectKey.of(user, "crowd" + keys++);
  }
}
