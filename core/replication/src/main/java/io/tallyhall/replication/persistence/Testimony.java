package io.tallyhall.replication.persistence;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What this node keeps on its disk about other nodes, and to answer them. Release 0.4.0 skips it,
 * and drops it with its next checkpoint.
 *
 * @param marks by node, for those that share a group with this one
 * @param promises by group, the last that this node gave as its learner
 * @param runs its own, against which it weighs what they remember
 * @param lacking peers that have lacked the run which it remembered, while a fork is not ruled out
 */
public record Testimony(
    TreeMap<Long, DiskMark> marks,
    TreeMap<Long, AlonePromise> promises,
    RunHistory runs,
    TreeSet<Long> lacking) {
  Testimony() {
    this(new TreeMap<>(), new TreeMap<>(), new RunHistory(), new TreeSet<>());
  }

  public Testimony copy() {
    var copy = new Testimony();
    copy.addAll(this);
    return copy;
  }

  void addAll(Testimony other) {
    marks.putAll(other.marks);
    promises.putAll(other.promises);
    runs.addAll(other.runs);
    lacking.addAll(other.lacking);
  }

  boolean isEmpty() {
    return marks.isEmpty() && promises.isEmpty() && runs.isEmpty() && lacking.isEmpty();
  }

  void write(ByteWriter out) {
    out.list(marks.entrySet(), (mark, to) -> mark.getValue().write(to.fixed64(mark.getKey())));
    out.list(promises.entrySet(), (one, to) -> one.getValue().write(to.fixed64(one.getKey())));
    runs.write(out);
    out.list(lacking, (node, to) -> to.fixed64(node));
  }

  static Testimony read(ByteReader in) {
    var testimony = new Testimony();
    for (int left = in.count(); left > 0; left--) {
      testimony.marks.put(in.fixed64(), DiskMark.read(in));
    }
    for (int left = in.count(); left > 0; left--) {
      testimony.promises.put(in.fixed64(), AlonePromise.read(in));
    }
    testimony.runs.read(in);
    testimony.lacking.addAll(in.list(ByteReader::fixed64));
    return testimony;
  }
}
