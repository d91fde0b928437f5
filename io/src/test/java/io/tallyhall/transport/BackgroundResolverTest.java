package io.tallyhall.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackgroundResolverTest {
  @Test
  void connectionsTakeANamesAddressesInTurn() {
    List<InetAddress> all =
        Stream.of("127.0.0.1", "::1", "127.0.0.2")
            .map(NetUtil::createInetAddressFromIpAddressString)
            .toList();
    assertThat(Stream.generate(() -> BackgroundResolver.SHARED.inTurn("nodes", all)).limit(3))
        .containsExactly(all.get(0), all.get(2), all.get(0));
  }
}
