package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restore's keys are in no log, so a replica that lacks them must find that out by itself. */
class KeyLoaderTest {
  private static final int KEYS = 400;

  private final RestoreRig rig = new RestoreRig(1);
  private final List<Request.Decide> charges =
      IntStream.range(0, KEYS)
          .mapToObj(i -> Request.Decide.charge("acme", "k" + i, tokens(1)))
          .toList();
  private final MemoryAccess copy;

  KeyLoaderTest() throws IOException {
    rig.source.ask(put("acme", METER, PeriodKind.LIFETIME, 2 * KEYS));
    for (int from = 0; from < KEYS; from += KEYS / 4) {
      rig.source.ask(charges.subList(from, from + KEYS / 4));
      rig.backUp(false);
    }
    copy = rig.newCluster(0);
  }

  @Test
  void aNodeThatWasDownFetchesTheKeysBeforeItAnswersForThem() throws IOException {
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Loaded && copy.cluster.isRunning("n2")) {
            copy.cutPower("n2");
          }
        };
    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);
    copy.start("n2");

    assertReplayedBy("n2");
  }

  @Test
  void aNodeThatMissedTheKeysAndIsSentASnapshotGetsThemWithIt() throws IOException {
    copy.onCall =
        (_, request) -> {
          if (isTheLastStep(request) && copy.cluster.isRunning("n2")) {
            // Its peers note where their stores stand, with the keys, at an entry that it has.
            for (int i = 0; i < 5; i++) {
              var barrier = new BackupRequest.Barrier(Position.home("acme"));
              copy.cluster.nodes().forEach(node -> node.backup(barrier, _ -> {}));
              copy.pause(3_000);
            }
            copy.cutPower("n2");
          }
        };
    var passingOver =
        new AlteredAccess(
            copy,
            (node, reply) ->
                node.equals("n2") && reply instanceof BackupReply.Loaded
                    ? new BackupReply.Loaded(true)
                    : reply);
    Restore.run(passingOver, rig.folder, _ -> {});
    // Holds fill the log, and leave no records for which the range would split.
    for (int round = 0; round < 10; round++) {
      String prefix = "later" + round;
      copy.ask(
          IntStream.range(0, KEYS)
              .mapToObj(i -> Request.Decide.reserve("acme", prefix + "-" + i, tokens(0), 3_600_000))
              .toList());
      copy.pause(2_000);
    }

    copy.start("n2");

    assertReplayedBy("n2");
  }

  private static boolean isTheLastStep(BackupRequest request) {
    return request instanceof BackupRequest.Restore(byte[] bytes)
        && Command.Restore.read(new ByteReader(bytes)).step() == Command.Restore.Step.FINISH;
  }

  @Test
  void theKeysOutlastAPowerCutOnEveryNode() throws IOException {
    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);
    copy.names.forEach(copy::cutPower);
    copy.names.forEach(copy::start);

    assertReplayedBy("n1");
  }

  @Test
  void aRestoreThatIsRunAgainSendsNoKeysThatHaveArrived() throws IOException {
    copy.onCall =
        (_, request) -> {
          if (isTheLastStep(request)) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, Restore.Options.ONLY_THE_BACKUP))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    copy.onCall = (_, request) -> assertThat(request).isNotInstanceOf(BackupRequest.Load.class);

    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);

    assertReplayedBy("n0");
  }

  @Test
  void aPageThatIsNotRecordsOrComesAfterTheEndIsRefused() throws IOException {
    List<BackupRequest.Load> firstPages = new ArrayList<>();
    List<BackupReply> replies = new ArrayList<>();
    copy.onCall =
        (node, request) -> {
          if (request instanceof BackupRequest.Load page && firstPages.isEmpty()) {
            firstPages.add(page);
            var nonsense = new KeyRecords.Stored(rig.nowMs(), new byte[] {-1});
            List<byte[]> chunks = List.of(ExportedRecords.chunkOf(page.bounds().first(), nonsense));
            copy.cluster
                .node(node)
                .backup(
                    new BackupRequest.Load(
                        page.restore(), page.range(), page.bounds(), 0, 0, chunks),
                    replies::add);
            copy.pause(100);
          }
        };
    rig.restore(copy, Restore.Options.ONLY_THE_BACKUP);
    copy.pause(1_000);
    copy.cluster.node("n0").backup(firstPages.getFirst(), replies::add);

    assertThat(replies)
        .map(reply -> ((BackupReply.Failed) reply).status())
        .containsExactly(Status.INVALID, Status.BUSY);
  }

  private void assertReplayedBy(String node) {
    copy.await("readiness", copy.cluster::isReady);
    for (Request.Decide charge : charges) {
      List<Answer> answers = new ArrayList<>();
      copy.await(
          "an answer of " + node,
          () -> {
            answers.clear();
            copy.cluster
                .node(node)
                .attempt(
                    charge,
                    charge.position(),
                    copy.cluster.clock().nanos() + 2_000_000_000,
                    answers::add);
            copy.await("the attempt", () -> !answers.isEmpty());
            if (answers.getFirst().status() == Status.MOVING) {
              lead(node);
            }
            return !(answers.getFirst() instanceof Answer.Retry);
          });
      assertThat(answers.getFirst())
          .matches(answer -> answer instanceof Answer.Allowed allowed && allowed.replayed());
    }
  }

  private void lead(String node) {
    for (AdminReply.RangeInfo range : copy.ranges("acme")) {
      if (range.leader() != null && !range.leader().equals(node)) {
        copy.admin(new AdminRequest.Move(range.id(), range.leader(), node, 0, true));
      }
    }
  }
}
