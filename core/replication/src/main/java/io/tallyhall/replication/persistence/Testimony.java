package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.TreeMap;

/**
 * What this node keeps on its disk about other nodes.
 *
 * @param marks by node, for those that share a group with this one
 * @param promises by group, the last that this node gave as its learner
 */
public record Testimony(TreeMap<Long, DiskMark> marks, TreeMap<Long, AlonePromise> promises) {
  Testimony() {
    this(new TreeMap<>(), new TreeMap<>());
  }

  public Testimony copy() {
    return new Testimony(new TreeMap<>(marks), new TreeMap<>(promises));
  }

  void addAll(Testimony other) {
    marks.putAll(other.marks);
    promises.putAll(other.promises);
  }

  boolean isEmpty() {
    return marks.isEmpty() && promises.isEmpty();
  }

  /** Release 0.5.0 ends it with two times, its own stamps and a list of nodes; here all are 0. */
  void write(ByteWriter out) {
    out.list(marks.entrySet(), (mark, to) -> mark.getValue().write(to.fixed64(mark.getKey())));
    out.list(promises.entrySet(), (one, to) -> one.getValue().write(to.fixed64(one.getKey())));
    out.varint(0).varint(0).varint(0).varint(0);
  }

  static Testimony read(ByteReader in) {
    var testimony = new Testimony();
    for (int left = in.count(); left > 0; left--) {
      testimony.marks.put(in.fixed64(), DiskMark.read(in));
    }
    for (int left = in.count(); left > 0; left--) {
      testimony.promises.put(in.fixed64(), AlonePromise.read(in));
    }
    in.varint();
    in.varint();
    DiskMark.runsOfStamps(in);
    in.list(ByteReader::fixed64);
    return testimony;
  }
}
