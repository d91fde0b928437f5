package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Peers;
import java.util.ArrayList;
import java.util.List;

/** Reads which calls a frame asks, for tests that count them. */
public final class CallNames {
  private CallNames() {}

  public static List<String> in(byte[] frame) {
    List<String> names = new ArrayList<>();
    PeerFrame.decode(frame)
        .readParts(
            frame,
            (topic, offset, length) -> {
              if (topic == Peers.Topic.CLUSTER) {
                names.add(name(new ByteReader(frame, offset, length)));
              }
            });
    names.removeIf(String::isEmpty);
    return names;
  }

  private static String name(ByteReader call) {
    call.fixed64();
    return call.string();
  }
}
