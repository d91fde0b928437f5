package io.tallyhall.cluster.net;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.KnownLives.Known;
import io.tallyhall.platform.Life;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What a frame says of lives, from format 6.
 *
 * <pre>
 * life:8 toLife:8 version:8 heard:8 count:2 (node:8 place:8 start:8 number:8 recalled:1)*
 * </pre>
 *
 * @param life the sender's {@link Life#number}
 * @param toLife the addressee's, or 0 if the sender knows none
 * @param version of the sender's list of lives
 * @param heard the version of the addressee's list that the sender has
 * @param list empty if the addressee has that version
 */
record LifeStamp(long life, long toLife, long version, long heard, List<Row> list) {
  private static final int HEAD_BYTES = 4 * Long.BYTES + Short.BYTES;
  private static final int ROW_BYTES = 4 * Long.BYTES + 1;

  record Row(long node, Known known) {}

  int bytes() {
    return HEAD_BYTES + ROW_BYTES * list.size();
  }

  void write(ByteBuffer out) {
    out.putLong(life).putLong(toLife).putLong(version).putLong(heard).putShort((short) list.size());
    for (Row row : list) {
      Life its = row.known().life();
      out.putLong(row.node()).putLong(its.place()).putLong(its.start()).putLong(its.number());
      out.put((byte) (row.known().recalled() ? 1 : 0));
    }
  }

  static LifeStamp read(ByteBuffer in) {
    require(in, HEAD_BYTES);
    return new LifeStamp(in.getLong(), in.getLong(), in.getLong(), in.getLong(), rows(in));
  }

  private static List<Row> rows(ByteBuffer in) {
    int count = Short.toUnsignedInt(in.getShort());
    if (count == 0) {
      return List.of();
    }
    require(in, ROW_BYTES * count);
    List<Row> rows = new ArrayList<>(count);
    while (rows.size() < count) {
      long node = in.getLong();
      var life = new Life(in.getLong(), in.getLong(), in.getLong());
      rows.add(new Row(node, new Known(life, in.get() != 0)));
    }
    return rows;
  }

  private static void require(ByteBuffer in, int bytes) {
    if (in.remaining() < bytes) {
      throw new MalformedException("a frame ends too early");
    }
  }
}
