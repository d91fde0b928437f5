package io.tallyhall.server.gateway;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.server.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.zip.CRC32C;

/** Small files that are written whole, with a checksum. */
final class CheckedFiles {
  private CheckedFiles() {}

  static Path write(Path folder, String name, ByteWriter content) throws IOException {
    byte[] bytes = content.toArray();
    byte[] checked = new ByteWriter().bytes(bytes).fixed64(checksum(bytes)).toArray();
    Path file = DurableFiles.createFolder(folder).resolve(name);
    try {
      DurableFiles.replace(file, Base64.getEncoder().encodeToString(checked));
    } finally {
      Files.deleteIfExists(DurableFiles.draftOf(file));
    }
    return file;
  }

  /** Throws an unchecked exception if the file is damaged. */
  static ByteReader read(Path file) throws IOException {
    var in = new ByteReader(Base64.getDecoder().decode(Files.readAllBytes(file)));
    byte[] bytes = in.bytes();
    if (in.fixed64() != checksum(bytes)) {
      throw new IllegalArgumentException("its checksum is wrong");
    }
    return new ByteReader(bytes);
  }

  private static long checksum(byte[] bytes) {
    var sum = new CRC32C();
    sum.update(bytes);
    return sum.getValue();
  }
}
