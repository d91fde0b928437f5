package io.tallyhall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundResolverTest {
  private static final List<InetAddress> ALL =
      Stream.of("127.0.0.1", "::1", "127.0.0.2")
          .map(NetUtil::createInetAddressFromIpAddressString)
          .toList();

  @Test
  void connectionsTakeANamesAddressesInTurn() {
    assertThat(nextThree(InetSocketAddress.createUnresolved("nodes", 1)))
        .containsExactly(ALL.get(0), ALL.get(2), ALL.get(0));
  }

  @Test
  void afterAFailureTheyTryTheOtherFamilyToo() {
    InetSocketAddress remote = InetSocketAddress.createUnresolved("nodes", 2);
    nextThree(remote);
    BackgroundResolver.SHARED.note(remote, null);
    assertThat(nextThree(remote)).containsExactlyInAnyOrderElementsOf(ALL);
    assertThat(nextThree(InetSocketAddress.createUnresolved("nodes", 3)))
        .doesNotContain(ALL.get(1));

    BackgroundResolver.SHARED.note(remote, ALL.get(1));
    assertThat(nextThree(remote)).containsOnly(ALL.get(1));
  }

  private static List<InetAddress> nextThree(InetSocketAddress remote) {
    return Stream.generate(() -> BackgroundResolver.SHARED.inTurn(remote, ALL)).limit(3).toList();
  }
}
