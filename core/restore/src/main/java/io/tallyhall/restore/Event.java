package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.SoleLedger;
import io.tallyhall.ledger.limits.Period;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A change or refund that a restore makes again. The old cluster made it at some instant from
 * {@code fromMs} through {@code throughMs}, and most likely at {@code atMs}.
 */
final class Event {
  /** In place of a limit's name, for an event of the whole workspace. */
  static final String EVERY_NAME = "";

  enum Kind {
    RAISES,
    GRANTS,
    CUTS,
    TAKES_BACK,
    /** It puts, replaces or deletes limits, so no work on them can be on its other side. */
    SWITCHES,
    REFUNDS,
    /** The cluster took up format 7 or a later one. */
    UPGRADES
  }

  /** Gives the answer, if the event has one that can be a refusal or an amount. */
  interface Action {
    @Nullable Answer makeOn(SoleLedger ledger);
  }

  final Kind kind;
  final String place;
  final String name;
  final Action action;
  long atMs;
  long fromMs;
  long throughMs;

  /** The id of the limit that it puts. */
  @Nullable Integer limit;

  /** Whether that limit goes on spending the size of another. */
  boolean takesOver;

  Event(Kind kind, String place, String name, long atMs, Action action) {
    this.kind = kind;
    this.place = place;
    this.name = name;
    this.action = action;
    this.atMs = atMs;
    fromMs = atMs;
    throughMs = atMs;
  }

  static Action unanswered(Consumer<SoleLedger> change) {
    return ledger -> {
      change.accept(ledger);
      return null;
    };
  }

  Event between(long earliestMs, long latestMs) {
    fromMs = Math.min(atMs, earliestMs);
    throughMs = Math.max(atMs, latestMs);
    return this;
  }

  /** Moves all three instants into that time. */
  Event confinedTo(long earliestMs, long latestMs) {
    long lastMs = Math.max(earliestMs, latestMs);
    atMs = Math.clamp(atMs, earliestMs, lastMs);
    fromMs = Math.clamp(fromMs, earliestMs, lastMs);
    throughMs = Math.clamp(throughMs, earliestMs, lastMs);
    return this;
  }

  boolean isAbout(String limit) {
    return name.equals(limit) || name.equals(EVERY_NAME);
  }

  boolean mayLieIn(Period period) {
    return fromMs < period.endMs() && period.startMs() <= throughMs;
  }
}
