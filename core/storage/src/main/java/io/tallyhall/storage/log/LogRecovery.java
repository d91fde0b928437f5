package io.tallyhall.storage.log;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DiskFailures;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the log at start-up. A frame is synced before the next is written, so only the last can be
 * torn: a gap in the numbers before a good frame is damage.
 */
final class LogRecovery {
  final List<Segment> segments = new ArrayList<>();
  long end;
  boolean damaged;

  private final SharedLog.Replay replay;

  LogRecovery(Disk disk, long from, SharedLog.Replay replay) throws IOException {
    this.replay = replay;
    end = from;
    for (long number : Segment.NAMES.list(disk)) {
      try (Disk.File file = disk.open(Segment.NAMES.of(number))) {
        // What a killed process wrote is about to be trusted.
        DiskFailures.sync(file);
        byte[] content = new byte[Math.toIntExact(file.size())];
        file.read(0, ByteBuffer.wrap(content));
        segments.add(scan(number, content));
      }
    }
  }

  private Segment scan(long number, byte[] content) {
    Segment segment = new Segment(number, content.length);
    for (int offset = 0; offset <= content.length - Frame.HEADER_BYTES; ) {
      Frame frame = Frame.at(content, number, offset);
      if (frame == null) {
        offset++;
        continue;
      }
      offset += Frame.HEADER_BYTES;
      accept(frame, new ByteReader(content, offset, frame.bodyBytes()));
      offset += frame.bodyBytes();
      segment.usedBytes = offset;
      segment.end = Math.max(segment.end, frame.end());
    }
    return segment;
  }

  private void accept(Frame frame, ByteReader body) {
    damaged |= frame.first() > end;
    if (!damaged && frame.end() > end) {
      for (long number = frame.first(); number < frame.end(); number++) {
        byte[] record = body.bytes();
        if (number >= end) {
          replay.record(number, record);
        }
      }
    }
    end = Math.max(end, frame.end());
  }
}
