package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Rules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.function.ToLongFunction;

/**
 * A {@link Guess}, narrowed by what its trials have shown the logs to rule out. An extreme that
 * contradicts a logged answer would otherwise put a period in doubt that is not.
 */
final class Schedule {
  record Timed(Turn turn, Event event) {}

  final Guess guess;

  /** In the order in which they were made. */
  private final List<Event> events;

  private final Map<Event, Long> notBeforeMs = new HashMap<>();
  private final Map<Event, Long> notAfterMs = new HashMap<>();
  private final Map<Event, Long> moreHeld = new HashMap<>();
  private final Map<Event, Long> mostHeld = new HashMap<>();
  private final Map<Work, Long> covered = new HashMap<>();
  private int lessons;

  Schedule(Guess guess, List<Event> events) {
    this.guess = guess;
    this.events = events;
  }

  /** It rises whenever a trial has ruled something out. */
  int lessons() {
    return lessons;
  }

  /** The changes of one name keep their order. */
  List<Timed> events() {
    Map<Event, Long> earliest = bounds(events, it -> notBeforeMs.getOrDefault(it, it.fromMs));
    Map<Event, Long> latest =
        bounds(events.reversed(), it -> -notAfterMs.getOrDefault(it, it.throughMs));
    List<Timed> timed = new ArrayList<>();
    for (Event event : events) {
      long wantedMs =
          switch (guess.changes()) {
            case AS_LOGGED -> event.atMs;
            case EARLY -> event.fromMs;
            case LATE -> event.throughMs;
          };
      long timeMs =
          Math.min(
              Math.max(wantedMs, requireNonNull(earliest.get(event))),
              -requireNonNull(latest.get(event)));
      Turn.Step step = event.kind == Event.Kind.REFUNDS ? Turn.Step.REFUNDS : Turn.Step.CHANGES;
      timed.add(new Timed(new Turn(timeMs, step), event));
    }
    timed.sort(Comparator.comparing(Timed::turn));
    return timed;
  }

  /** For each event, the greatest of its own bound and those of its name's changes before it. */
  private static Map<Event, Long> bounds(List<Event> ordered, ToLongFunction<Event> own) {
    Map<Event, Long> bounds = new HashMap<>();
    Map<String, Long> byName = new HashMap<>();
    long ofAny = Long.MIN_VALUE;
    for (Event event : ordered) {
      long bound = own.applyAsLong(event);
      if (event.kind != Event.Kind.REFUNDS) {
        long floor =
            event.name.equals(Event.EVERY_NAME)
                ? ofAny
                : byName.getOrDefault(Event.EVERY_NAME, bound);
        bound = byName.merge(event.name, Math.max(bound, floor), Math::max);
        ofAny = Math.max(ofAny, bound);
      }
      bounds.put(event, bound);
    }
    return bounds;
  }

  /** Work of those instants found too low a limit, so raises came before it and cuts after it. */
  void noteCrowded(String name, NavigableSet<Long> timesMs) {
    for (Event event : events) {
      long fromMs = notBeforeMs.getOrDefault(event, event.fromMs);
      long throughMs = notAfterMs.getOrDefault(event, event.throughMs);
      NavigableSet<Long> racing = timesMs.subSet(fromMs, true, throughMs, false);
      if (!event.name.equals(name) || racing.isEmpty()) {
        continue;
      } else if (event.kind == Event.Kind.RAISES) {
        notAfterMs.put(event, racing.getFirst());
      } else {
        notBeforeMs.put(event, racing.getLast() + 1);
      }
      lessons++;
    }
  }

  /**
   * So much less of that hold's work fitted than its line says, so it held more or ended sooner.
   */
  void noteUncovered(Work work, long amount) {
    lessons += mustCover(work) < work.fitted() ? 1 : 0;
    covered.merge(work, amount, Long::sum);
  }

  long mustCover(Work work) {
    return covered.isEmpty() ? 0 : Math.min(work.fitted(), covered.getOrDefault(work, 0L));
  }

  /** The event's reading shows that no more was held on its period then. */
  void noteMostHeld(Event event, long amount) {
    if (amount < mostHeldAt(event)) {
      mostHeld.put(event, amount);
      lessons++;
    }
  }

  long mostHeldAt(Event event) {
    return mostHeld.getOrDefault(event, Rules.MAX_AMOUNT);
  }

  /** It shows that so much more was held than the logs have. */
  void noteMoreHeld(Event event, long amount) {
    moreHeld.merge(event, amount, Long::sum);
    lessons++;
  }

  long moreHeldAt(Event event) {
    return moreHeld.getOrDefault(event, 0L);
  }
}
