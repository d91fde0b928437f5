package io.tallyhall.cli.accesslog;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Reads the lines of one plain or gzipped file. It stays that file, whatever is renamed. */
final class LogFile implements Closeable {
  private static final Pattern PACKED_OTHERWISE = Pattern.compile(".*\\.(bz2|lz4|xz|zip|zst)");

  private static final String DAMAGED = "it is damaged or cut short, so its lines cannot be read";

  private final FileChannel channel;
  private final boolean isGzipped;
  private final byte[] buffer = new byte[32 << 10];
  private @Nullable InputStream in;
  private int next;
  private int filled;
  private long offset;
  private final boolean isPackedOtherwise;
  private @Nullable String damage;

  LogFile(Path path) throws IOException {
    channel = FileChannel.open(path);
    var start = ByteBuffer.allocate(Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try {
      channel.read(start, 0);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    // nginx can gzip a log under any name.
    isGzipped = start.getChar(0) == GZIPInputStream.GZIP_MAGIC || path.toString().endsWith(".gz");
    isPackedOtherwise = PACKED_OTHERWISE.matcher(path.toString()).matches();
  }

  boolean isPacked() {
    return isGzipped || isPackedOtherwise;
  }

  /**
   * Call it before reading. A changed bit can turn lines into other valid ones, and gzip's checksum
   * comes last. So a damaged file gives no line at all.
   */
  void check(boolean mayBeNew) throws IOException {
    if (isPackedOtherwise) {
      damage = "it is compressed, and not with gzip";
    } else if (isGzipped && !(mayBeNew && channel.size() == 0) && !WholeGzip.is(channel)) {
      damage = DAMAGED;
    }
  }

  /** Why its lines cannot be read, if so. */
  @Nullable String damage() {
    return damage;
  }

  void seek(long to) {
    in = null;
    next = 0;
    filled = 0;
    offset = to;
  }

  @Nullable LogLine lineAt(long start) throws IOException {
    seek(start);
    return nextLine();
  }

  @Nullable LogLine lastWholeLine() throws IOException {
    seek(isPacked() ? 0 : Math.max(0, channel.size() - 2L * LogLine.MOST_BYTES));
    LogLine last = null;
    for (LogLine line; (line = nextLine()) != null && line.isWhole(); ) {
      last = line;
    }
    return last;
  }

  /** Null at the end. */
  @Nullable LogLine nextLine() throws IOException {
    long start = offset;
    var bytes = new ByteArrayOutputStream(256);
    while (next < filled || fill()) {
      byte read = buffer[next++];
      offset++;
      if (read == '\n') {
        return new LogLine(start, offset, bytes.toByteArray(), true);
      }
      // A power cut leaves zeros, and so does emptying a file whose writer does not append.
      if ((read != 0 || bytes.size() > 0) && bytes.size() <= LogLine.MOST_BYTES) {
        bytes.write(read);
      }
    }
    return bytes.size() == 0 ? null : new LogLine(start, offset, bytes.toByteArray(), false);
  }

  private boolean fill() throws IOException {
    if (damage != null || (isGzipped && channel.size() == 0)) {
      return false;
    }
    try {
      if (in == null) {
        in = Channels.newInputStream(channel.position(isGzipped ? 0 : offset));
        if (isGzipped) {
          in = new GZIPInputStream(in, buffer.length);
          // One call skips 2 GiB at most, and nothing at the end.
          for (long left = offset, skipped = 1; left > 0 && skipped > 0; left -= skipped) {
            skipped = in.skip(left);
          }
        }
      }
      next = 0;
      filled = in.read(buffer);
      return filled > 0;
    } catch (ZipException | EOFException e) {
      damage = DAMAGED;
      filled = 0;
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
