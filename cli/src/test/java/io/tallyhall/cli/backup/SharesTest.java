package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and restores that several commands make together. */
class SharesTest {
  private static final int WORKSPACES = 20;
  private static final int KEYS_EACH = 30;

  private final RestoreRig rig = new RestoreRig(3);
  private final List<Share> shares = new Share(1, 5).all();
  private final List<MemoryDisk> folders =
      shares.stream().map(_ -> new MemoryDisk(rig.source.random.split())).toList();
  private final List<Request.Decide> charges =
      IntStream.range(0, WORKSPACES * KEYS_EACH)
          .mapToObj(i -> Request.Decide.charge("w" + i % WORKSPACES, "k" + i, tokens(1)))
          .toList();

  SharesTest() throws IOException {
    for (int i = 0; i < WORKSPACES; i++) {
      rig.source.ask(put("w" + i, METER, PeriodKind.LIFETIME, 1_000));
    }
    rig.source.ask(charges.subList(0, charges.size() / 2));
    backUp(false);
    rig.source.admin(new AdminRequest.Split("w0", 4, true, 0));
    rig.source.ask(charges);
  }

  private void backUp(boolean salvage) throws IOException {
    for (Share share : shares) {
      Backup.take(
          rig.source,
          folders.get(share.number() - 1),
          new Backup.Options(0, salvage, 0, share),
          rig.source.random,
          _ -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastShareOpensAClusterWithEveryKeyAndLineOnce(boolean salvage) throws IOException {
    if (salvage) {
      rig.source.pause(1_000);
      rig.source.cutPower("n1");
      rig.source.cutPower("n2");
    }
    backUp(salvage);
    Restore.Options work =
        RestoreRig.billing(
            IntStream.range(0, WORKSPACES)
                .mapToObj(i -> RestoreRig.line("w" + i, "late", 7, rig.nowMs()))
                .toList());
    MemoryAccess copy = new MemoryAccess(4, 2, rig.source.millis());

    List<List<Integer>> left = new ArrayList<>();
    for (int number : List.of(1, 3, 2)) {
      assertThat(copy.cluster.isReady()).isEqualTo(number == 1);
      Restore.Result result = Restore.run(copy, folders, new Share(number, 3), work, _ -> {});
      assertThat(result.unsureUsage()).isEmpty();
      left.add(result.partsLeft());
    }

    assertThat(left).containsExactly(List.of(2, 3), List.of(2), List.of());
    assertReplayed(copy);
    for (int i = 0; i < WORKSPACES; i++) {
      assertThat(RestoreRig.figures(copy, "w" + i, rig.nowMs()))
          .containsExactly(KEYS_EACH + 7L, 0L, 0L);
    }
  }

  @Test
  void theLastShareGivesALeaderTheKeysThatAnotherCouldNot() throws IOException {
    backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    copy.cutPower("n2");
    Restore.run(copy, folders, new Share(1, 2), Restore.Options.ONLY_THE_BACKUP, _ -> {});
    copy.start("n2");
    copy.pause(5_000);
    for (AdminReply.RangeInfo range : copy.ranges(null)) {
      if (!"n2".equals(range.leader())) {
        copy.admin(new AdminRequest.Move(range.id(), range.leader(), "n2", 0, true));
      }
    }

    Restore.run(copy, folders, new Share(2, 2), Restore.Options.ONLY_THE_BACKUP, _ -> {});

    assertReplayed(copy);
  }

  @Test
  void aBackupThatLacksAShareIsRefused() {
    for (List<MemoryDisk> some :
        List.of(
            folders.subList(0, 1),
            folders.subList(1, 5),
            List.of(folders.getFirst(), folders.getLast()))) {
      assertThatThrownBy(
              () ->
                  Restore.check(
                      rig.source, some, Share.WHOLE, Restore.Options.ONLY_THE_BACKUP, _ -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("part");
    }
  }

  private void assertReplayed(MemoryAccess copy) {
    assertThat(copy.ask(charges))
        .allMatch(answer -> answer instanceof Answer.Allowed allowed && allowed.replayed());
  }
}
