package io.tallyhall.replication.state;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The one log entry that narrows a parent and makes its children.
 *
 * @param format the last byte, which version 1 did not have
 */
public record Split(long firstLeader, List<Child> children, int format) {
  private static final int FORMAT = 2;

  /** Group ids stay exact as JSON numbers. */
  private static final long GROUP_BOUND = 1L << 53;

  public record Child(long group, Bounds bounds) {}

  /** Whether the points lie inside the bounds, ascend, and are where a state machine can cut. */
  public static boolean fits(Bounds bounds, List<Position> points) {
    Position previous = bounds.first();
    for (Position point : points) {
      if (point.keyLow() != 0 || point.compareTo(previous) <= 0 || !bounds.contains(point)) {
        return false;
      }
      previous = point;
    }
    return !points.isEmpty() && points.size() <= Groups.MAX_SPLIT_CHILDREN;
  }

  public static Split at(
      Bounds bounds, List<Position> points, long firstLeader, RandomGenerator random) {
    List<Child> children = new ArrayList<>();
    for (int i = 0; i < points.size(); i++) {
      Position last = i + 1 < points.size() ? points.get(i + 1).previous() : bounds.last();
      children.add(new Child(random.nextLong(1, GROUP_BOUND), new Bounds(points.get(i), last)));
    }
    return new Split(firstLeader, children, FORMAT);
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().fixed64(firstLeader).varint(children.size());
    for (Child child : children) {
      child.bounds().write(out.fixed64(child.group()));
    }
    return out.u8(format).toArray();
  }

  public static Split decode(byte[] command) {
    ByteReader in = new ByteReader(command);
    return new Split(
        in.fixed64(),
        in.list(_ -> new Child(in.fixed64(), Bounds.read(in))),
        in.remaining() == 0 ? 1 : in.upTo(FORMAT));
  }
}
