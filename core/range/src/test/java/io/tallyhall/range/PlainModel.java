package io.tallyhall.range;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;

/** The contract for one workspace within one period, written the obvious way: no ranges, no log. */
final class PlainModel {
  private static final class Counter {
    final LimitSpec spec;
    final String meter;
    long size;
    long granted;
    long used;
    long held;
    long overage;

    Counter(LimitSpec spec) {
      this.spec = spec;
      this.meter = spec.meter();
    }

    long limit() {
      return Math.max(size + granted, used + held);
    }

    long remaining() {
      return Math.max(0, limit() - used - held - overage);
    }

    void repay() {
      long paid = Math.min(overage, limit() - used - held);
      used += paid;
      overage -= paid;
    }
  }

  private static final class Key {
    Op op;
    Amounts amounts;
    String owner;
    Status decision = Status.VOIDED;
    List<Counter> counters;
    HoldState hold;
    long expiresAtMs;

    /** Also after it had expired. */
    boolean released;

    /** What it holds, which may have grown. */
    Amounts size;

    /** The highest totals; null until it has a report. */
    Amounts totals;

    Amounts billed = Amounts.NONE;
    Amounts charged = Amounts.NONE;

    String commitAnswer() {
      return "COMMITTED " + charged + " of " + billed;
    }
  }

  private final Map<String, Counter> live = new TreeMap<>();
  private final Map<List<Object>, Counter> ever = new HashMap<>();
  private final Map<String, Long> grants = new HashMap<>();
  private final Map<List<String>, Request> changes = new HashMap<>();
  private final Map<Request, String> changeAnswers = new HashMap<>();
  private final Map<String, Key> keys = new HashMap<>();

  /** The answer, in the words of {@link #describe}. */
  String answer(Request request, long nowMs) {
    keys.values().stream()
        .filter(key -> key.hold == HoldState.OPEN && key.expiresAtMs <= nowMs)
        .sorted(Comparator.comparingLong(key -> key.expiresAtMs))
        .forEach(PlainModel::expire);
    ever.values().forEach(Counter::repay);
    return switch (request) {
      case Request.Decide decide -> decide(decide, nowMs);
      case Request.LimitChange change when change.key().isEmpty() -> change(change);
      case Request.LimitChange change ->
          changes.computeIfAbsent(List.of(change.name(), change.key()), _ -> change).equals(change)
              ? changeAnswers.computeIfAbsent(change, _ -> change(change))
              : "MISMATCH";
      case Request.Grant grant -> grant(grant);
      default ->
          live.values().stream()
              .map(c -> List.of(c.limit(), c.used, c.held, c.size, c.overage, c.remaining()))
              .toList()
              .toString();
    };
  }

  boolean cutsBelowUsage(Request request) {
    return request instanceof Request.PutLimit put
        && ever.get(List.of(put.name(), put.spec())) instanceof Counter counter
        && put.size() < counter.size
        && (counter.held > 0 || put.size() < counter.used);
  }

  static String describe(Answer answer) {
    return switch (answer) {
      case Answer.Committed committed ->
          "COMMITTED " + committed.amounts() + " of " + committed.billed();
      case Answer.Reported reported ->
          "REPORTED " + reported.amounts() + reported.hold().state() + reported.grown();
      case Answer.Found found ->
          "FOUND "
              + found.decision()
              + " "
              + (found.hold() == null ? null : found.hold().state())
              + found.billed();
      case Answer.Usage usage ->
          usage.limits().stream()
              .map(
                  u ->
                      List.of(
                          u.limit(), u.used(), u.held(), u.nextLimit(), u.overage(), u.remaining()))
              .toList()
              .toString();
      default -> answer.status().name();
    };
  }

  private String change(Request.LimitChange change) {
    if (change instanceof Request.PutLimit put) {
      return put(put);
    }
    return live.remove(change.name()) == null ? "NOT_FOUND" : "OK";
  }

  private String put(Request.PutLimit put) {
    Counter before = live.get(put.name());
    if (before != null && !before.spec.equals(put.spec()) && !put.replace()) {
      return "CONFLICT";
    }
    Counter counter =
        ever.computeIfAbsent(List.of(put.name(), put.spec()), _ -> new Counter(put.spec()));
    live.put(put.name(), counter);
    counter.size = put.size();
    return "OK";
  }

