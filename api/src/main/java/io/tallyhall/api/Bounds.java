package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** An interval of positions, with both ends included. */
public record Bounds(Position first, Position last) {
  public static final Bounds ALL = new Bounds(Position.MIN, Position.MAX);

  /** Every position of the workspace that {@code position} lies in. */
  public static Bounds ofWorkspace(Position position) {
    return new Bounds(position.firstOfWorkspace(), position.lastOfWorkspace());
  }

  /** Every position of the subject that {@code position} lies with. */
  public static Bounds ofSubject(Position position) {
    return new Bounds(position.firstOfSubject(), position.lastOfSubject());
  }

  public boolean contains(Position position) {
    return first.compareTo(position) <= 0 && position.compareTo(last) <= 0;
  }

  public boolean covers(Bounds other) {
    return contains(other.first) && contains(other.last);
  }

  public boolean overlaps(Bounds other) {
    return first.compareTo(other.last) <= 0 && other.first.compareTo(last) <= 0;
  }

  /** What lies before the other, and what lies after it. */
  public List<Bounds> without(Bounds other) {
    if (!overlaps(other)) {
      return List.of(this);
    }
    List<Bounds> rest = new ArrayList<>();
    if (first.compareTo(other.first) < 0) {
      rest.add(new Bounds(first, other.first.previous()));
    }
    if (last.compareTo(other.last) > 0) {
      rest.add(new Bounds(other.last.next(), last));
    }
    return rest;
  }

  /** The two must overlap. */
  public Bounds intersect(Bounds other) {
    return new Bounds(
        contains(other.first) ? other.first : first, contains(other.last) ? other.last : last);
  }

  public boolean withinOneWorkspace() {
    return first.workspace() == last.workspace();
  }

  /** In workspaces, so a slice's is the part of the keys that it has. */
  public double width() {
    long workspaces = last.workspace() - first.workspace();
    double keys = (last.keyHigh() >>> 11) - (first.keyHigh() >>> 11) + 1;
    return (workspaces < 0 ? workspaces + 0x1p64 : workspaces) + keys * 0x1p-53;
  }

  /** Whether it ends with the home of a workspace that has other ranges. */
  public boolean endsInASplitHome() {
    return !last.equals(last.lastOfWorkspace()) && contains(last.firstOfWorkspace());
  }

  public void write(ByteWriter out) {
    first.write(out);
    last.write(out);
  }

  public static Bounds read(ByteReader in) {
    return new Bounds(Position.read(in), Position.read(in));
  }
}
