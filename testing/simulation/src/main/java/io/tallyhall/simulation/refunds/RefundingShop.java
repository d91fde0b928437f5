package io.tallyhall.simulation.refunds;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.simulation.load.FeedReader;
import io.tallyhall.simulation.load.Inquiry;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A workspace whose keys are refunded while its budget runs out. It has a tight lifetime limit, and
 * wide ones for each minute and each subject. Another is put and deleted among the charges.
 */
public final class RefundingShop {
  public static final String NAME = "refunding";
  private static final long WIDE = 1_000_000;
  private static final LimitSpec LIFETIME = LimitSpec.of(Sale.METER, PeriodKind.LIFETIME);
  private static final List<Party> PARTIES =
      List.of(
          Party.of("ann", null), Party.of("bob", null), Party.of("cy", null), Party.of("di", null));

  private final World world;
  private final SeededRandom random;
  private final Inquiry callers;
  private final long size;
  private final boolean hasSubjects;
  private final List<Sale> sales = new ArrayList<>();
  private int unstarted;
  private long preparedAt;
  private long briefLimitPutAt = Sale.NEVER;
  private long briefLimitDeletedAt = Sale.NEVER;

  public RefundingShop(World world, SimulatedCluster cluster) {
    this.world = world;
    random = world.newRandom();
    callers = new Inquiry(world, cluster);
    size = random.scaleBetween(50, 3_000);
    hasSubjects = random.chance(0.4);
  }

  public void prepare(Consumer<String> await) {
    put("tight", LIFETIME, size, () -> {});
    put(
        "minute",
        new LimitSpec(
            Sale.METER,
            PeriodKind.MINUTE,
            "UTC",
            (world.epochMillis() / 1_000 + random.between(1, 6)) * 1_000),
        WIDE,
        () -> {});
    if (hasSubjects) {
      put("each", LIFETIME.withPer(Per.SUBJECT), WIDE, () -> {});
    }
    expect(
        WorkspaceChange.put(NAME, WorkspaceEdit.NONE.itemising(true), random.random().nextLong()),
        Status.OK,
        () -> {});
    await.accept("putting the limits for refunds");
    // Until every range's time is past them, they have not certainly stood.
    world.runFor(2 * World.SECOND);
    preparedAt = world.stamp();
  }

  public void start(long durationNanos) {
    spread(
        random.between(20, 80),
        durationNanos,
        () -> sell(random.scaleBetween(1, 100), random.chance(0.6)));
    spread(random.between(2, 10), durationNanos, this::read);
    spread(
        1,
        durationNanos / 2,
        () -> {
          spread(8, 100 * World.MILLI, () -> sell(random.scaleBetween(1, 100), true));
          put(
              "brief",
              LIFETIME,
              WIDE,
              () -> {
                briefLimitPutAt = world.stamp();
                spread(
                    random.between(0, 1),
                    durationNanos,
                    () -> {
                      briefLimitDeletedAt = world.stamp();
                      expect(
                          new Request.DeleteLimit(NAME, "brief", null, random.random().nextLong()),
                          Status.OK,
                          () -> {});
                    });
              });
        });
  }

  /** Once the faults are over. */
  public void audit(Consumer<String> await) {
    await.accept("ending the refunds");
    read();
    sales.stream()
        .filter(Sale::isRefunded)
        .mapToLong(sale -> sale.refundedAtMs / 1_000 * 1_000)
        .distinct()
        .forEach(this::readMinute);
    for (Party party : hasSubjects ? PARTIES : List.<Party>of()) {
      long refunded = refunded(sale -> sale.first.party().equals(party));
      readRow(
          callers,
          new ReadSubject(NAME, party, null),
          "each",
          row ->
              require(
                  row.refunded() == refunded && row.limit() == WIDE + refunded,
                  party + " was refunded " + refunded + ", and reads " + row));
    }
    FeedReader feed = callers.readFeed(NAME);
    await.accept("reading the refunds");
    List<String> rows =
        feed.rows().stream()
            .filter(row -> row.type() == FeedRow.Type.REFUNDED)
            .map(row -> lineOf(row.key(), row.amounts().get(Sale.METER), row.decidedAtMs()))
            .sorted()
            .toList();
    List<String> made =
        sales.stream()
            .filter(Sale::isRefunded)
            .map(sale -> lineOf(sale.first.key(), sale.toRefund, sale.refundedAtMs))
            .sorted()
            .toList();
    require(rows.equals(made), "the feed has " + rows + " for " + made);
  }

