package io.tallyhall.simulation.world;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.replication.RangeMessenger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Loses or delays messages between ranges, while their logs go on. Lost frames would stop both, and
 * never part a home from a holder that the same node leads.
 */
public final class RangeMessages {
  /** As numbered on the wire. */
  public enum Kind {
    REPORT,
    NOTICE,
    CLAIMS,
    VERDICTS,
    CENSUS_CALL,
    /** Any message about plans. Its first byte tells it from escrow's. */
    PLANS
  }

  /** A message begins with its format. */
  private static final int KIND_OFFSET = 1;

  private static final byte IN_EPOCH = 6;
  private static final byte RECOUNT_QUESTION = 7;
  private static final byte RECOUNT_ANSWER = 8;
  private static final byte SPARE_CALL = 9;

  private final List<Set<Kind>> losses = new ArrayList<>();
  private final World world;
  private @Nullable Machine lastClaimant;
  private long delayNanos;

  RangeMessages(World world) {
    this.world = world;
  }

  /** Until the action returned is run. Later messages then overtake the delayed ones. */
  public Runnable delay(long nanos) {
    delayNanos = nanos;
    return () -> delayNanos = 0;
  }

  /** Until the action returned is run. */
  public Runnable lose(Set<Kind> kinds) {
    losses.add(kinds);
    return () -> losses.remove(kinds);
  }

  /** The machine that last sent claims to a home. */
  public @Nullable Machine lastClaimant() {
    return lastClaimant;
  }

  /** The message that a key has ended is lost together with reports. */
  private static Kind kindOf(byte[] message) {
    return switch (message[0]) {
      case 'P' -> Kind.PLANS;
      case 'E' -> Kind.REPORT;
      default -> kindOfEscrows(message);
    };
  }

  /** A recount's questions are lost with notices, and its answers with reports. */
  private static Kind kindOfEscrows(byte[] message) {
    return switch (message[KIND_OFFSET]) {
      case IN_EPOCH -> {
        var in = new ByteReader(message);
        in.u8();
        in.u8();
        in.varint();
        yield kindOfEscrows(in.bytes());
      }
      case RECOUNT_QUESTION -> Kind.NOTICE;
      case SPARE_CALL -> Kind.CENSUS_CALL;
      case RECOUNT_ANSWER -> Kind.REPORT;
      default -> Kind.values()[message[KIND_OFFSET]];
    };
  }

  public RangeMessenger around(Machine sender, RangeMessenger messenger) {
    return (to, message) -> {
      sender.release().leaderCalled();
      Kind kind = kindOf(message);
      lastClaimant = kind == Kind.CLAIMS ? sender : lastClaimant;
      if (losses.stream().anyMatch(kinds -> kinds.contains(kind))) {
        return;
      } else if (delayNanos == 0) {
        messenger.send(to, message);
      } else {
        world.after(delayNanos, () -> sender.input(_ -> messenger.send(to, message)));
      }
    };
  }
}
