package io.tallyhall.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.server.security.Webhook;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** These clusters are in memory, and send nothing to the webhook. */
class RestoreWebhookTest {
  private static final Webhook WEBHOOK = Webhook.withNewSecret("https://shop.invalid/secret-path");

  private final RestoreRig rig = new RestoreRig(3);
  private final List<String> said = new ArrayList<>();

  RestoreWebhookTest() throws IOException {
    rig.source.ask(CheckedLoad.put("acme", CheckedLoad.METER, PeriodKind.LIFETIME, 10));
    rig.source.ask(Request.Decide.charge("acme", "k", CheckedLoad.tokens(7)));
    RestoreTargetTest.makeToken(rig.source, "kept", "one");
    rig.source.admin(new AdminRequest.PutSetting(Webhook.SETTING, WEBHOOK.settingValue()));
    rig.backUp(false);
  }

  @Test
  void aRestoreBringsTheWebhookBackAndNamesOnlyItsHost() throws IOException {
    assertThat(restore(true).webhooks).containsExactly(WEBHOOK);
    assertThat(said).anyMatch(line -> line.endsWith("alerts will go to shop.invalid"));
  }

  @Test
  void aRehearsalLeavesOutOnlyTheWebhook() throws IOException {
    MemoryAccess copy = restore(false);

    assertThat(copy.webhooks).isEmpty();
    assertThat(said).noneMatch(line -> line.contains("alerts will go"));
    assertThat(copy.tokens).containsOnlyKeys("kept");
    assertThat(RestoreRig.figures(copy, "acme", rig.nowMs())).containsExactly(7L, 0L, 0L);
  }

  @Test
  void aClusterThatFoundedItselfGetsNoWebhookByDefault() throws IOException {
    assertThat(restore(null).webhooks).isEmpty();
    assertThat(said).anyMatch(line -> line.contains("sends no alerts"));
  }

  @Test
  void aRehearsalIsRefusedOnceAnEarlierRunHasBroughtTheWebhook() throws IOException {
    MemoryAccess copy = rig.newCluster(60_000);
    copy.admin(new AdminRequest.PutSetting(Webhook.SETTING, WEBHOOK.settingValue()));

    assertThatThrownBy(() -> restore(copy, false)).hasMessageContaining("already has the webhook");
  }

  private MemoryAccess restore(@Nullable Boolean keepsWebhook) throws IOException {
    return restore(rig.newCluster(60_000), keepsWebhook);
  }

  private MemoryAccess restore(MemoryAccess copy, @Nullable Boolean keepsWebhook)
      throws IOException {
    var options =
        new Restore.Options(
            List.of(),
            List.of(),
            false,
            Zones.UTC_ONLY,
            null,
            List.of(),
            0,
            false,
            0,
            keepsWebhook,
            Map.of());
    Restore.run(copy, rig.folder, options, said::add);
    return copy;
  }
}