  private static String lineOf(String key, long amount, long timeMs) {
    return key + " " + amount + " at " + timeMs;
  }

  /** Whether a backup that began then has the limits. */
  public boolean wasPreparedBy(long stamp) {
    return preparedAt < stamp;
  }

  /** What its callers had logged by then. */
  public List<WorkLine> linesBy(long stamp) {
    return sales.stream()
        .filter(sale -> sale.isBilled && sale.answeredAt < stamp)
        .flatMap(sale -> sale.lines().limit(sale.refundHeardAt < stamp ? 2 : 1))
        .toList();
  }

  /**
   * Sends every refund again. Each must count once, and those heard before {@code keptBefore} must
   * have been kept.
   */
  public void checkRestored(Inquiry restored, long keptBefore, boolean isExact) {
    Request read = new Request.ReadUsage(NAME, null);
    readRow(
        restored,
        read,
        "tight",
        before -> {
          long kept = refunded(sale -> sale.refundHeardAt < keptBefore);
          require(
              before.refunded() <= refunded(_ -> true)
                  && (!isExact
                      || (before.refunded() >= kept
                          && before.limit() == Math.max(before.used(), size + before.refunded()))),
              "%d were refunded of %d, and it is restored as %s".formatted(kept, size, before));
          world.reached("restore had refunds");
          for (Sale sale : sales) {
            if (sale.isRefunded()) {
              restored.askUndated(
                  sale.refund(),
                  answer -> {
                    require(
                        answer.status() != Status.MISMATCH
                            && !(sale.refundHeardAt < keptBefore
                                && answer instanceof Answer.Refunded again
                                && again.decidedAtMs() != sale.refundedAtMs),
                        sale.refund() + " got " + answer + " after the restore");
                    readRow(
                        restored,
                        read,
                        "tight",
                        after ->
                            require(
                                after.refunded() <= refunded(_ -> true),
                                "a refund counted again: " + after));
                  });
            }
          }
        });
  }

  public boolean isIdle() {
    return unstarted == 0 && callers.isIdle();
  }

  public String describe() {
    return callers.describe();
  }

  private void sell(long work, boolean refunds) {
    String key = "k" + sales.size();
    Amounts amounts = Amounts.of(Sale.METER, work);
    Request.Decide first =
        switch (random.pickInt(0, 0, 0, 1, 2)) {
          case 0 -> Request.Decide.charge(NAME, key, amounts);
          case 1 -> Request.Decide.record(NAME, key, amounts);
          default -> Request.Decide.reserve(NAME, key, amounts, Rules.MAX_TTL_MS);
        };
    long part = random.chance(0.5) ? work : random.between(1, work);
    Sale sale =
        new Sale(
            first.by(hasSubjects ? random.pick(PARTIES) : Party.NONE),
            refunds ? part : 0,
            world.stamp());
    sales.add(sale);
    callers.askUndated(
        sale.first,
        answer -> {
          if (answer instanceof Answer.Allowed held && held.hold() != null) {
            expect(
                Request.Decide.commit(NAME, key, amounts),
                Status.COMMITTED,
                () -> billed(sale, held.decidedAtMs()));
          } else if (answer instanceof Answer.Allowed allowed) {
            billed(sale, allowed.decidedAtMs());
          } else if (answer instanceof Answer.Committed recorded) {
            billed(sale, requireNonNull(recorded.decidedAtMs()));
          } else {
            denied(sale, answer);
          }
        });
  }

  private void denied(Sale sale, Answer answer) {
    long mostTaken = work(other -> other.isBilled || other.answeredAt == Sale.NEVER);
    long leastLimit = size + refunded(other -> other.refundHeardAt < sale.sentAt);
    require(
        answer.status() == Status.DENIED && mostTaken > leastLimit,
        "%s got %s, with at most %d of %d taken"
            .formatted(sale.first, answer, mostTaken, leastLimit));
    sale.answeredAt = world.stamp();
    expect(sale.refund(Amounts.NONE), Status.CONFLICT, () -> {});
  }

  private void billed(Sale sale, long decidedAtMs) {
    sale.isBilled = true;
    sale.billedAtMs = decidedAtMs;
    sale.answeredAt = world.stamp();
    long leastTaken = sale.work + work(other -> other.isBilled && other.answeredAt < sale.sentAt);
    require(
        sale.first.op() == Op.RECORD || leastTaken <= size + refunded(_ -> true),
        sale.first + " cannot have fitted");
    if (sale.toRefund > 0) {
      spread(
          random.between(1, 3),
          random.scaleBetween(World.MILLI, 2 * World.SECOND),
          () -> refund(sale));
    }
  }

