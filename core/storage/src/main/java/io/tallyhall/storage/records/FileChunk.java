package io.tallyhall.storage.records;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;

/**
 * A piece of a copy by files, from cluster format 6. The first has only the {@link Plan}. Then each
 * file is a {@link Begin}, its blocks, perhaps its filter, and an {@link End}.
 *
 * @param number counts a copy's chunks from 0
 */
record FileChunk(long number, List<Item> items) {
  /** It follows the versions of an {@link ExportChunk}. */
  private static final int VERSION = 3;

  sealed interface Item {}

  /** About what the files will take. The source lacks older records because they expired. */
  record Plan(int files, long diskBytes, long memoryBytes, long forgottenThroughMs)
      implements Item {}

  /**
   * @param records exact if the filter comes too
   * @param filterBytes 0 if the taker must build the filter
   * @param fingerprint 0 if the file has bad blocks
   * @param ageMs in running time
   */
  record Begin(
      Window window, boolean closed, int records, int filterBytes, long fingerprint, long ageMs)
      implements Item {}

  record Block(ByteSlice bytes) implements Item {}

  record FilterPart(byte[] bytes) implements Item {}

  /** A file that came with its filter must have this {@link FileSummary#checksum}. */
  record End(int checksum) implements Item {}

  static boolean isOne(byte[] encoded) {
    return encoded.length > 0 && encoded[0] == VERSION;
  }

  /** Encodes each item as it comes, into a buffer that serves one chunk after another. */
  static final class Writer {
    private final ByteWriter out = new ByteWriter();

    void begin(long number) {
      out.clear();
      out.u8(VERSION).varint(number);
    }

    void add(Item item) {
      writeItem(item, out);
    }

    int size() {
      return out.size();
    }

    byte[] end() {
      return out.fixed64(checksum(out.array(), out.size())).toArray();
    }
  }

  static FileChunk decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.u8() != VERSION) {
      throw new MalformedException("it has an unknown version");
    }
    FileChunk chunk = new FileChunk(in.varint(), new ArrayList<>());
    while (in.remaining() > Long.BYTES) {
      chunk.items.add(readItem(in));
    }
    if (checksum(bytes, bytes.length - in.remaining()) != in.fixed64()) {
      throw new MalformedException("it fails its checksum");
    }
    return chunk;
  }

  private static void writeItem(Item item, ByteWriter out) {
    switch (item) {
      case Plan plan ->
          out.u8(0)
              .varint(plan.files())
              .varint(plan.diskBytes())
              .varint(plan.memoryBytes())
              .varint(plan.forgottenThroughMs());
      case Begin file -> {
        out.u8(1).varint(file.window().startMs()).varint(file.window().level()).bool(file.closed());
        out.varint(file.records()).varint(file.filterBytes());
        out.fixed64(file.fingerprint()).varint(file.ageMs());
      }
      case Block block -> block.bytes().write(out.u8(2));
      case FilterPart part -> out.u8(3).bytes(part.bytes());
      case End end -> out.u8(4).varint(Integer.toUnsignedLong(end.checksum()));
    }
  }

  private static Item readItem(ByteReader in) {
    return switch (in.u8()) {
      case 0 -> new Plan(in.upTo(Integer.MAX_VALUE), in.varint(), in.varint(), in.varint());
      case 1 ->
          new Begin(
              new Window(in.varint(), in.upTo(Window.MAX_LEVEL)),
              in.bool(),
              in.upTo((int) RecordFile.MAX_RECORDS),
              in.upTo(Integer.MAX_VALUE),
              in.fixed64(),
              in.varint());
      case 2 -> new Block(in.slice());
      case 3 -> new FilterPart(in.bytes());
      case 4 -> new End((int) in.varint());
      default -> throw new MalformedException("it has an unknown item");
    };
  }

  /** Not the blocks' own kind of checksum, which would largely cancel out over them. */
  private static long checksum(byte[] bytes, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
