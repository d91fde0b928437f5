package io.tallyhall.cli.backup;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One workspace's random calls, and the logs that docs/backup.md asks its callers to keep. */
final class RandomCaller extends RandomWorkspace {
  static final long LONGEST_HOLD_MS = 200_000;

  /**
   * What the logs have beyond what they must.
   *
   * @param calm whether no answer is lost, and no change races a call or the end of a period
   */
  record Style(boolean versions, boolean ops, boolean releases, boolean calm) {}

  /**
   * @param line null if the call is in no log
   */
  record Call(Request request, Answer answer, @Nullable ObjectNode line) {}

  private record Hold(Decide reserve, Answer.Allowed answer) {}

  private record Logged(Hold hold, Decide commit) {}

  private record Unanswered(Request.OnWorkspace change, long sentAtMs) {}

  private static final List<PeriodKind> PERIODS =
      List.of(PeriodKind.MINUTE, PeriodKind.MINUTE, PeriodKind.HOUR, PeriodKind.LIFETIME);

  final Style style;
  final List<Call> work = new ArrayList<>();
  final List<ObjectNode> unansweredWork = new ArrayList<>();
  final List<Call> changes = new ArrayList<>();

  private final long clockErrorMs;
  private final boolean overlapsHolds;
  private final boolean hasScopes;

  /** Whether some of its limits are soft. */
  boolean softLimits;

  private final List<Hold> holds = new ArrayList<>();
  private final List<Unanswered> unanswered = new ArrayList<>();

  /** Commits that were logged before they reached the cluster, as a scope that is cut off does. */
  private final List<Logged> delayed = new ArrayList<>();

  private long lastCallMs;

  private long lastChangeMs;
  private boolean isChangeDue;

  /**
   * @param clockErrorMs how far each logged time of a change may be off
   * @param hasScopes whether a commit may be logged before it has an answer
   */
  RandomCaller(
      String workspace,
      MemoryAccess cluster,
      SplittableRandom random,
      long clockErrorMs,
      boolean hasScopes) {
    super(workspace, cluster, random);
    this.hasScopes = hasScopes;

    this.clockErrorMs = clockErrorMs;
    boolean mayLackHolds = random.nextInt(3) > 0;
    style =
        new Style(
            random.nextInt(4) > 0,
            random.nextInt(4) > 0,
            !mayLackHolds || random.nextBoolean(),
            random.nextInt(3) > 0);
    overlapsHolds = random.nextInt(3) > 0;
  }

  Stream<ObjectNode> workLines() {
    return Stream.concat(linesOf(work), unansweredWork.stream());
  }

  Stream<ObjectNode> changeLines() {
    return linesOf(changes);
  }

  private static Stream<ObjectNode> linesOf(List<Call> calls) {
    return calls.stream().flatMap(call -> Stream.ofNullable(call.line));
  }

  void moveTo(MemoryAccess restored) {
    cluster = restored;
  }

  void step() {
    List<Answer.Limit> limits = limits();
    int draw = isChangeDue ? random.nextInt(28) : random.nextInt(100);
    boolean changes = limits.isEmpty() || draw < 28;
    long marginMs = 2 * clockErrorMs + 300;
    boolean nearAnEnd = Math.floorMod(nowMs() + marginMs, 60_000) < 2 * marginMs;
    boolean races = nowMs() - marginMs < (changes ? lastCallMs : lastChangeMs);
    isChangeDue = style.calm && changes && (races || nearAnEnd);
    if (isChangeDue || (style.calm && races)) {
      return;
    }
    if (limits.isEmpty() || draw < 18) {
      change(put(limits));
    } else if (draw < 22) {
      change(new Request.DeleteLimit(workspace, pick(limits).name(), null, 0).withKey(newKey()));
    } else if (draw < 28) {
      change(new Request.Grant(workspace, pick(limits).name(), grantKey(), pick(10L, 200L)));
    } else if (draw < 55) {
      spend(random.nextInt(3) == 0 ? Op.RECORD : Op.CHARGE, newKey(), amounts(limits));
    } else if (draw < 75) {
      reserve(amounts(limits));
    } else if (!unanswered.isEmpty()) {
      resend(unanswered.removeFirst());
    } else if (!delayed.isEmpty() && random.nextBoolean()) {
      deliver(delayed.removeFirst());
    } else if (!holds.isEmpty()) {
      settle(holds.remove(random.nextInt(holds.size())));
    }
  }

