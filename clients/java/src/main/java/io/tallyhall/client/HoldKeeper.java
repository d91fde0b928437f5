package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs beside a scope's work: it reports the totals, keeps the hold open, and says when to bill. It
 * rests whenever nothing is owed, so that abandoned work can be collected.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scope waits only for its bills.
final class HoldKeeper {
  /** A kill may lose a second of work, of which some is slack for a new leader and the way. */
  private static final long LOOK_MS = 700;

  private static final long GROWTH_MS = 10_000;
  private static final long MIN_EXTENSION_GAP_MS = 250;

  /** A running report or an extension. */
  private record Asked(Amounts totals, long atMs, long atWallMs) {}

  final Decide reserve;
  final WorkTally tally;
  final ScopeLog log;
  final WorkBiller biller;
  final @Nullable Fallback fallback;
  final CompletableFuture<Decision> reserved = new CompletableFuture<>();
  final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private final HoldCalls calls;
  private final TallyhallClient client;
  private final HoldOpener opener;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  /** One at a time. The caller never sees these futures, and so cannot cancel them. */
  private CompletableFuture<Void> bills = opened;

  private @Nullable Future<?> nextLook;
  private @Nullable Asked awaited;
  private long heardAtMs = Long.MIN_VALUE;
  private Amounts reported;
  private Amounts logged = Amounts.NONE;
  private long extendAtMs = Long.MAX_VALUE;
  private long abandonedAtMs = Long.MIN_VALUE;
  private boolean isAbandoned;
  private boolean callerHasGone;
  private boolean resting;
  private volatile boolean pledgeHadNoAnswer;

  private final Room room;

  private volatile @Nullable RefusedException stop;

  HoldKeeper(
      TallyhallClient client, Decide reserve, ScopeTerms terms, @Nullable Fallback fallback) {
    this.fallback = fallback;
    room = new Room(reserve.amounts(), terms.step, terms::withMoney);
    this.client = client;
    calls = new HoldCalls(client, client.tracer == null ? null : client.tracer.here());
    this.reserve = reserve;
    tally = new WorkTally(reserve.amounts(), terms);
    opener = new HoldOpener(calls, reserve);
    log = new ScopeLog(reserve);
    biller = new WorkBiller(calls, reserve, tally, log, terms.withUsage, fallback);
    reported = tally.totals();
  }

  void open() {
    long sentMs = nowMs();
    calls
        .reserve(reserve, fallback)
        .thenCompose(decision -> opener.confirm(decision, sentMs, 0))
        .thenCompose(decision -> begin(decision, sentMs))
        .thenCompose(
            decision -> {
              reserved.complete(decision);
              return followUp(decision);
            })
        .thenAccept(decision -> biller.leaveHoldIf(!decision.holdIsOpen() && !isUnchecked()))
        .thenRun(() -> opened.complete(null));
  }

  boolean isUnchecked() {
    return fallback != null && fallback.unchecked;
  }

  boolean isSpooled() {
    return fallback != null && fallback.hasTakenOver;
  }

  /** Learns whether a reserve in doubt made a hold, so that it can be released. */
  private CompletableFuture<Decision> followUp(Decision decision) {
    boolean inDoubt = decision.status() == Status.UNKNOWN && !isUnchecked();
    if (!inDoubt || client.scopes.closing || !client.scopes.followUps.tryAcquire()) {
      return completedFuture(decision);
    }
    long untilMs = ClientThread.nowMs() + reserve.ttlMs();
    return WorkBiller.pursue(client, () -> calls.decide(reserve.asFinishOnly()), untilMs)
        .whenComplete((last, failure) -> client.scopes.followUps.release());
  }

  void use(String meter, long amount) {
    count(() -> tally.use(meter, amount), amount > 0, true);
    checkNotStopped();
  }

  void estimate(Amounts totals) {
    count(() -> tally.estimate(totals), !totals.isZero(), true);
    checkNotStopped();
  }

  void set(Amounts totals) {
    count(() -> tally.set(totals), !totals.isZero() || tally.awaitsUsage(), false);
  }

  void revise(CallShare old, CallShare next, boolean makesRoom) {
    count(() -> tally.revise(old, next), true, makesRoom);
  }

  private void count(Runnable change, boolean hasWork, boolean makesRoom) {
    synchronized (this) {
      change.run();
      stillWorking(0);
      wakeIfOwing();
      if (makesRoom) {
        makeRoom();
      }
      countAgainstCap();
    }
    if (hasWork && client.scopes.billsEachUse) {
      client.scopes.bill(List.of(this));
      logUnsafeEstimates();
    }
  }

