package io.tallyhall.range.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.command.KeyCommandCodec;
import io.tallyhall.ledger.command.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StepQueueTest {
  private static final long NEVER = Long.MAX_VALUE;

  private final StepQueue queue = new StepQueue();
  private final List<Long> shed = new ArrayList<>();

  @Test
  void cutsStepsIntoEntriesInOrder() {
    LongStream.range(0, 2_500).forEach(key -> add(key, 0, NEVER));

    List<Long> keys = new ArrayList<>(takeEntry());
    assertThat(keys).hasSize(StepBatch.MOST_STEPS);
    LongStream.range(2_500, 3_500).forEach(key -> add(key, 0, NEVER));
    while (!queue.isEmpty()) {
      keys.addAll(takeEntry());
    }

    assertThat(keys).isEqualTo(LongStream.range(0, 3_500).boxed().toList());
  }

  @Test
  void leavesShedCommandsOutOfTheEntry() {
    long now = ProposalPipeline.MAX_WAIT_NANOS + 10;
    add(1, 0, NEVER - 1);
    add(2, 5, NEVER);
    add(3, 20, now - 1);
    add(4, 20, now);

    queue.shedLate(now);

    assertThat(shed).containsExactly(1L, 3L);
    assertThat(queue.size()).isEqualTo(2);
    assertThat(queue.oldestNanos()).isEqualTo(5);
    assertThat(takeEntry()).containsExactly(2L, 4L);
  }

  @Test
  void shedsRowsAsItDoesSteps() {
    queue.endRowsBy(new StepsOfRows());
    addRow(1, 9);
    add(2, 0, NEVER);
    addRow(3, 10);
    addRow(4, 9);

    queue.shedLate(10);

    assertThat(shed).containsExactly(1L, 4L);
    assertThat(takeEntry()).containsExactly(2L, 3L);
  }

  @Test
  void leavesOutARowWhoseWriterThrew() {
    add(1, 0, NEVER);
    queue.open().nextRow().u8(255);
    add(2, 0, NEVER);
    queue.open().nextRow().u8(255);

    assertThat(takeEntry()).containsExactly(1L, 2L);
  }

  /** A new leader of an earlier release's range logs its upgrade before it takes calls. */
  @Test
  void aBatchOpenedBeforeAnybodyEndsRowsStillEndsThem() {
    add(1, 0, NEVER);
    queue.endRowsBy(new StepsOfRows());
    addRow(2, 9);

    queue.shedLate(10);

    assertThat(shed).containsExactly(2L);
    assertThat(takeEntry()).containsExactly(1L);
  }

  private final class StepsOfRows implements CallRows {
    @Override
    public long touch(long keyLow) {
      return 0;
    }

    @Override
    public void answer(RangeAttempt attempt, long keyLow, @Nullable Answer settled, long ttlMs) {
      throw new AssertionError("nothing is applied here");
    }

    @Override
    public LogStep stepOf(RangeAttempt attempt, Command command) {
      return step(((Command.OnKey) command).position().keyLow(), attempt.deadlineNanos());
    }
  }

  private void addRow(long key, long deadlineNanos) {
    Position position = new Position(0, 0, key);
    Request release = Request.Decide.release("w", "k");
    KeyCommandCodec.writeRelease(position, queue.open().nextRow());
    queue.addRow(RangeAttempt.of(release, position, deadlineNanos, _ -> {}), null, 0, 0);
  }

  private void add(long key, long nowNanos, long deadlineNanos) {
    queue.add(new Command.Close(new Position(0, 0, key)), step(key, deadlineNanos), nowNanos);
  }

  private LogStep step(long key, long deadlineNanos) {
    return new LogStep() {
      @Override
      public void applied(Outcome outcome) {}

      @Override
      public void shed() {
        shed.add(key);
      }

      @Override
      public long deadlineNanos() {
        return deadlineNanos;
      }
    };
  }

  private List<Long> takeEntry() {
    byte[] entry = queue.remove().stamp(7, 4);
    assertThat(StepBatch.stampOf(entry)).isEqualTo(7);
    ByteReader in = new ByteReader(entry, 2, entry.length - 2);
    List<Long> keys = new ArrayList<>();
    while (in.remaining() > 0) {
      keys.add(((Command.OnKey) CommandCodec.read(in)).position().keyLow());
    }
    return keys;
  }
}
