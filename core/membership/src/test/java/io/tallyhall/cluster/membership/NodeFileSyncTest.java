package io.tallyhall.cluster.membership;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.fake.FakeMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;

class NodeFileSyncTest {
  @Test
  void aFailedSyncStopsTheNode() throws IOException {
    FakeMachine machine = new FakeMachine(1);
    Member profile = new Member(0, 0, "n1", "", "", "", "", "", 0, 0, 1);
    NodeFile file = NodeFile.open(machine.environment(), profile);

    machine.disk().failNextSync();
    file.saveAsDisplaced();

    assertThatThrownBy(machine.workers()::runAll).isInstanceOf(UncheckedIOException.class);
  }
}