  /** Work that is done counts against the cap even if it must not be stopped. */
  private void countAgainstCap() {
    if (fallback != null && fallback.unchecked && !tally.estimated().beyond(room.size).isZero()) {
      room.size = room.size.atLeast(tally.estimated());
      fallback.countAgainstCap(room.size);
    }
  }

  void checkNotStopped() {
    RefusedException reason = stop;
    if (reason != null) {
      throw reason.again();
    }
  }

  /** Before a stream's next chunk. */
  void awaitRoom() {
    stillWorking(0);
    for (var growth = neededGrowth(); growth != null; growth = neededGrowth()) {
      var awaited = growth;
      client.await(() -> awaited);
    }
    checkNotStopped();
  }

  private synchronized @Nullable CompletableFuture<?> neededGrowth() {
    return room.isShort() ? room.growth : null;
  }

  /** Grows the hold, or for unchecked work its share of the cap. Otherwise the work stops. */
  private void makeRoom() {
    room.need = tally.estimated();
    if (stop != null || tally.ended.isDone()) {
      return;
    } else if (!isUnchecked()) {
      Amounts wanted = room.wanted();
      if (wanted != null) {
        grow(wanted);
      }
    } else if (!room.need.beyond(room.size).isZero()) {
      if (takesFromCap(room.need)) {
        room.size = room.size.atLeast(room.need);
      } else {
        String why = "the cluster is away, and this process may do no more unchecked work";
        stop(why, new Answer.Retry(Status.BUSY, why, 0, null));
      }
    }
  }

  private boolean takesFromCap(Amounts size) {
    return fallback != null && fallback.take(size.beyond(room.size));
  }

  private void grow(Amounts wanted) {
    // While it rests, the client's thread may have ended. Further work wakes it.
    if (!resting) {
      CompletableFuture<Void> growth = new CompletableFuture<>();
      room.growth = growth;
      long waitMs = Math.min(GROWTH_MS, fallback == null ? GROWTH_MS : fallback.waitMs);
      askForRoom(wanted, waitMs)
          .thenCompose(decision -> endGrowth(wanted, decision, GROWTH_MS - waitMs))
          .whenComplete((nothing, failure) -> growth.complete(null));
    }
  }

  private CompletableFuture<Decision> askForRoom(Amounts wanted, long withinMs) {
    Amounts totals = tally.reporting(tally.forReport());
    biller.key.sent(totals);
    return calls
        .decideWithin(opener.keepOpen(totals).growingTo(wanted), withinMs)
        .thenCompose(
            it -> {
              tally.heard(it);
              if (it.status() != Status.REPORTED || it.holdIsOpen() || tally.ended.isDone()) {
                return completedFuture(it);
              }
              // Nothing is held any more, and that report is billed. The limits say if more fits.
              Decide check = Decide.check(reserve.workspace(), wanted.beyond(totals));
              return calls.decideWithin(check.by(reserve.party()), withinMs);
            });
  }

  private synchronized CompletableFuture<Void> endGrowth(
      Amounts wanted, Decision decision, long leftMs) {
    boolean goesOn = !tally.ended.isDone();
    boolean isAway = goesOn && decision.isUndecided();
    boolean hasGrown =
        decision.answer() instanceof Answer.Reported reported
            ? Boolean.TRUE.equals(reported.grown())
            : decision.allowed() || (isAway && takesFromCap(wanted));
    if (isAway && !hasGrown && leftMs > 0) {
      return askForRoom(wanted, leftMs).thenCompose(last -> endGrowth(wanted, last, 0));
    } else if (goesOn && !hasGrown && room.isShort()) {
      stop("its hold cannot grow", decision.answer());
    }
    room.endGrowth(hasGrown ? wanted : null);
    makeRoom();
    return completedFuture(null);
  }

  private synchronized void stop(String why, Answer answer) {
    if (stop == null) {
      stop =
          new RefusedException(
              "the work must stop, since " + why, new Decision(reserve.key(), answer, null));
      // The caller's callbacks must not run under this lock.
      client.thread.runSoon(() -> stopped.complete(null));
    }
  }

  /** Work that has a thread to itself cannot be dropped, however long it is silent. */
  synchronized void neverAbandon() {
    abandonedAtMs = Long.MAX_VALUE;
  }

  /** The work has returned a stream, which its reader may drop. */
  synchronized void mayAbandon() {
    abandonedAtMs = abandonedAtMs == Long.MAX_VALUE ? Long.MIN_VALUE : abandonedAtMs;
    stillWorking(0);
  }

  /** Work that has counted is abandoned once it is silent for longer than any of these times. */
  synchronized void stillWorking(long forMs) {
    long patienceMs = Math.max(forMs, Math.max(reserve.ttlMs(), client.clock.silenceMs()));
    abandonedAtMs = Math.max(abandonedAtMs, nowMs() + patienceMs);
  }

