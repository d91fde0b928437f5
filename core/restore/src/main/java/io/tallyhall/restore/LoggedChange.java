package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Sizes;
import java.util.List;
import java.util.stream.Stream;

/** One line of the callers' log of changes. */
public sealed interface LoggedChange
    permits LoggedChange.Timed,
        LoggedChange.KnownPeriod,
        LoggedChange.Revocation,
        LoggedChange.OfFormat,
        LoggedChange.OfOverride {
  /** Other content gives other bytes. */
  void write(ByteWriter out);

  static <T extends LoggedChange> Stream<T> only(Class<T> kind, List<? extends LoggedChange> log) {
    return log.stream().filter(kind::isInstance).map(kind::cast);
  }

  /** A change that no restored cluster's time may be behind. */
  sealed interface Timed extends LoggedChange
      permits ChangeLine, PlanLine, TakeBackLine, WorkspaceLine {
    String place();

    long timeMs();
  }

  /** A period as the old cluster gave it, which its zone rules had placed. */
  record KnownPeriod(String workspace, String name, Period period) implements LoggedChange {
    public KnownPeriod {
      Rules.checkWorkspace(workspace);
      Rules.checkName("name", name);
      if (period.startMs() >= period.endMs()) {
        throw new InvalidRequestException("period_end must be after period_start");
      }
    }

    @Override
    public void write(ByteWriter out) {
      period.write(out.string(workspace).string(name));
    }
  }

  /** A PUT or DELETE of an override, answered at {@code timeMs}. */
  record OfOverride(String place, SetOverride request, long sentAtMs, long timeMs)
      implements LoggedChange {
    /** For one that was answered at once. */
    public OfOverride(String place, SetOverride request, long timeMs) {
      this(place, request, timeMs, timeMs);
    }

    @Override
    public void write(ByteWriter out) {
      request.party().write(out.string(request.workspace()).string(request.name()));
      out.varint(requireNonNullElse(request.size(), Sizes.UNSET)).varint(timeMs);
    }
  }

  /** The old cluster had that cluster format from then on. */
  record OfFormat(int format, long timeMs) implements LoggedChange {
    public static OfFormat of(long format, long timeMs) {
      if (format < 1 || format > Formats.NEWEST) {
        throw new InvalidRequestException(
            "version must be a cluster format, from 1 to " + Formats.NEWEST);
      }
      return new OfFormat((int) format, timeMs);
    }

    @Override
    public void write(ByteWriter out) {
      out.varint(format).varint(timeMs);
    }
  }

  /** Of the token of that name. */
  record Revocation(String name, long timeMs) implements LoggedChange {
    public Revocation {
      Rules.checkName("name", name);
    }

    /** An earlier one is in the backup, whose token of that name was made since. */
    public boolean mayFollow(long backupMs, long clockErrorMs) {
      return timeMs + Math.max(clockErrorMs, MissingChanges.WRONG_CLOCK_MS) >= backupMs;
    }

    @Override
    public void write(ByteWriter out) {
      out.string(name).varint(timeMs);
    }
  }
}
