package io.tallyhall.simulation.customers;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A purely prepaid workspace whose holds grow and are exceeded, while its period ends and its limit
 * turns soft or hard. Whichever period or limit counts the work, it is overage only if the credit
 * has run out.
 */
final class StreamingCustomer {
  private static final String METER = PriceList.METER;
  private static final long TTL_MS = 600_000;
  private static final long MINUTE_MS = 60_000;
  private static final long CLOCK_ERROR_MS = 1_000;

  /** An amount that was asked for, or may have taken credit, between two of the world's stamps. */
  private record Flow(long start, long end, long amount) {
    boolean overlaps(Flow other) {
      return start < other.end && end > other.start;
    }
  }

  /** {@code givenAt} and {@code takenBackFrom} are stamps of the world. */
  private static final class TopUp {
    final Request.Grant grant;
    final long givenAt;
    long takenBackFrom = Long.MAX_VALUE;
    long spent;

    TopUp(Request.Grant grant, long givenAt) {
      this.grant = grant;
      this.givenAt = givenAt;
    }

    long surelyAddsDuring(Flow call) {
      return givenAt > call.start ? 0 : takenBackFrom < call.end ? spent : grant.amount();
    }
  }

  final String name;
  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long credit;
  private final List<Flow> work = new ArrayList<>();
  private final List<Flow> released = new ArrayList<>();
  private final List<Flow> denied = new ArrayList<>();
  private final List<LimitUsage> bills = new ArrayList<>();
  private final List<TopUp> topUps = new ArrayList<>();
  private final List<Flow> turns = new ArrayList<>();
  private final List<Flow> notGrown = new ArrayList<>();
  private long anchorMs;
  private boolean soft;
  private int openHolds;
  private int keys;

  StreamingCustomer(String name, World world, SeededRandom random, Inquiry callers) {
    this.name = name;
    this.world = world;
    this.random = random;
    this.callers = callers;
    credit = random.between(500, 5_000);
    soft = random.chance(0.5);
  }

  void putLimit(long endsInMs) {
    anchorMs = world.epochMillis() + endsInMs;
    put(
        () ->
            callers.askUndated(
                new Request.Grant(name, METER, "paid", credit, Answer.NEVER), _ -> {}));
  }

  void turnSoftOrHard() {
    soft = !soft;
    long start = world.stamp();
    put(() -> turns.add(new Flow(start, world.stamp(), 0)));
  }

  /** It may be taken back while holds and work are spending it. */
  void topUp() {
    var grant = new Request.Grant(name, METER, "g" + ++keys, random.between(1, 500), Answer.NEVER);
    callers.askUndated(
        grant,
        answer -> {
          require(answer instanceof Answer.Granted, grant + " got " + answer);
          TopUp topUp = new TopUp(grant, world.stamp());
          topUps.add(topUp);
          if (random.chance(0.5)) {
            topUp.takenBackFrom = world.stamp();
            callers.askUndated(new Request.TakeBack(name, METER, grant.key()), _ -> {});
          }
        });
  }

  void charge() {
    long amount = random.scaleBetween(1, 200);
    admit(Request.Decide.charge(name, "k" + ++keys, tokens(amount)), start -> bill(start, amount));
  }

  void stream() {
    String key = "h" + ++keys;
    long held = random.between(0, 200);
    admit(
        Request.Decide.reserve(name, key, tokens(held), TTL_MS),
        start -> {
          openHolds++;
          world.after(random.between(0, 3 * SECOND), () -> end(key, start, held));
        });
  }

  boolean hasNoHolds() {
    return openHolds == 0;
  }

  /** Once every call has its answer. */
  void check() {
    callers.ask(
        new Request.ReadUsage(name, null),
        answer ->
            readWhatIsLeft(
                left -> {
                  LimitUsage current = ((Answer.Usage) answer).limits().getFirst();
                  require(current.overage() == 0 || left == 0, left + " are left in " + current);
                  takeBackTopUpsFrom(0);
                }));
  }

  private void checkRefusals() {
    for (Flow denial : denied) {
      long all = credit + topUps.stream().mapToLong(it -> it.surelyAddsDuring(denial)).sum();
      long taken = mostTakenDuring(denial);
      require(
          taken + denial.amount > all,
          "%s was denied with %d of %d taken".formatted(denial, taken, all));
    }
    // A top-up may be too late for the hold's period. What was taken includes the growth.
    for (Flow hold : notGrown) {
      require(
          mostTakenDuring(hold) > credit || turns.stream().anyMatch(hold::overlaps),
          hold + " did not grow beside " + mostTakenDuring(hold));
    }
  }

  private long mostTakenDuring(Flow call) {
    return sum(Stream.concat(work.stream(), released.stream()).filter(call::overlaps));
  }