  private String grant(Request.Grant grant) {
    Long earlier = grants.get(grant.name() + grant.key());
    Counter counter = live.get(grant.name());
    if (earlier != null) {
      return earlier == grant.amount() ? "GRANTED" : "MISMATCH";
    } else if (counter == null) {
      return "NOT_FOUND";
    }
    grants.put(grant.name() + grant.key(), grant.amount());
    counter.granted += grant.amount();

    return "GRANTED";
  }

  private String decide(Request.Decide request, long nowMs) {
    Key key = keys.get(request.key());
    if (key == null) {
      return decideNew(request, nowMs);
    } else if (request.op() == Op.LOOKUP) {
      return "FOUND " + key.decision + " " + key.hold + key.billed;
    } else if (List.of(Op.CHARGE, Op.RESERVE, Op.RECORD).contains(request.op())) {
      return replay(key, request);
    } else if (key.op == Op.CHARGE || key.op == Op.RECORD) {
      return "MISMATCH";
    } else if (request.op() == Op.RELEASE) {
      if (key.hold == HoldState.OPEN) {
        end(key, HoldState.RELEASED);
      }
      key.released = key.hold != HoldState.COMMITTED && key.billed.isZero();
      return key.released ? "RELEASED" : "CONFLICT";
    } else if (request.op() == Op.REPORT || (request.op() == Op.COMMIT && key.totals != null)) {
      return key.hold == null || key.released ? "CONFLICT" : report(key, request, nowMs);
    } else if (key.hold == HoldState.EXPIRED) {
      return "EXPIRED";
    } else if (request.op() == Op.EXTEND && key.hold == HoldState.OPEN) {
      key.expiresAtMs = Math.max(key.expiresAtMs, nowMs + request.ttlMs());
      return "EXTENDED";
    } else if (request.op() == Op.EXTEND || key.hold == null || key.hold == HoldState.RELEASED) {
      return "CONFLICT";
    }
    return commit(key, request.amounts().isEmpty() ? key.amounts : request.amounts());
  }

  private static String replay(Key key, Request.Decide request) {
    if (key.op != null && (key.op != request.op() || !key.amounts.equals(request.amounts()))) {
      return "MISMATCH";
    } else if (key.hold == HoldState.OPEN && !key.owner.equals(request.owner())) {
      return "CONFLICT";
    }
    return key.op == Op.RECORD ? key.commitAnswer() : key.decision.name();
  }

  private String decideNew(Request.Decide request, long nowMs) {
    Amounts amounts = request.amounts();
    if (request.finishOnly() || request.op() == Op.RELEASE) {
      keys.put(request.key(), new Key());
      return request.finishOnly() ? "VOIDED" : "RELEASED";
    } else if (!List.of(Op.CHARGE, Op.RESERVE, Op.CHECK, Op.RECORD).contains(request.op())) {
      return "NOT_FOUND";
    }
    Key key = new Key();
    key.counters = countersOn(amounts);
    if (key.counters == null) {
      return "NO_LIMIT";
    }
    key.op = request.op();
    key.amounts = amounts;
    key.size = amounts;
    key.owner = request.owner();
    if (key.op == Op.RECORD) {
      keys.put(request.key(), key);
      key.decision = Status.ALLOWED;
      bill(key, key.counters, amounts, Amounts.NONE);
      return key.commitAnswer();
    }
    key.decision =
        key.counters.stream().allMatch(c -> amounts.get(c.meter) <= c.remaining())
            ? Status.ALLOWED
            : Status.DENIED;
    if (key.op != Op.CHECK) {
      keys.put(request.key(), key);
    }
    if (key.decision == Status.ALLOWED && key.op == Op.CHARGE) {
      key.counters.forEach(c -> c.used += amounts.get(c.meter));
      key.billed = amounts;
    } else if (key.decision == Status.ALLOWED && key.op == Op.RESERVE) {
      key.counters.forEach(c -> c.held += amounts.get(c.meter));
      key.hold = HoldState.OPEN;
      key.expiresAtMs = nowMs + request.ttlMs();
    }
    return key.decision.name();
  }

