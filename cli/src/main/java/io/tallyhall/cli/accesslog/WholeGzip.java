package io.tallyhall.cli.accesslog;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Checks a gzipped file. The JDK's reader would stop in silence at a part with a bad header. */
final class WholeGzip extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private final FileChannel file;
  private long filledTo;

  private WholeGzip(FileChannel file) throws IOException {
    super(Channels.newInputStream(file.position(0)), 32 << 10);
    this.file = file;
  }

  /** Whether all its checksums are right, and nothing follows them. It leaves the file open. */
  static boolean is(FileChannel file) throws IOException {
    try {
      var unpacked = new WholeGzip(file);
      unpacked.transferTo(OutputStream.nullOutputStream());
      long end = unpacked.filledTo - unpacked.inf.getRemaining() + TRAILER_BYTES;
      unpacked.inf.end();
      return end == file.size();
    } catch (ZipException | EOFException e) {
      return false;
    }
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    filledTo = file.position();
  }
}
