package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final List<Channel> accepted = new ArrayList<>();
  private long ownFiles = 100;
  private long nanos;

  @Test
  void connectionsBeyondThoseBeingRefusedAreClosedUnserved() throws IOException {
    fill(new ConnectionLimit(2, files(65_536)));

    assertThat(accepted).hasSize(2 + 256).filteredOn(ConnectionLimit::isAdmitted).hasSize(2);
  }

  @Test
  void aCrowdAtOnePortLeavesFilesForTheOthersAndForTheDisk() throws IOException {
    OpenFiles files = files(4_096);
    List<ConnectionLimit> ports = List.of(port(files), port(files), port(files));

    fill(ports.getFirst());
    assertThat(ports.getFirst().open()).isGreaterThan(2_048);
    assertThat(ConnectionLimit.isAdmitted(accepted.getLast())).as("told why").isFalse();
    ports.forEach(this::fill);

    assertThat(ports).allMatch(port -> port.open() > 200);
    assertThat(ownFiles + accepted.size()).isLessThanOrEqualTo(4_096 - 512);
  }

  @Test
  void theRoomFollowsTheNodesOwnFilesAndComesBack() throws IOException {
    ConnectionLimit port = port(files(4_096));
    fill(port);
    long before = port.open();
    ownFiles += 300;
    nanos += Duration.ofSeconds(5).toNanos();
    assertThat(port.enter(new EmbeddedChannel())).isFalse();

    accepted.forEach(Channel::close);
    accepted.clear();
    assertThat(port.open()).isZero();
    fill(port);
    assertThat(port.open()).isBetween(before - 300, before - 250);
  }

  @Test
  void aLimitThatLeavesNoRoomIsNamed() {
    assertThatThrownBy(() -> files(256)).hasMessageContainingAll("256 files", "ulimit -n");
  }

  private OpenFiles files(long limit) throws IOException {
    return new OpenFiles(limit, () -> ownFiles + accepted.size(), () -> nanos);
  }

  private static ConnectionLimit port(OpenFiles files) {
    return new ConnectionLimit(10_000, files);
  }

  private void fill(ConnectionLimit port) {
    for (Channel next; port.enter(next = new EmbeddedChannel()); ) {
      accepted.add(next);
    }
  }
}