  /** Ends when there is a settlement, which is {@code unknown} after one timeout. */
  synchronized CompletableFuture<?> end(boolean succeeded) {
    if (tally.end(succeeded) && isUnchecked()) {
      biller.billAgain();
    }
    biller.logIfWaiting();
    return CompletableFuture.anyOf(billNow(), biller.stalled);
  }

  /**
   * The work keeps its hold. But nobody waits for it, so it may be dropped even if it never counts.
   */
  synchronized void outlastCaller() {
    callerHasGone = true;
    stillWorking(0);
  }

  /**
   * For a close or an exit. A usage may yet come, so the hold stays open. Only the exit gives it
   * estimates, which it bills if it expires.
   */
  synchronized CompletableFuture<Void> makeLastBill() {
    if (!tally.mayGetUsage()) {
      return billNow();
    } else if (client.scopes.billsEachUse) {
      tally.pledge();
      if (fallback != null) {
        fallback.takeEstimates();
      }
    }
    if (isUnchecked() || pledgeHadNoAnswer) {
      return keepOrLog("the cluster is away");
    }
    var renewed = fallback == null ? completedFuture(null) : fallback.renewEstimates(tally);
    Amounts totals = tally.reporting(tally.forReport());
    biller.key.sent(totals);
    long withinMs = fallback == null ? Long.MAX_VALUE : Fallback.BILL_MS;
    return WorkBiller.onCappedMeters(
            opener.keepOpen(totals), it -> calls.decideWithin(it, withinMs))
        .thenCompose(
            it -> {
              tally.heard(it);
              pledgeHadNoAnswer = it.isUndecided() && client.scopes.billsEachUse;
              if (tally.ended.isDone() || !(it.isUndecided() || it.status() == Status.REPORTED)) {
                return billNow();
              }
              return it.isUndecided() ? keepOrLog(it.answer()) : completedFuture(null);
            })
        .thenCompose(done -> renewed.thenRun(() -> {}));
  }

  private CompletableFuture<Void> keepOrLog(Object cause) {
    Amounts totals = fallback == null ? tally.forSpool(true) : fallback.totalsOf(tally);
    return (fallback == null ? completedFuture(false) : fallback.keep(totals))
        .thenAccept(
            isKept -> {
              if (!isKept) {
                client.scopes.giveUp(biller.billFor(totals), cause);
              }
            });
  }

  /**
   * Those that nothing holds, since they could not be taken back if the usage came after all. They
   * are logged again whenever they have doubled.
   */
  synchronized void logUnsafeEstimates() {
    boolean isLeftToSpool = isUnchecked() || pledgeHadNoAnswer;
    Amounts kept = fallback != null && isLeftToSpool ? fallback.totalsOf(tally) : tally.forReport();
    Amounts estimated = tally.estimated();
    boolean hasDoubled = !estimated.beyond(logged).beyond(logged).isZero();
    if (tally.awaitsUsage() && kept.equals(tally.totals()) && hasDoubled) {
      logged = estimated;
      client.scopes.warnOfHalt(biller.billFor(estimated), "no usage had come");
    }
  }

  /** Ends when the totals so far are billed or logged. The work may go on. */
  private synchronized CompletableFuture<Void> billNow() {
    Amounts totals = tally.adopt(isAbandoned);
    if (fallback != null && (isAbandoned || tally.ended.isDone())) {
      fallback.giveBackRoom(totals);
    }
    if (biller.onlyLogs) {
      biller.logOwed("an earlier bill had no answer");
      return completedFuture(null);
    }
    wakeIfOwing();
    bills = bills.thenCompose(earlier -> beginBill()).thenRun(this::restUnlessOwing);
    return bills;
  }

  /** The read of usage may take a third of the time to live, and must not delay an extension. */
  private synchronized CompletableFuture<Decision> begin(Decision decision, long sentMs) {
    log.answered(reserve, decision);
    if (decision.holdIsOpen()) {
      extendAtMs = sentMs + reserve.ttlMs() / 3;
      lookBy(nowMs() + LOOK_MS);
    } else if (fallback != null && decision.isUndecided()) {
      fallback.startUncheckedIfAllowed();
    }
    if (isUnchecked()) {
      log.startedUnchecked();
      // A refusal closes the customer, however late it comes.
      calls.decideWithin(reserve, Long.MAX_VALUE);
      lookBy(nowMs() + LOOK_MS);
    }
    return biller.addUsage(decision, decision.holdIsOpen() ? reserve.ttlMs() / 3 : Long.MAX_VALUE);
  }

