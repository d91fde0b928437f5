package io.tallyhall.storage.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.KeyRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Workspace 1 resends more old keys than the disk can read. */
class FairReadsTest {
  private static final Position OLD = new Position(1, 1, 1);
  private static final int FLOOD = 10_000;

  private final TestStore node = new TestStore(1);
  private boolean floodSaysItsAge = true;
  private int found;
  private int refused;
  private int needingTheDisk;

  FairReadsTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void anotherKeyOfAnyWorkspaceIsReadAheadOfTheFlood(long workspace) throws IOException {
    Position other = new Position(workspace, 2, 2);
    String record = node.put(other, node.now());
    flood();
    List<String> answers = new ArrayList<>();

    node.find(other, answers::add);
    while (answers.isEmpty()) {
      assertThat(node.machine.workers().runOne(Workers.Lane.READ)).isTrue();
    }

    assertThat(answers).containsExactly(record);
    assertThat(found).isLessThan(FLOOD / 10);
  }

  /** A new key that passes a filter by chance needs such a read. */
  @Test
  @ExpectedToFail(
      value = "nothing tells the key from the resends before it is read",
      withExceptions = AssertionError.class)
  void soIsOneBesideResendsThatDoNotSayHowOldTheyAre() throws IOException {
    Position other = new Position(OLD.workspace(), 2, 2);
    String record = node.put(other, node.now());
    floodSaysItsAge = false;
    flood();
    List<String> answers = new ArrayList<>();

    node.find(other, answers::add);
    node.machine.workers().runAll();

    assertThat(answers).containsExactly(record);
  }

  @Test
  void readsThatHaveOutlastedTheirCallersAreRefusedUnread() throws IOException {
    flood();

    node.machine.clock().advanceMillis(1_000);
    node.machine.workers().runAll();

    assertThat(found).isLessThan(200);
    assertThat(found + refused).isEqualTo(FLOOD).isEqualTo(needingTheDisk);
  }

  private void flood() throws IOException {
    node.put(OLD, node.now());
    node.flush();
    node.restart();
    long deadline = node.machine.clock().nanos() + 500_000_000;
    var resend =
        new KeyRecords.Lookup() {
          @Override
          public void found(KeyRecords.Stored record) {
            found++;
          }

          @Override
          public void absent() {
            throw new AssertionError("the record is stored");
          }

          @Override
          public void unavailable() {
            refused++;
          }

          @Override
          public void needsTheDisk() {
            needingTheDisk++;
          }

          @Override
          public long deadlineNanos() {
            return deadline;
          }

          @Override
          public boolean isOfAnOldKey() {
            return floodSaysItsAge;
          }
        };
    for (int i = 0; i < FLOOD; i++) {
      node.store.find(OLD, KeyRecords.NOTHING_RULED_OUT, resend);
    }
  }
}
