package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Count;
import io.tallyhall.ledger.claims.Verdict;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * The steps by which a split workspace is counted again after a possible loss, in their order. Each
 * does nothing unless the account is ready for it, so any may be late or repeated. From cluster
 * format 9.
 */
public sealed interface RecountCommand extends Command.OfRecounts {
  Position home();

  String workspace();

  long epoch();

  void write(ByteWriter out);

  /** The holder has heard of that epoch and has missed it, so it needs a later one. */
  record Miss(Position home, String workspace, long epoch) implements RecountCommand {
    @Override
    public void write(ByteWriter out) {
      start(Tag.MISS_RECOUNT, this, out);
    }
  }

  /** The holder stops deciding. */
  record Begin(Position home, String workspace, long epoch) implements RecountCommand {
    @Override
    public void write(ByteWriter out) {
      start(Tag.BEGIN_RECOUNT, this, out);
    }
  }

  /**
   * Ends up to {@link #MOST} pending claims from number {@code first} on. One that has no verdict
   * of its own here has decided nothing.
   *
   * @param verdicts those that home has stored, from number {@code firstJudged} on
   */
  record EndClaims(
      Position home,
      String workspace,
      long epoch,
      long first,
      long firstJudged,
      List<Verdict> verdicts)
      implements RecountCommand {
    public static final int MOST = 1_024;

    @Override
    public void write(ByteWriter out) {
      start(Tag.END_CLAIMS, this, out)
          .varint(first)
          .varint(firstJudged)
          .list(verdicts, Verdict::write);
    }
  }

  /** Ends holds that nothing covers, if the holder still has {@code openHolds}. */
  record EndHolds(
      Position home, String workspace, long epoch, long openHolds, List<Count.Holding> excess)
      implements RecountCommand {
    @Override
    public void write(ByteWriter out) {
      start(Tag.END_HOLDS, this, out).varint(openHolds).list(excess, Count.Holding::write);
    }
  }

  /** Home works out its figures from the sum of all holders' counts, and goes on. */
  record Rebuild(Position home, String workspace, long epoch, Count count)
      implements RecountCommand {
    @Override
    public void write(ByteWriter out) {
      count.write(start(Tag.REBUILD, this, out));
    }
  }

  /** Any other holder goes on, with home's limits. */
  record Resume(Position home, String workspace, long epoch, LimitSet limitSet)
      implements RecountCommand {
    @Override
    public void write(ByteWriter out) {
      limitSet.write(start(Tag.RESUME, this, out));
    }
  }

  private static ByteWriter start(Tag tag, RecountCommand command, ByteWriter out) {
    return CommandCodec.start(tag, command.home(), out)
        .string(command.workspace())
        .varint(command.epoch());
  }

  static RecountCommand read(Tag tag, Position at, ByteReader in) {
    String workspace = in.string();
    long epoch = in.varint();
    return switch (tag) {
      case MISS_RECOUNT -> new Miss(at, workspace, epoch);
      case BEGIN_RECOUNT -> new Begin(at, workspace, epoch);
      case END_CLAIMS ->
          new EndClaims(at, workspace, epoch, in.varint(), in.varint(), in.list(Verdict::read));
      case END_HOLDS ->
          new EndHolds(at, workspace, epoch, in.varint(), in.list(Count.Holding::read));
      case REBUILD -> new Rebuild(at, workspace, epoch, Count.read(in));
      case RESUME -> new Resume(at, workspace, epoch, LimitSet.read(in));
      default -> throw new AssertionError(tag);
    };
  }
}
