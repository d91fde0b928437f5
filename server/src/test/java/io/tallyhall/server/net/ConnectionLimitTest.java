package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private static final long HEAP_BYTES = 40 << 20;

  private final List<Channel> accepted = new ArrayList<>();
  private long ownFiles = 100;
  private long nanos;

  @Test
  void connectionsBeyondThoseBeingRefusedAreClosedUnserved() throws IOException {
    fill(files(65_536).newPort(2, null));

    assertThat(accepted).hasSize(2 + 256).filteredOn(ConnectionLimit::isAdmitted).hasSize(2);
  }

  @Test
  void aNodeStaysBeyondTheLimitAndFreesItsPlaceAmongTheRefused() throws IOException {
    ConnectionLimit port = files(65_536).newPort(2, null);
    fill(port);
    Channel node = accepted.getLast();

    assertThat(ConnectionLimit.admitANode(node)).isTrue();
    assertThat(port.enter(new EmbeddedChannel())).isTrue();
    var _ = node.close();
    assertThat(port.enter(new EmbeddedChannel())).isFalse();
  }

  @Test
  void refusedCallersThatHaveGreetedGiveWayOnceThePlacesRunOut() throws IOException {
    ConnectionLimit port = files(65_536).newPort(2, null);
    fill(port);
    Channel farNode = accepted.get(2);
    accepted.subList(3, accepted.size()).forEach(ConnectionLimit::giveWayWhenFull);
    assertThat(accepted).allMatch(Channel::isOpen);

    assertThat(port.enter(new EmbeddedChannel())).isFalse();

    assertThat(port.enter(new EmbeddedChannel())).isTrue();
    assertThat(accepted).filteredOn(Channel::isOpen).hasSize(3);
    assertThat(ConnectionLimit.admitANode(farNode)).isTrue();
  }

  @Test
  void aCrowdThatNeverGreetsLeavesANodeAWayIn() throws IOException {
    ConnectionLimit port = files(65_536).newPort(2, null);
    fill(port);
    accepted.forEach(ConnectionLimit::awaitGreeting);
    Channel farNode =
        new EmbeddedChannel() {
          @Override
          protected SocketAddress remoteAddress0() {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
          }
        };

    assertThat(port.enter(farNode)).isTrue();
    ConnectionLimit.awaitGreeting(farNode);
    for (int i = 0; i < 1_000; i++) {
      accepted.add(new EmbeddedChannel());
      assertThat(port.enter(accepted.getLast())).isTrue();
      ConnectionLimit.awaitGreeting(accepted.getLast());
    }

    assertThat(ConnectionLimit.admitANode(farNode)).isTrue();
    assertThat(accepted).filteredOn(Channel::isOpen).hasSize(2 + 255);
  }

  @Test
  void aCrowdAtOnePortLeavesFilesForTheOthersAndForTheDisk() throws IOException {
    ConnectionRoom files = files(4_096);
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
  void aSmallHeapBoundsConnectionsByWhatTheyCost() throws IOException {
    ConnectionRoom room = files(65_536);
    ConnectionLimit peers = port(room);
    var jdkTls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK).build();
    ConnectionLimit http = room.newPort(10_000, jdkTls);

    fill(http);
    assertThat(http.open()).isBetween(3_000L, HEAP_BYTES / 11_000);
    fill(peers);
    assertThat(peers.open()).isBetween(100L, 300L);
  }

  @Test
  void aLimitThatLeavesNoRoomIsNamed() {
    assertThatThrownBy(() -> files(256)).hasMessageContainingAll("256 files", "ulimit -n");
  }

  private ConnectionRoom files(long limit) throws IOException {
    return new ConnectionRoom(
        new OpenFiles(limit, () -> ownFiles + accepted.size(), () -> nanos), HEAP_BYTES);
  }

  private static ConnectionLimit port(ConnectionRoom room) {
    return room.newPort(10_000, null);
  }

  private void fill(ConnectionLimit port) {
    for (Channel next; port.enter(next = new EmbeddedChannel()); ) {
      accepted.add(next);
    }
  }
}
