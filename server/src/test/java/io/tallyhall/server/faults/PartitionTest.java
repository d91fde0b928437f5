package io.tallyhall.server.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.tallyhall.platform.Network;
import io.tallyhall.server.faults.Partition.From;
import io.tallyhall.server.net.FrameFilter;
import io.tallyhall.wire.ByteSink;
import io.tallyhall.wire.Frames;
import io.tallyhall.wire.Hello;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest {
  private final Partition partition = new Partition();
  private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());

  @ParameterizedTest
  @CsvSource({
    "NONE, client, 1", "SERVERS, client, 1", "CLIENTS, client, 0", "ALL, client, 0",
    "NONE, node, 1", "SERVERS, node, 0", "CLIENTS, node, 1", "ALL, node, 0"
  })
  void binaryFramesAreLostBothWaysByTheSideThatTheHelloNames(From from, String token, int passed) {
    partition.set(from);
    FrameFilter filter = partition.binaryFilter("node");
    List<Integer> read = new ArrayList<>();
    List<Integer> written = new ArrayList<>();
    ByteSink inbound = filter.inbound((_, _, length) -> read.add(length));
    byte[] hello = Hello.of(token).toFrame();

    inbound.write(hello, Frames.LENGTH_BYTES, hello.length - Frames.LENGTH_BYTES);
    inbound.write(new byte[4], 0, 4);
    filter.outbound((_, _, length) -> written.add(length)).write(new byte[4], 0, 4);

    assertThat(read).hasSize(1 + passed);
    assertThat(written).hasSize(passed);
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, /v1/charge, true",
    "SERVERS, /v1/charge, true",
    "CLIENTS, /v1/charge, false",
    "ALL, /v1/charge, false",
    "ALL, /v1/testing/partition, true"
  })
  void httpRequestsAreLostExceptThoseThatControlFaults(From from, String uri, boolean passes) {
    partition.set(from);
    partition.filterHttp(channel, "/v1/testing/");
    channel.writeInbound(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, uri));
    assertThat(channel.inboundMessages().peek() instanceof HttpRequest).isEqualTo(passes);
  }

  @ParameterizedTest
  @CsvSource({"NONE, 2", "SERVERS, 0", "CLIENTS, 2", "ALL, 0"})
  void peersFramesAreLostBothWays(From from, int passed) {
    partition.set(from);
    List<byte[]> frames = new ArrayList<>();
    partition.toPeers((_, _, frame) -> frames.add(frame)).send("a", Network.Lane.BULK, new byte[1]);
    partition.<byte[]>fromPeers(frames::add).accept(new byte[1]);
    assertThat(frames).hasSize(passed);
  }
}
