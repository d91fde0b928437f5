package io.tallyhall.fuzz;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** Finds inputs that a decoder accepts by trying it at every offset of real traffic. */
final class Samples {
  private static final int MAX_SAMPLES = 24;
  private static final int ENOUGH_ACCEPTED = 2_000;

  private Samples() {}

  /** The longest, one of each length. */
  static List<byte[]> find(Decoder decoder, List<byte[]> traffic) {
    TreeMap<Integer, byte[]> byLength = new TreeMap<>();
    boolean json = decoder.name().startsWith(Decoders.JSON_PREFIX);
    int accepted = 0;
    for (byte[] message : traffic) {
      // Once it has accepted plenty, the starts of messages are all that is worth trying.
      for (int from = 0; from < (accepted < ENOUGH_ACCEPTED ? message.length : 1); from++) {
        if (!json || message[from] == '{') {
          Optional<byte[]> sample =
              decoder.check(Arrays.copyOfRange(message, from, message.length));
          accepted += sample.isPresent() ? 1 : 0;
          sample.ifPresent(bytes -> byLength.putIfAbsent(bytes.length, bytes));
        }
      }
    }
    return byLength.descendingMap().values().stream().limit(MAX_SAMPLES).toList();
  }
}
