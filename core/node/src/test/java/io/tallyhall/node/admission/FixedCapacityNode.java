package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import io.tallyhall.range.leader.Backlog;
import io.tallyhall.range.leader.RangeAttempt;
import io.tallyhall.range.leader.RetrySchedule;
import io.tallyhall.routing.Router;
import io.tallyhall.routing.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * The real admission and backlog, in front of a thread that decides so many calls a millisecond.
 * Its delays are those of a hot leader on four-core machines.
 */
final class FixedCapacityNode {
  static final String ADDRESS = "node";
  static final Route ROUTE =
      new Route(1, Bounds.ALL, 1, 1, ADDRESS, List.of(ADDRESS, "follower1", "follower2"));

  enum Trouble {
    NONE,
    /** Requests are read, but none is started. */
    STALLED,
    /** Requests wait in the sockets. */
    FROZEN,
    /** Every request is turned away. */
    MOVING
  }

  private static final Answer.HoldView OPEN = new Answer.HoldView(HoldState.OPEN, 9);

  /** In decisions, for an attempt that had passed the admission. */
  private static final double COST_OF_A_REFUSAL = 0.3;

  private static final double COST_OF_A_POLL = 0.4;

  final PacketThread io;
  Trouble trouble = Trouble.NONE;

  /** It is polled about its followers' ranges as much as they are about its own. */
  boolean isInACrew;

  boolean callersAreOutdated;
  boolean followersAreSlow;
  double decisionsPerMs;

  /** Added each way for one caller in ten, as on a machine that is being robbed. */
  long robbedCallersNanos;

  long oneWayNanos = 2 * MS;
  long commitNanos = 12 * MS;
  long callsRead;
  long refusedAtTheEdge;
  long refusedInside;

  private final VirtualTime time;
  private final Admission admission;
  private final RetrySchedule returns = new RetrySchedule();
  private final Backlog backlog = new Backlog(this::refuse);
  private double credit;
  private int connections;

  FixedCapacityNode(VirtualTime time, double decisionsPerMs) {
    this.time = time;
    this.decisionsPerMs = decisionsPerMs;
    io = new PacketThread(time);
    admission = new Admission(0, Admission.MOST_ROOM, io::busyNanos);
  }

  Transport connect(Supplier<Router> caller) {
    connections++;
    return new Connection(caller);
  }

  void workForAMillisecond() {
    if (trouble == Trouble.FROZEN) {
      return;
    }
    io.workForAMillisecond();
    if (trouble == Trouble.STALLED) {
      return;
    }
    returns.setSpareRate(decisionsPerMs * 1_000);
    credit = Math.min(credit, 1) + decisionsPerMs;
    for (RangeAttempt next;
        credit >= 1 && (next = backlog.poll(time.nanos(), _ -> true)) != null; ) {
      RangeAttempt started = next;
      credit--;
      boolean holds = ((Request.Decide) next.request()).op() == Op.RESERVE;
      time.after(
          commitNanos, () -> started.reply(new Answer.Allowed(1, holds ? OPEN : null, false)));
    }
  }

  private void refuse(RangeAttempt attempt) {
    credit -= COST_OF_A_REFUSAL;
    refusedInside++;
    attempt.reply(returns.refusal(Status.BUSY, "busy", time.nanos(), time.nanos()));
  }

  private static Answer atOnce(String address, Request request) {
    return switch (request) {
      case Request.FindRoutes _ -> new Answer.Routes(List.of());
      case Request.ConfirmHold _ -> new Answer.Confirmation(address.hashCode(), 1, 2);
      default -> new Answer.Retry(Status.MOVING, "moving", 0, ROUTE);
    };
  }

  /** One direction of a connection, which sends at most once in its pace. */
  private final class PacedLink {
    private List<Runnable> gathered = new ArrayList<>();
    private long lastSentNanos;
    private long paceNanos;
    private final boolean isRobbed = connections % 10 == 0;

    void send(Runnable item) {
      if (gathered.isEmpty()) {
        time.after(Math.max(0, lastSentNanos + paceNanos - time.nanos()), this::flush);
      }
      gathered.add(item);
    }