  /** With no hold open, each answer is all that no work has spent. */
  private void takeBackTopUpsFrom(int index) {
    if (index == topUps.size()) {
      checkRefusals();
      readBillsFrom(anchorMs - MINUTE_MS);
      return;
    }
    TopUp topUp = topUps.get(index);
    callers.askUndated(
        new Request.TakeBack(name, METER, topUp.grant.key()),
        answer -> {
          topUp.spent = topUp.grant.amount() - ((Answer.TakenBack) answer).amount();
          takeBackTopUpsFrom(index + 1);
        });
  }

  /** A read of a period that has not begun is refused. */
  private void readBillsFrom(long atMs) {
    callers.ask(
        new Request.ReadUsage(name, atMs, true),
        answer -> {
          if (answer instanceof Answer.Usage usage) {
            bills.addAll(usage.limits());
            readBillsFrom(atMs + MINUTE_MS);
          } else {
            readWhatIsLeft(this::checkBills);
          }
        });
  }

  private void readWhatIsLeft(LongConsumer left) {
    callers.ask(
        new Request.ListGrants(name, METER),
        answer ->
            left.accept(
                ((Answer.Balances) answer)
                    .grants().stream().mapToLong(Answer.Balance::left).sum()));
  }

  private void checkBills(long left) {
    long used = bills.stream().mapToLong(LimitUsage::used).sum();
    long overage = bills.stream().mapToLong(LimitUsage::overage).sum();
    long spentOfTopUps = topUps.stream().mapToLong(topUp -> topUp.spent).sum();
    require(
        used + overage == sum(work.stream()) && used + left == credit + spentOfTopUps,
        "%d were done and %d are left, but it reads %s".formatted(sum(work.stream()), left, bills));
    require(
        overage == 0 || left <= sum(released.stream().filter(this::mayHaveOutlastedABill)),
        "%d are left beside the overage of %s".formatted(left, bills));
  }

  /**
   * A hold's credit repays the overage of its own bill and of the current one. So it can miss only
   * a bill that began after the hold and ended before its release.
   */
  private boolean mayHaveOutlastedABill(Flow hold) {
    long periodEnds =
        Math.floorDiv(hold.end / MILLI + CLOCK_ERROR_MS - anchorMs, MINUTE_MS)
            - Math.floorDiv(hold.start / MILLI - CLOCK_ERROR_MS - anchorMs, MINUTE_MS);
    return periodEnds + turns.stream().filter(hold::overlaps).count() > 1;
  }

  private void end(String key, long start, long held) {
    if (random.chance(0.2)) {
      callers.askUndated(
          Request.Decide.release(name, key),
          _ -> {
            released.add(new Flow(start, world.stamp(), held));
            openHolds--;
          });
      return;
    }
    long total = held + random.scaleBetween(1, 1_000);
    bill(start, held);
    bill(world.stamp(), total - held);
    Runnable commit =
        () ->
            callers.askUndated(
                Request.Decide.commit(name, key, tokens(total)),
                answer -> {
                  require(answer instanceof Answer.Committed, key + " got " + answer);
                  openHolds--;
                });
    if (random.chance(0.3)) {
      callers.askUndated(
          Request.Decide.report(name, key, tokens(held), TTL_MS).growingTo(tokens(total)),
          answer -> {
            if (answer instanceof Answer.Reported it && Boolean.FALSE.equals(it.grown())) {
              notGrown.add(new Flow(start, world.stamp(), total));
            }
            commit.run();
          });
    } else {
      commit.run();
    }
  }

  private void put(Runnable done) {
    LimitSpec spec = new LimitSpec(METER, PeriodKind.MINUTE, "UTC", anchorMs).withSoft(soft);
    callers.ask(
        new Request.PutLimit(name, METER, spec, 0, null, random.random().nextLong()).replacing(),
        _ -> done.run());
  }

  private void admit(Request.Decide request, LongConsumer allowed) {
    long start = world.stamp();
    callers.askUndated(
        request,
        answer -> {
          if (answer instanceof Answer.Denied) {
            denied.add(new Flow(start, world.stamp(), request.amounts().get(METER)));
          } else {
            require(answer instanceof Answer.Allowed, request + " got " + answer);
            allowed.accept(start);
          }
        });
  }

  private void bill(long start, long amount) {
    work.add(new Flow(start, Long.MAX_VALUE, amount));
  }

  private static Amounts tokens(long amount) {
    return Amounts.of(METER, amount);
  }

  private static long sum(Stream<Flow> flows) {
    return flows.mapToLong(Flow::amount).sum();
  }

  private void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("credit", "%s, with %d of credit: %s".formatted(name, credit, problem));
    }
  }
}
