package io.tallyhall.ledger.state;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.RestoreItem;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Where a range stands towards a restore. The children of a split inherit it.
 *
 * @param backup the id of the restore that is or was loaded, or 0
 * @param finishedAtMs keys first sent before this may have been decided, and lost
 * @param lostKeys what the backup itself lacked; at most one for each of its files and parts
 */
public record RestoreState(
    Phase phase,
    long backup,
    long finishedAtMs,
    List<LostKeys> lostKeys,
    ArrivingAccounts arriving) {
  /** The order is part of the disk format. */
  public enum Phase {
    NONE,
    /** The range closed a key or called it unknown while it had no account. */
    HAS_CLOSED_KEYS,
    /** Only {@link Command.Restore} is applied. */
    LOADING,
    FINISHED
  }

  public static final RestoreState NONE = new RestoreState(Phase.NONE, 0, 0, List.of());
  public static final RestoreState HAS_CLOSED_KEYS =
      new RestoreState(Phase.HAS_CLOSED_KEYS, 0, 0, List.of());

  private RestoreState(Phase phase, long backup, long finishedAtMs, List<LostKeys> lostKeys) {
    this(phase, backup, finishedAtMs, lostKeys, ArrivingAccounts.NONE);
  }

  public static RestoreState loading(long backup) {
    return new RestoreState(Phase.LOADING, backup, 0, List.of());
  }

  public boolean takesARestore(Accounts accounts) {
    return phase == Phase.NONE && accounts.isEmpty();
  }

  public boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  public boolean isLoading() {
    return phase == Phase.LOADING;
  }

  /**
   * Whether a key may have been lost between a call's first sending (0 if unknown) and the decision
   * that the key has now. That decision then says nothing of the call, which usage may count.
   */
  public boolean mayHaveLostBetween(Position key, long firstSentAtMs, long decidedAtMs) {
    if (firstSentAtMs == 0 || firstSentAtMs >= finishedAtMs) {
      return false;
    }
    LongPredicate isBetween = timeMs -> firstSentAtMs < timeMs && timeMs <= decidedAtMs;
    return lostKeys.stream()
        .filter(loss -> isBetween.test(finishedAtMs) || isBetween.test(loss.restoredAtMs()))
        .anyMatch(loss -> loss.bounds().contains(key));
  }

  /** For two ranges as one. */
  public RestoreState joined(RestoreState other) {
    boolean isLater = phase == Phase.NONE || other.finishedAtMs > finishedAtMs;
    RestoreState joined = isLater ? other : this;
    for (LostKeys loss : (isLater ? this : other).lostKeys) {
      joined = joined.with(loss);
    }
    return joined;
  }

  public RestoreState finishedAt(long timeMs) {
    return new RestoreState(Phase.FINISHED, backup, timeMs, lostKeys);
  }

  public RestoreState with(LostKeys loss) {
    if (lostKeys.stream().anyMatch(known -> known.covers(loss))) {
      return this;
    }
    Stream<LostKeys> others = lostKeys.stream().filter(known -> !loss.covers(known));
    return new RestoreState(
        phase, backup, finishedAtMs, Stream.concat(others, Stream.of(loss)).toList(), arriving);
  }

  public RestoreState with(ArrivingAccounts others) {
    return new RestoreState(phase, backup, finishedAtMs, lostKeys, others);
  }

  /** Lost keys exist only from cluster format 3 on, and pieces from 7. */
  public void write(ByteWriter out, boolean isFollowed) {
    boolean listsPieces = isFollowed || !arriving.pieces().isEmpty();
    out.u8(phase.ordinal()).fixed64(backup).varint(finishedAtMs);
    if (!lostKeys.isEmpty() || listsPieces) {
      out.list(lostKeys, LostKeys::write);
    }
    if (listsPieces) {
      out.list(arriving.pieces(), RestoreItem.OfAccountPiece::writeFields);
    }
  }

  public static RestoreState read(ByteReader in) {
    return new RestoreState(
        in.oneOf(Phase.values()),
        in.fixed64(),
        in.varint(),
        in.remaining() > 0 ? in.list(LostKeys::read) : List.of(),
        new ArrivingAccounts(
            in.remaining() > 0 ? in.list(RestoreItem.OfAccountPiece::readFields) : List.of()));
  }
}
