package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrialSettingsTest {
  private final TestCluster cluster = TestCluster.ready(3);

  @Test
  void aTrialsFolderSpreadsNoneOfItsSettings() {
    cluster.run(3_000);
    cluster.nodes.forEach(TestNode::kill);
    List<MemoryDisk> real = cluster.nodes.stream().map(node -> node.disk.copy()).toList();
    startAndPut("trial", 5);
    cluster.nodes.forEach(TestNode::kill);
    TestNode third = cluster.node("n3");
    MemoryDisk tried = third.disk;
    cluster.nodes.forEach(node -> node.disk = real.get(cluster.nodes.indexOf(node)));
    startAndPut("real", 1);

    third.kill();
    third.disk = tried;
    third.start();
    cluster.run(5_000);
    assertThat(third.cluster.isReady()).isFalse();
    third.kill();
    cluster.run(3_000);

    for (TestNode node : cluster.running()) {
      assertThat(node.cluster.sharedSettings().values()).containsOnlyKeys("real0");
      assertThat(node.cluster.base().settings.isUpToDate()).isTrue();
    }
  }

  private void startAndPut(String prefix, int count) {
    cluster.startAll();
    for (int i = 0; i < count; i++) {
      var change = new AdminRequest.PutSetting(prefix + i, "value");
      cluster.admin(cluster.node("n1"), change, AdminReply.Done.class);
    }
    cluster.run(3_000);
  }
}
