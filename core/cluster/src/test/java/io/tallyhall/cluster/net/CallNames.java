package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Peers;
import java.util.List;

/** Reads which calls a frame asks, for tests that count them. */
public final class CallNames {
  private CallNames() {}

  public static List<String> in(byte[] frame) {
    return PeerFrame.decode(frame).parts().stream()
        .filter(part -> part.topic() == Peers.Topic.CLUSTER)
        .map(part -> name(new ByteReader(part.message())))
        .filter(name -> !name.isEmpty())
        .toList();
  }

  private static String name(ByteReader call) {
    call.fixed64();
    return call.string();
  }
}
