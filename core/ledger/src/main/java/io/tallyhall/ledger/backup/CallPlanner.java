package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Rules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Gives each piece of one period's work a size and an end, by a guess and within the readings. A
 * reading says how much work had ended and how much can have been held, but not whose, so work is
 * divided where need be.
 */
final class CallPlanner {
  /** What is still to end of one piece of work. */
  private static final class Rest {
    final Work work;
    long fitted;
    long doubtful;
    long size;

    /** What it may hold beyond its work. */
    long spare;

    Turn earliestEnd;
    Turn latestEnd;
    boolean isBrief;
    boolean hasEnded;

    Rest(Work work) {
      this.work = work;
      fitted = work.fitted();
      doubtful = work.amount() - work.fitted();
      size = work.size();
      isBrief = is(Work.Kind.AT_ONCE);
      earliestEnd = Turn.ofWork(work.endsFromMs());
      latestEnd = Turn.ofWork(work.endsByMs());
    }

    /** What it holds if any of its work is still to come. */
    long sureSize() {
      return is(Work.Kind.IMAGED_HOLD) && fitted > 0 ? size : Math.min(size, fitted);
    }

    boolean is(Work.Kind kind) {
      return work.kind() == kind;
    }
  }

  private final MergedBudget budget;
  private final Schedule schedule;
  private final Guess.Holds holds;
  private final List<Call> calls = new ArrayList<>();
  private final List<Rest> open = new ArrayList<>();

  /** Of the work that has ended: what is known to be used, and all of it. */
  private long used;

  private long ended;

  private CallPlanner(MergedBudget budget, Schedule schedule) {
    this.budget = budget;
    this.schedule = schedule;
    holds = schedule.guess.holds();
    used = budget.counters().used();
    ended = used + budget.counters().overage();
  }

  /**
   * @param readings the events that have one of this period, in order
   * @param last by which each hold that a line ends has ended
   */
  static List<Call> plan(
      MergedBudget budget, List<Schedule.Timed> readings, Schedule schedule, Turn last) {
    var planner = new CallPlanner(budget, schedule);
    Queue<Work> coming = new ArrayDeque<>(budget.works());
    for (Schedule.Timed each : readings) {
      while (!coming.isEmpty() && Turn.ofWork(coming.element().timeMs()).isBefore(each.turn())) {
        planner.begin(coming.remove());
      }
      Event event = each.event();
      long mostHeld = schedule.mostHeldAt(event);
      if (budget.equals(event.predecessor)) {
        planner.holdAtMost(mostHeld, each.turn());
      } else {
        if (event.kind == Event.Kind.RAISES) {
          planner.repay(requireNonNull(event.reading));
        }
        planner.meet(
            requireNonNull(event.reading),
            each.turn(),
            event.predecessor == null ? mostHeld : Rules.MAX_AMOUNT);
      }
    }
    coming.forEach(planner::begin);
    for (Rest rest : planner.open) {
      planner.end(rest, rest.is(Work.Kind.OPEN_HOLD) ? Turn.NEVER : last);
    }
    return planner.calls;
  }

  private void begin(Work work) {
    Rest rest = new Rest(work);
    Guess.OfHold own = schedule.guess.of(work);
    if (own != null) {
      rest.latestEnd = Turn.ofWork(own.endMs());
      if (rest.is(Work.Kind.UNSIZED_HOLD)) {
        rest.size = Math.min(work.size(), Math.max(own.size(), schedule.mustCover(work)));
        rest.spare = work.size() == work.amount() ? Math.max(0, own.size() - work.size()) : 0;
      }
    } else if (work.hasUnknownSize() && holds.areSmall()) {
      rest.size = schedule.mustCover(work);
    } else if (rest.is(Work.Kind.IMAGED_HOLD)
        && holds.areSmall()
        && work.fitted() < Math.min(work.amount(), work.size())) {
      // Its hold may have expired before its work was billed.
      Rest expired = new Rest(work);
      expired.fitted = 0;
      expired.doubtful = 0;
      expired.size -= work.fitted();
      expired.isBrief = true;
      rest.size = work.fitted();
      open.add(expired);
    } else if (rest.is(Work.Kind.UNSIZED_HOLD)
        && holds == Guess.Holds.LONG_AND_LARGE
        && work.size() == work.amount()) {
      rest.spare = Rules.MAX_AMOUNT;
    } else if (rest.is(Work.Kind.AT_ONCE) && rest.fitted > 0) {
      end(rest, rest.fitted, 0, Turn.NEVER);
    }
    if (!rest.hasEnded) {
      open.add(rest);
    }
  }

  /** A raise that leaves more room than any hold explains has turned all overage into usage. */
  private void repay(Event.Reading reading) {
    long held = open.stream().mapToLong(rest -> rest.size).reduce(0, MergedBudget::sum);
    if (reading.used() != null && reading.limit() - reading.used() > held) {
      used = Math.max(used, Math.min(ended, reading.used()));
    }
  }