    private void flush() {
      List<Runnable> frame = gathered;
      gathered = new ArrayList<>();
      lastSentNanos = time.nanos();
      time.after(
          oneWayNanos + (isRobbed ? robbedCallersNanos : 0), () -> frame.forEach(Runnable::run));
    }
  }

  private final class Connection implements Transport {
    private final Supplier<Router> caller;
    private final CallerFlow flow = admission.open();
    private final PacedLink requests = new PacedLink();
    private final PacedLink answers = new PacedLink();
    private boolean hasGreeted;
    private int owed;

    Connection(Supplier<Router> caller) {
      this.caller = caller;
    }

    @Override
    public void send(String address, long id, long timeoutMs, Request request, Position position) {
      if (!address.equals(ADDRESS)) {
        // A follower has a beat but no pace.
        credit -= isInACrew && request instanceof Request.ConfirmHold ? COST_OF_A_POLL : 0;
        time.after(
            2 * oneWayNanos + (followersAreSlow ? 150 : 4) * MS,
            () -> caller.get().answered(address, id, atOnce(address, request)));
        return;
      }
      boolean beginsFrame = requests.gathered.isEmpty();
      requests.send(() -> io.add(() -> read(beginsFrame, id, timeoutMs, request, position)));
    }

    @Override
    public boolean confirmsHolds(String address) {
      return !callersAreOutdated;
    }

    private void read(boolean beginsFrame, long id, long timeoutMs, Request request, Position at) {
      long now = time.nanos();
      admission.adapt(now);
      if (beginsFrame) {
        io.payForAPacket();
        flow.frameRead(false);
      }
      if (callersAreOutdated && !hasGreeted) {
        flow.callerIsOutdated();
      }
      hasGreeted = true;
      flow.requestRead(timeoutMs);
      owed++;
      if (!(request instanceof Request.Decide)) {
        credit -= request instanceof Request.ConfirmHold ? COST_OF_A_POLL : 0;
        answer(id, atOnce(ADDRESS, request));
        return;
      }
      callsRead++;
      admission.heldByThisThread(1, 0);
      Request.Decide call = (Request.Decide) request;
      boolean fits = admission.admits(call.op(), call.workspace(), flow.roomFor(timeoutMs, owed));
      Admission.Place place = fits ? admission.enter(request) : null;
      if (place != null) {
        var attempt =
            new RangeAttempt(request, at, now + timeoutMs * MS) {
              private long queuedNanos;

              @Override
              public void queued(long nanos) {
                queuedNanos += nanos;
              }

              @Override
              protected void deliver(Answer answer) {
                leave(id, place, answer, now, queuedNanos);
              }
            };
        if (trouble == Trouble.MOVING) {
          attempt.reply(returns.refusal(Status.MOVING, "moving", now, now));
        } else {
          backlog.add(attempt, now);
        }
      } else {
        refusedAtTheEdge++;
        answer(id, admission.refusal(now));
      }
    }

    private void leave(
        long id, Admission.Place place, Answer answer, long cameNanos, long queuedNanos) {
      long decidedNanos = time.nanos();
      Runnable tell =
          () -> {
            long backNanos = io.isCostly() ? time.nanos() - decidedNanos : 0;
            admission.heldByThisThread(1, backNanos);
            admission.answered(place, answer, time.nanos() - cameNanos, queuedNanos + backNanos);
            answer(id, answer);
          };
      if (trouble == Trouble.FROZEN || io.isCostly()) {
        io.add(tell);
      } else {
        tell.run();
      }
    }

    private void answer(long id, Answer answer) {
      owed--;
      if (answers.gathered.isEmpty()) {
        io.payForAPacket();
      }
      FlowControl orders = answers.gathered.isEmpty() ? flow.update() : null;
      if (orders != null) {
        answers.paceNanos = orders.paceMicros() * 1_000L;
        answers.send(() -> obey(orders));
      }
      answers.send(() -> caller.get().answered(ADDRESS, id, answer));
    }

    private void obey(FlowControl orders) {
      requests.paceNanos = orders.paceMicros() * 1_000L;
      caller.get().resizeWindow(ADDRESS, orders.window());
    }
  }
}