  /** A whole scope at one instant, whose hold ends before its commit comes. */
  void lapse() {
    List<Answer.Limit> limits = logsUnanswered() ? limits() : List.of();
    if (limits.isEmpty()) {
      return;
    }
    Decide reserve = Decide.reserve(workspace, newKey(), amounts(limits), LONGEST_HOLD_MS);
    if (ask(reserve) instanceof Answer.Allowed allowed) {
      ask(Decide.release(workspace, reserve.key()));
      Decide commit = Decide.commit(workspace, reserve.key(), reserve.amounts());
      deliver(new Logged(new Hold(reserve, allowed), commit));
    }
  }

  private boolean logsUnanswered() {
    return hasScopes && !style.calm && style.ops;
  }

  /** Before the cluster is lost. Some holds stay open. */
  void finish() {
    unanswered.forEach(this::resend);
    unanswered.clear();
    for (Hold hold : holds) {
      if (random.nextBoolean()) {
        settle(hold);
      } else {
        logRelease(hold);
      }
    }
    holds.clear();
    delayed.forEach(this::deliver);
    delayed.clear();
  }

  private List<Answer.Limit> limits() {
    return cluster.ask(new Request.ListLimits(workspace)) instanceof Answer.Limits all
        ? all.limits()
        : List.of();
  }

  private Request.PutLimit put(List<Answer.Limit> limits) {
    String name = pick("a", "a", "b");
    Answer.Limit live = limits.stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    boolean resizes = live != null && random.nextInt(4) > 0;
    LimitSpec spec =
        live != null && resizes
            ? live.spec()
            : LimitSpec.of(pick("t", "t", "u"), pick(PERIODS))
                .withSoft(softLimits && random.nextInt(3) > 0);
    Long ifVersion = live != null && random.nextInt(5) == 0 ? live.version() : null;
    long size = pick(0L, 100L, 300L, 1_000L, 3_000L);
    return new Request.PutLimit(workspace, name, spec, size, ifVersion, 0, !resizes, "")
        .withKey(newKey());
  }

  private Amounts amounts(List<Answer.Limit> limits) {
    Map<String, Long> amounts = new TreeMap<>();
    for (int i = random.nextInt(2); i < 2; i++) {
      amounts.put(pick(limits).spec().meter(), pick(0L, 5L, 20L, 50L, 120L, 400L));
    }
    return Amounts.of(amounts);
  }

  private void change(Request.OnWorkspace change) {
    long sentAtMs = nowMs();
    Answer answer = ask(change);

    if (!style.calm && random.nextInt(5) == 0) {
      note("that answer is lost");
      unanswered.add(new Unanswered(change, sentAtMs));
    } else {
      logChange(change, answer, sentAtMs);
    }
  }

  private void resend(Unanswered lost) {
    logChange(lost.change, ask(lost.change), lost.sentAtMs);
  }

  private void logChange(Request.OnWorkspace change, Answer answer, long sentAtMs) {
    if (answer.status() != Status.OK && answer.status() != Status.GRANTED) {
      return;
    }
    long errorMs = random.nextLong(-clockErrorMs, clockErrorMs + 1);
    ObjectNode line = line().put("sent_at", sentAtMs + errorMs);
    if (change instanceof Request.Grant grant) {
      line.put("op", "grant").put("name", grant.name()).put("key", grant.key());
      line.put("amount", grant.amount());
      if (style.versions) {
        line.put("period_start", ((Answer.Granted) answer).periodStartMs());
      }
    } else if (answer instanceof Answer.Limit limit) {
      line.put("name", limit.name()).put("key", ((Request.LimitChange) change).key());
      line.put("op", "delete").put("version", style.versions ? limit.version() : null);
      if (change instanceof Request.PutLimit put) {
        addPut(put, line);
      }
    }
    note("logs " + line.put("time", nowMs() + errorMs));
    changes.add(new Call(change, answer, line));
  }

  private void addPut(Request.PutLimit put, ObjectNode line) {
    line.put("op", "put").put("limit", put.size()).put("meter", put.spec().meter());
    line.put("soft", put.spec().soft());
    line.put("period", put.spec().period().name().toLowerCase(Locale.ROOT));
    line.put("replace", put.replace()).put("if_version", put.ifVersion());
  }

