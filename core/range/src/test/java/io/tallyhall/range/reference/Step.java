package io.tallyhall.range.reference;

import java.time.Duration;
import java.time.LocalTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a customer's history. */
public sealed interface Step {
  long MINUTE_MS = 60_000;
  long HOUR_MS = 60 * MINUTE_MS;
  long NEVER = Long.MAX_VALUE;

  /** Everything comes due at a multiple of this, or in the last minutes before one. */
  long TICK_MS = 10 * MINUTE_MS;

  /** A hold can end this long after its tick. A wait for that tick includes such ends. */
  long LATENESS_MS = 2_000;

  static String clock(long ms) {
    if (ms == NEVER) {
      return "never";
    }
    return LocalTime.MIDNIGHT.plus(Duration.ofMillis(ms)).toString();
  }

  private static String by(@Nullable String subject) {
    return subject == null ? "" : " by " + subject;
  }

  /** A record if the work {@code isDone}, and otherwise a charge. */
  record Spend(String key, @Nullable String subject, long amount, boolean isDone) implements Step {
    @Override
    public String toString() {
      return (isDone ? "record " : "charge ") + key + " " + amount + by(subject);
    }
  }

  record Reserve(String key, @Nullable String subject, long amount, long untilMs) implements Step {
    @Override
    public String toString() {
      return "reserve " + key + " " + amount + by(subject) + " until " + clock(untilMs);
    }
  }

  /** It extends no hold, and asks for no room if {@code growTo} is 0. */
  record Report(String key, long total, long growTo, boolean isFinal) implements Step {
    @Override
    public String toString() {
      return "report %s %d%s%s"
          .formatted(key, total, growTo > 0 ? " hold " + growTo : "", isFinal ? " final" : "");
    }
  }

  record Commit(String key, long amount) implements Step {
    @Override
    public String toString() {
      return "commit " + key + " " + amount;
    }
  }

  record Release(String key) implements Step {
    @Override
    public String toString() {
      return "release " + key;
    }
  }

  /** An amount of 0 stands for all the key's work. */
  record Refund(String key, long amount) implements Step {
    @Override
    public String toString() {
      return "refund " + key + (amount > 0 ? " " + amount : "");
    }
  }

  record Grant(String name, String key, long amount, @Nullable Long expiresAtMs) implements Step {
    @Override
    public String toString() {
      return "grant %s %d on %s%s"
          .formatted(
              key, amount, name, expiresAtMs == null ? "" : " expires " + clock(expiresAtMs));
    }
  }

  record TakeBack(String name, String key) implements Step {
    @Override
    public String toString() {
      return "take back " + key + " on " + name;
    }
  }

  record Put(Terms terms, boolean replace) implements Step {
    @Override
    public String toString() {
      return (replace ? "replace " : "put ") + terms;
    }
  }

  record Delete(String name) implements Step {
    @Override
    public String toString() {
      return "delete " + name;
    }
  }

  /** A subject's override, which a null size ends. */
  record Resize(String name, String subject, @Nullable Long size) implements Step {
    @Override
    public String toString() {
      return "override " + name + " for " + subject + " with " + size;
    }
  }

  /** A PUT of the workspace. */
  record Change(@Nullable List<Terms> plan, @Nullable Long anchorMs, @Nullable Long fromMs)
      implements Step {
    @Override
    public String toString() {
      return "change to"
          + (plan == null ? "" : " plan " + plan)
          + (anchorMs == null ? "" : " anchor " + clock(anchorMs))
          + (fromMs == null ? "" : " from " + clock(fromMs));
    }
  }

  /** The deletion of the workspace. */
  record Leave() implements Step {
    @Override
    public String toString() {
      return "delete the workspace";
    }
  }

  record Wait(long untilMs, Health health) implements Step {
    @Override
    public String toString() {
      return "wait until " + clock(untilMs) + (health == Health.UP ? "" : ", " + health);
    }
  }

  /** What the cluster does during a wait. */
  enum Health {
    UP,
    DOWN,

    HOME_AWAY,
    LAST_RANGE_AWAY
  }

  /** What must change no figure. */
  enum Aside implements Step {
    READ,
    PAUSE,
    /** The next call comes in the same millisecond as the last. */
    AT_ONCE,
    /** The next call comes right after the last wait, before any sweeper has run. */
    EARLY,
    SPLIT,
    MERGE,
    NEW_LEADERS
  }
}