  private synchronized void look() {
    long nowMs = nowMs();
    Amounts totals = tally.forReport();
    boolean changed = !totals.equals(reported);
    if (nextLook == null) {
      return;
    } else if (isAbandoned || ((tally.counts() || callerHasGone) && nowMs >= abandonedAtMs)) {
      isAbandoned = true;
      stop(
          "it counted nothing for too long; all that it counted is billed",
          new Answer.Closed(Status.EXPIRED, false));
      billNow();
      return;
    } else if (fallback != null) {
      fallback.renewEstimates(tally);
    }
    if (fallback != null && fallback.unchecked) {
      fallback.keepUnlessSafe(fallback.totalsOf(tally), fallback.totalsOf(tally));
      lookAt(nowMs + LOOK_MS);
      return;
    } else if (changed && biller.billsAtOnce()) {
      billNow();
      return;
    }
    // Newer totals wait for no answer, which may be lost. Their report replaces that call.
    if (awaited == null
        ? changed || nowMs >= extendAtMs
        : !totals.equals(awaited.totals) && nowMs - awaited.atMs > LOOK_MS / 2) {
      ask(
          opener.keepOpen(changed ? totals : null),
          new Asked(totals, nowMs, client.clock.wallMs()));
    }
    lookAt(
        Math.min(nowMs + LOOK_MS, extendAtMs > nowMs ? extendAtMs : nowMs + reserve.ttlMs() / 3));
  }

  private void ask(Decide call, Asked asked) {
    awaited = asked;
    biller.key.sent(tally.reporting(asked.totals));
    if (fallback != null) {
      fallback.guard(client.thread, tally, fallback.totalsOf(tally));
    }
    WorkBiller.onCappedMeters(call, each -> calls.decideWhile(each, () -> awaits(asked)))
        .thenAccept(decision -> heard(call, asked, decision));
  }

  private synchronized boolean awaits(Asked asked) {
    return asked.equals(awaited);
  }

  private synchronized void heard(Decide call, Asked asked, Decision decision) {
    awaited = awaits(asked) ? null : awaited;
    tally.heard(decision);
    if (fallback != null) {
      fallback.heard(decision);
    }
    if (nextLook != null && !decision.isUndecided() && asked.atMs >= heardAtMs) {
      heardAtMs = asked.atMs;
      reported = asked.totals;
      extendAtMs = decision.holdIsOpen() ? asked.atMs + reserve.ttlMs() / 3 : Long.MAX_VALUE;
      biller.key.heard(log.answered(call, decision), asked.atWallMs);
    }
  }

  private long nowMs() {
    return client.clock.nowMs();
  }

  private void lookBy(long atMs) {
    lookAt(Math.min(atMs, extendAtMs));
  }

  private void lookAt(long atMs) {
    stopLooking();
    nextLook = client.thread.after(atMs - nowMs(), this::look);
  }

  private void stopLooking() {
    if (nextLook != null) {
      nextLook.cancel(false);
      nextLook = null;
    }
  }

  private synchronized CompletableFuture<Void> beginBill() {
    stopLooking();
    awaited = null;
    // The bill's answer is newer than that of any report under way.
    heardAtMs = nowMs() + 1;
    long dueAtMs = extendAtMs;
    extendAtMs = Long.MAX_VALUE;
    CompletableFuture<Void> billed = biller.bill();
    if (isUnchecked()) {
      // Work that goes on takes from the cap anew.
      room.size = tally.totals();
    }
    if (dueAtMs != Long.MAX_VALUE && !tally.failedWithoutWork()) {
      extendUntil(CompletableFuture.anyOf(billed, biller.stalled), dueAtMs);
    }
    return billed;
  }

  /** The final report may wait at a silent node for longer than the hold has left. */
  private void extendUntil(CompletableFuture<?> settled, long dueAtMs) {
    if (settled.isDone()) {
      return;
    }
    long nowMs = nowMs();
    if (nowMs >= dueAtMs) {
      calls.decideWhile(opener.keepOpen(null), () -> !settled.isDone());
      extendUntil(settled, nowMs + Math.max(reserve.ttlMs() / 3, MIN_EXTENSION_GAP_MS));
    } else {
      long pauseMs = Math.min(dueAtMs - nowMs, LOOK_MS);
      Future<?> look = client.thread.after(pauseMs, () -> extendUntil(settled, dueAtMs));
      settled.thenRun(() -> look.cancel(false));
    }
  }

  private boolean isOwing() {
    return biller.owes() || (!tally.ended.isDone() && (tally.awaitsUsage() || room.growth != null));
  }

  private void wakeIfOwing() {
    if (resting && isOwing()) {
      resting = false;
      client.scopes.add(this, false);
      lookBy(nowMs() + LOOK_MS);
    }
  }

  private synchronized void restUnlessOwing() {
    resting = !isOwing();
    if (resting) {
      client.scopes.remove(this);
    } else {
      lookBy(nowMs() + LOOK_MS);
    }
  }
}