  private void meet(Event.Reading reading, Turn turn, long mostHeld) {
    for (Rest rest : open) {
      boolean isBrief =
          holds.areBrief() && rest.work.amount() == 0 && !rest.is(Work.Kind.OPEN_HOLD);
      if (isBrief || (rest.latestEnd.isBefore(turn) && !rest.is(Work.Kind.AT_ONCE))) {
        end(rest, turn);
      }
    }
    if (reading.used() != null || holds.areBrief()) {
      long mostUsed = requireNonNullElse(reading.used(), reading.limit());
      endUpTo(mostUsed, Math.min(mostHeld, reading.limit() - mostUsed), turn);
    } else if (!holds.areSmall()) {
      endDoubtful(rest -> rest.is(Work.Kind.AT_ONCE), reading.limit() - stillToFit(), turn);
    }
    used = Math.max(used, requireNonNullElse(reading.used(), 0L));
    if (!budget.isSoft()) {
      holdAtMost(
          Math.min(mostHeld, reading.limit() - (reading.used() == null ? ended : used)), turn);
    }
    open.removeIf(rest -> rest.hasEnded);
    open.forEach(rest -> rest.earliestEnd = rest.earliestEnd.orLater(Turn.ofWork(turn.timeMs())));
  }

  /** The more of the work that fitted is left to the holds, the more is used in the end. */
  private void endUpTo(long mostUsed, long room, Turn turn) {
    long mostHeld = holds.areSmall() ? 0 : room;
    if (holds.areBrief()) {
      // What was held is likeliest to be the holds that no line ends.
      long stillOpen =
          open.stream()
              .filter(rest -> rest.is(Work.Kind.OPEN_HOLD))
              .mapToLong(rest -> rest.size)
              .reduce(0, MergedBudget::sum);
      mostHeld -= stillOpen <= mostHeld ? stillOpen : 0;
    } else {
      open.sort(Comparator.comparing(rest -> rest.size > rest.fitted));
    }
    for (Rest rest : open) {
      long beyondItsHold = Math.min(rest.fitted - rest.size, mostUsed - used);
      if (rest.is(Work.Kind.IMAGED_HOLD) && beyondItsHold > 0) {
        end(rest, beyondItsHold, 0, turn);
      }
    }
    endFitted(Math.min(stillToFit() - mostHeld, mostUsed - used), turn);
    endDoubtful(rest -> rest.is(Work.Kind.AT_ONCE), mostUsed, turn);
    endDoubtful(rest -> !rest.is(Work.Kind.OPEN_HOLD), mostUsed, turn);
    endFitted(mostUsed - ended, turn);
  }

  private long stillToFit() {
    return open.stream().mapToLong(rest -> rest.fitted).reduce(0, MergedBudget::sum);
  }

  private void endFitted(long amount, Turn turn) {
    long target = used + amount;
    for (Rest rest : open) {
      if (rest.fitted > 0 && used < target) {
        end(rest, Math.min(rest.fitted, target - used), 0, turn);
      }
    }
  }

  private void endDoubtful(Predicate<Rest> among, long mostEnded, Turn turn) {
    for (Rest rest : open) {
      if (rest.doubtful > 0 && ended < mostEnded && among.test(rest)) {
        end(rest, 0, Math.min(rest.doubtful, mostEnded - ended), turn);
      }
    }
  }

  /** A hold that bills nothing and has no room must have been released before. */
  private void holdAtMost(long mostHeld, Turn turn) {
    open.removeIf(rest -> rest.hasEnded);
    long room = Math.max(0, mostHeld);
    for (Rest rest :
        open.stream().sorted(Comparator.comparing(it -> !it.work.isImagedHold())).toList()) {
      // The rest of such work fitted because the limit rose again.
      rest.size = room < rest.sureSize() ? room : rest.size;
      room -= rest.sureSize();
    }
    Comparator<Rest> byClaim =
        Comparator.comparing((Rest it) -> it.doubtful == 0)
            .thenComparing(it -> !it.work.isImagedHold());
    for (Rest rest : open.stream().sorted(byClaim).toList()) {
      long wanted = rest.size - rest.sureSize();
      long given = Math.clamp(room, 0, wanted);
      if (given < wanted && (rest.work.amount() == 0 || rest.is(Work.Kind.OPEN_HOLD))) {
        rest.earliestEnd = Turn.ofWork(rest.work.timeMs());
        end(rest, turn);
      } else {
        rest.size -= wanted - given;
        room -= given;
      }
    }
    for (Rest rest : open) {
      rest.spare = Math.clamp(room, 0, rest.spare);
      room -= rest.spare;
    }
  }

  private void end(Rest rest, Turn by) {
    end(rest, rest.fitted, rest.doubtful, by);
  }

  private void end(Rest rest, long fitted, long doubtful, Turn by) {
    rest.fitted -= fitted;
    rest.doubtful -= doubtful;
    rest.hasEnded = rest.fitted + rest.doubtful == 0;
    long size =
        rest.hasEnded ? rest.size : Math.clamp(rest.size - rest.fitted, 0, fitted + doubtful);
    rest.size -= size;
    boolean isBrief =
        holds.areBrief()
            || rest.isBrief
            || (size < fitted && !rest.work.hasUnknownSize() && schedule.mustCover(rest.work) > 0);
    Turn end = (isBrief ? rest.earliestEnd : rest.latestEnd).orEarlier(by);
    calls.add(new Call(budget, rest.work, fitted + doubtful, fitted, size, end));
    if (rest.hasEnded && rest.spare > 0) {
      // Later work may show that it held less. One unit then stays, to show where that matters.
      calls.add(new Call(budget, rest.work, 0, 0, 1, end));
      calls.add(new Call(budget, rest.work, 0, 0, rest.spare - 1, end));
    }
    used = MergedBudget.sum(used, fitted);
    ended = MergedBudget.sum(ended, fitted + doubtful);
  }
}
