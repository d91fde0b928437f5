package io.tallyhall.fuzz;

import io.tallyhall.api.bytes.ByteWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Jazzer's entry point. An input's first byte picks the decoder. */
public final class FuzzTarget {
  private static final List<Decoder> DECODERS = Decoders.all();

  private FuzzTarget() {}

  /** Finding the decoders takes seconds, which must not count against the first input. */
  public static void fuzzerInitialize() {
    System.out.println(DECODERS.size() + " decoders");
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length > 0) {
      DECODERS
          .get(Byte.toUnsignedInt(input[0]) % DECODERS.size())
          .check(Arrays.copyOfRange(input, 1, input.length));
    }
  }

  /** Writes a starting corpus into the folder that is named. */
  public static void main(String[] arguments) throws IOException {
    Path corpus = Files.createDirectories(Path.of(arguments[0]));
    List<byte[]> traffic = SampleTraffic.record();
    for (int i = 0; i < DECODERS.size(); i++) {
      for (byte[] sample : Samples.find(DECODERS.get(i), traffic)) {
        Files.write(
            corpus.resolve(i + "-" + sample.length),
            new ByteWriter().u8(i).raw(sample, 0, sample.length).toArray());
      }
    }
  }
}