  /** Null if a meter has no limit. */
  private List<Counter> countersOn(Amounts amounts) {
    List<Counter> counters =
        live.values().stream().filter(c -> amounts.toMap().containsKey(c.meter)).toList();
    return counters.stream().map(c -> c.meter).distinct().count() < amounts.size()
        ? null
        : counters;
  }

  private String commit(Key key, Amounts asked) {
    if (key.hold == HoldState.OPEN && namesItsMeters(key, asked)) {
      settle(key, asked);
    }
    return asked.equals(key.billed) ? key.commitAnswer() : "MISMATCH";
  }

  private String report(Key key, Request.Decide request, long nowMs) {
    Amounts asked = request.amounts().isEmpty() ? key.size : request.amounts();
    if (!namesItsMeters(key, asked)) {
      return "MISMATCH";
    }
    Amounts totals = merged(asked, key.totals == null ? key.billed : key.totals, Math::max);
    boolean ends = request.op() == Op.COMMIT || request.isFinal();
    Boolean grown = request.growTo().isEmpty() ? null : false;
    if (key.hold != HoldState.OPEN) {
      Map<String, Long> excess = merged(totals, key.billed, (a, b) -> a - b).toMap();
      excess.values().removeIf(amount -> amount == 0);
      List<Counter> counters = countersOn(Amounts.of(excess));
      if (counters == null) {
        return "NO_LIMIT";
      }
      bill(key, counters, merged(totals, key.billed, (a, b) -> a - b), Amounts.NONE);
    } else if (ends) {
      settle(key, totals);
    } else {
      key.expiresAtMs = Math.max(key.expiresAtMs, nowMs + request.ttlMs());
      grown = grown == null ? null : grow(key, merged(key.size, request.growTo(), Math::max));
    }
    key.totals = totals;
    return ends ? key.commitAnswer() : "REPORTED " + totals + key.hold + grown;
  }

  private boolean grow(Key key, Amounts size) {
    Amounts more = merged(size, key.size, (a, b) -> a - b);
    List<Counter> now = countersOn(key.size);
    if (!size.equals(key.size) && (now == null || !key.counters.containsAll(now))) {
      return false;
    }
    if (key.counters.stream().anyMatch(c -> more.get(c.meter) > c.remaining())) {
      return false;
    }
    key.counters.forEach(c -> c.held += more.get(c.meter));
    key.size = size;
    return true;
  }

  private static void expire(Key key) {
    if (key.totals == null) {
      end(key, HoldState.EXPIRED);
    } else {
      settle(key, key.totals);
    }
    key.counters.forEach(Counter::repay);
  }

  private static void settle(Key key, Amounts work) {
    end(key, HoldState.COMMITTED);
    bill(key, key.counters, work, key.size);
  }

  private static void bill(Key key, List<Counter> counters, Amounts work, Amounts held) {
    Map<String, Long> charged = work.toMap();
    for (Counter counter : counters) {
      // What its own hold covered does not wait behind a debt.
      long covered = held.get(counter.meter);
      long taken = Math.min(work.get(counter.meter), Math.max(covered, counter.remaining()));
      counter.used += taken;
      counter.overage += work.get(counter.meter) - taken;
      charged.merge(counter.meter, taken, Math::min);
    }
    key.billed = merged(work, key.billed, Long::sum);
    key.charged = merged(Amounts.of(charged), key.charged, Long::sum);
  }

  private static void end(Key key, HoldState state) {
    key.counters.forEach(c -> c.held -= key.size.get(c.meter));
    key.hold = state;
  }

  private static boolean namesItsMeters(Key key, Amounts asked) {
    return asked.toMap().keySet().equals(key.amounts.toMap().keySet());
  }

  /** On the meters of the first. */
  private static Amounts merged(Amounts first, Amounts second, LongBinaryOperator rule) {
    return Amounts.of(
        first.size(),
        first::meter,
        i -> rule.applyAsLong(first.value(i), second.get(first.meter(i))));
  }
}