  private void refund(Sale sale) {
    sale.refundSentAt = Math.min(sale.refundSentAt, world.stamp());
    callers.askUndated(
        sale.refund(),
        answer -> {
          if (!(answer instanceof Answer.Refunded made)
              || made.amounts().get(Sale.METER) != sale.toRefund
              || (sale.isRefunded() && made.decidedAtMs() != sale.refundedAtMs)
              || (sale.heardAFirstRefund && !made.replayed())) {
            throw new Violation("refunds", sale.refund() + " got " + answer);
          }
          sale.heardAFirstRefund |= !made.replayed();
          sale.refundedAtMs = made.decidedAtMs();
          sale.refundHeardAt = Math.min(sale.refundHeardAt, world.stamp());
          sell(random.between(1, sale.toRefund), false);
          if (random.chance(0.2)) {
            read();
            expect(
                sale.refund(Amounts.of(Sale.METER, sale.toRefund + 1)), Status.MISMATCH, () -> {});
            expect(
                sale.first,
                sale.first.op() == Op.RECORD ? Status.COMMITTED : Status.ALLOWED,
                () -> {});
          }
        });
  }

  private void read() {
    long least = refunded(Sale::isRefunded);
    // A range's time may be a second off.
    long leastOfBrief =
        refunded(
            sale ->
                sale.isRefunded()
                    && sale.sentAt - 2 * World.SECOND > briefLimitPutAt
                    && sale.answeredAt + 2 * World.SECOND < briefLimitDeletedAt
                    && briefLimitDeletedAt != Sale.NEVER);
    callers.ask(
        new Request.ReadUsage(NAME, null, true),
        answer -> {
          long most = refunded(_ -> true);
          for (LimitUsage row : ((Answer.Usage) answer).limits()) {
            boolean agrees =
                switch (row.name()) {
                  case "tight" ->
                      LongStream.of(row.refunded(), row.limit() - size)
                          .allMatch(it -> least <= it && it <= most);
                  case "brief" -> leastOfBrief <= row.refunded() && row.refunded() <= row.used();
                  default -> row.refunded() <= most;
                };
            require(agrees, "%d to %d were refunded, but it reads %s".formatted(least, most, row));
          }
        });
  }

  private void readMinute(long atMs) {
    readRow(
        callers,
        new Request.ReadUsage(NAME, atMs),
        "minute",
        row -> {
          Period minute = new Period(row.periodStartMs(), row.periodEndMs());
          long refunded = refunded(sale -> minute.contains(sale.refundedAtMs));
          long room =
              refunded(
                  sale -> minute.contains(sale.refundedAtMs) && minute.contains(sale.billedAtMs));
          require(
              row.refunded() == refunded && row.limit() == WIDE + room,
              "%d were refunded, %d of its own, but it reads %s".formatted(refunded, room, row));
        });
  }

  private static void readRow(
      Inquiry reader, Request read, String limit, Consumer<LimitUsage> check) {
    reader.ask(
        read,
        answer ->
            check.accept(
                ((Answer.Usage) answer)
                    .limits().stream()
                        .filter(row -> row.name().equals(limit))
                        .findAny()
                        .orElseThrow()));
  }

  private long work(Predicate<Sale> counted) {
    return sales.stream().filter(counted).mapToLong(sale -> sale.work).sum();
  }

  /** Of the refunds that have been sent. */
  private long refunded(Predicate<Sale> counted) {
    return sales.stream()
        .filter(sale -> sale.refundSentAt != Sale.NEVER)
        .filter(counted)
        .mapToLong(sale -> sale.toRefund)
        .sum();
  }

  private void put(String name, LimitSpec spec, long limitSize, Runnable done) {
    expect(
        new Request.PutLimit(NAME, name, spec, limitSize, null, random.random().nextLong()),
        Status.OK,
        done);
  }

  private void expect(Request request, Status status, Runnable done) {
    callers.askUndated(
        request,
        answer -> {
          require(answer.status() == status, request + " got " + answer);
          done.run();
        });
  }

  private void spread(long times, long withinNanos, Runnable call) {
    for (long left = times; left > 0; left--) {
      unstarted++;
      world.after(
          random.between(0, withinNanos),
          () -> {
            unstarted--;
            call.run();
          });
    }
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("refunds", problem);
    }
  }
}
