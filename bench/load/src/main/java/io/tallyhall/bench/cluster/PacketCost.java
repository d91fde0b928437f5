package io.tallyhall.bench.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Makes nodes on loopback pay for packets and syncs as small servers do. Needs Linux and cc. */
final class PacketCost {
  private static final String SOURCE = "packet-cost.c";
  private static final int MOST_PACKET_MICROS = 1_000;
  private static final int MOST_SYNC_MICROS = 1_000_000;

  private PacketCost() {}

  static void check(ClusterOptions options) {
    if (options.packetMicros < 0 || options.packetMicros > MOST_PACKET_MICROS) {
      throw new IllegalArgumentException("--packet-micros must be from 0 to " + MOST_PACKET_MICROS);
    } else if (options.syncMicros < 0 || options.syncMicros > MOST_SYNC_MICROS) {
      throw new IllegalArgumentException("--sync-micros must be from 0 to " + MOST_SYNC_MICROS);
    } else if (options.cluster != null && options.packetMicros + options.syncMicros > 0) {
      throw new IllegalArgumentException(
          "--packet-micros and --sync-micros need a cluster that bench starts");
    }
  }

  /** Builds the library in that folder, and returns the words that start a program with it. */
  static List<String> launcher(ClusterOptions options, Path dir)
      throws IOException, InterruptedException {
    if (options.packetMicros + options.syncMicros == 0) {
      return List.of();
    }
    Path source = Files.createDirectories(dir).toAbsolutePath().resolve(SOURCE);
    Path library = source.resolveSibling("packet-cost.so");
    try (InputStream text = PacketCost.class.getResourceAsStream("/io/tallyhall/bench/" + SOURCE)) {
      Files.copy(requireNonNull(text), source, StandardCopyOption.REPLACE_EXISTING);
    }
    Commands.run(
        List.of(
            "cc",
            "-O2",
            "-shared",
            "-fPIC",
            "-DPACKET_NANOS=" + options.packetMicros * 1_000L + "L",
            "-DSYNC_NANOS=" + options.syncMicros * 1_000L + "L",
            "-o",
            library.toString(),
            source.toString(),
            "-ldl"));
    return List.of("env", "LD_PRELOAD=" + library);
  }
}
