package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.TreeMap;

/**
 * What this node keeps on its disk about other nodes. It is empty before format 5.
 *
 * @param marks by node, for those that share a group with this one
 */
public record Testimony(TreeMap<Long, DiskMark> marks) {
  Testimony() {
    this(new TreeMap<>());
  }

  public Testimony copy() {
    var copy = new Testimony();
    copy.addAll(this);
    return copy;
  }

  void addAll(Testimony other) {
    marks.putAll(other.marks);
  }

  boolean isEmpty() {
    return marks.isEmpty();
  }

  void write(ByteWriter out) {
    out.list(marks.entrySet(), (mark, to) -> mark.getValue().write(to.fixed64(mark.getKey())));
  }

  static Testimony read(ByteReader in) {
    var testimony = new Testimony();
    for (int left = in.count(); left > 0; left--) {
      testimony.marks.put(in.fixed64(), DiskMark.read(in));
    }
    return testimony;
  }
}
