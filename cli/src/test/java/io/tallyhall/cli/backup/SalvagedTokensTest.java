package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreTargetTest.makeToken;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.server.security.StoredToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The last node was down while one token was revoked, another made, and the backup taken. */
class SalvagedTokensTest {
  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;
  private final List<String> said = new ArrayList<>();

  SalvagedTokensTest() throws IOException {
    source.ask(CheckedLoad.put("acme", CheckedLoad.METER, PeriodKind.DAY, 10));
    makeToken(source, "kept", "one");
    makeToken(source, "leaked", "two");
    source.pause(3_000);
    source.cutPower("n2");
    source.pause(3_000);
    source.admin(new AdminRequest.PutSetting(StoredToken.settingKey("leaked"), null));
    makeToken(source, "fresh", "three");
    rig.backUp(false);
    source.cutPower("n0");
    source.cutPower("n1");
    source.start("n2");
  }

  @Test
  void theFoldersTokensStand() throws IOException {
    assertThat(salvageInto(rig.folder, List.of()).tokens).containsOnlyKeys("kept", "fresh");
  }

  @Test
  void aFolderThatDoesNotSayTheirAgeKeepsThoseThatTheNodeHasToo() throws IOException {
    MemoryDisk old = rig.folderWith(manifest -> manifest.put("format", 3).remove("tokens_age"));
    assertThat(salvageInto(old, List.of()).tokens).containsOnlyKeys("kept");
    assertThat(said).anyMatch(line -> line.endsWith("fresh, leaked"));
  }

  @Test
  void withoutAFolderEveryLoggedRevocationCounts() throws IOException {
    var revoked = new LoggedChange.Revocation("leaked", rig.nowMs() - 3_600_000);
    assertThat(salvageInto(new MemoryDisk(new SplittableRandom(2)), List.of(revoked)).tokens)
        .containsOnlyKeys("kept");
  }

  private MemoryAccess salvageInto(MemoryDisk folder, List<LoggedChange> log) throws IOException {
    Backup.take(source, folder, new Backup.Options(8_000_000, true, 0), source.random, said::add);
    MemoryAccess copy = rig.newCluster(0);
    Restore.run(copy, folder, billing(List.of()).withChanges(log), _ -> {});
    return copy;
  }
}