  private void spend(Op op, String key, Amounts amounts) {
    Decide call =
        op == Op.CHARGE
            ? Decide.charge(workspace, key, amounts)
            : Decide.record(workspace, key, amounts);
    Answer answer = ask(call);
    Long decidedAtMs =
        switch (answer) {
          case Answer.Allowed allowed -> allowed.decidedAtMs();
          case Answer.Committed committed -> committed.decidedAtMs();
          default -> null;
        };
    if (decidedAtMs != null) {
      logWork(call, answer, decidedAtMs);
    } else if (answer.status() == Status.DENIED) {
      work.add(new Call(call.firstSentAt(nowMs()), answer, null));
    }
  }

  private void reserve(Amounts amounts) {
    Decide reserve =
        Decide.reserve(
            workspace, newKey(), amounts, pick(20_000L, LONGEST_HOLD_MS, LONGEST_HOLD_MS));
    if (ask(reserve) instanceof Answer.Allowed allowed) {
      holds.add(new Hold(reserve, allowed));

      if (!overlapsHolds) {
        settle(holds.removeLast());
      }
    }
  }

  private void settle(Hold hold) {
    String key = hold.reserve.key();
    if (random.nextInt(5) == 0) {
      ask(Decide.release(workspace, key));
      logRelease(hold);
      return;
    }
    Map<String, Long> done = hold.reserve.amounts().toMap();
    done.replaceAll((_, held) -> pick(held, held / 2, held * 3 + 7));
    Decide commit = Decide.commit(workspace, key, Amounts.of(done));
    if (logsUnanswered() && random.nextInt(3) == 0) {
      delayed.add(new Logged(hold, commit));
    } else {
      commit(hold, commit);
    }
  }

  private void commit(Hold hold, Decide commit) {
    Answer answer = ask(commit);
    if (answer.status() == Status.COMMITTED) {
      logWork(commit, answer, hold.answer.decidedAtMs());
    } else {
      logRelease(hold);
      spend(Op.RECORD, RecordKey.of(commit.key()), commit.amounts());
    }
  }

  /** Some callers log the scope again once it is billed. A refused bill is no finished work. */
  private void deliver(Logged late) {
    int before = work.size();
    commit(late.hold, late.commit);
    if (work.size() == before || !(work.getLast().answer instanceof Answer.Committed)) {
      return;
    }
    if (random.nextInt(4) > 0) {
      work.subList(before, work.size()).clear();
    }
    ObjectNode line = workLine(late.commit, late.hold.answer.decidedAtMs());
    note("logged " + line.put("op", "commit").put("answered", false));
    unansweredWork.add(line);
  }

  private void logRelease(Hold hold) {
    if (style.releases) {
      ObjectNode line = workLine(hold.reserve, hold.answer.decidedAtMs()).put("op", "release");
      work.add(new Call(hold.reserve, hold.answer, line));
    }
  }

  private void logWork(Decide call, Answer answer, long decidedAtMs) {
    ObjectNode line = workLine(call, decidedAtMs);

    if (style.ops) {
      line.put("op", call.op().name().toLowerCase(Locale.ROOT));
      if (answer instanceof Answer.Committed committed) {
        committed.shortfall().toMap().forEach(line.putObject("shortfall")::put);
      }
    }
    work.add(new Call(call, answer, line));
  }

  private ObjectNode workLine(Decide call, long decidedAtMs) {
    ObjectNode line = line().put("key", call.key()).put("time", decidedAtMs);
    call.amounts().toMap().forEach(line.putObject("amounts")::put);
    return line;
  }

  private ObjectNode line() {
    return JsonNodeFactory.instance.objectNode().put("workspace", workspace);
  }

  private Answer ask(Request request) {
    Answer answer = cluster.ask(request);
    lastCallMs = nowMs();
    lastChangeMs = request instanceof Decide ? lastChangeMs : lastCallMs;
    note(
        (request instanceof Decide it ? it.op() + " " + it.key() + " " + it.amounts() : request)
            + " -> "
            + answer);
    return answer;
  }

  /** A few are used on both limits. */
  private String grantKey() {
    return random.nextInt(4) == 0 ? "shared" : newKey();
  }
}
