package io.tallyhall.cluster.operations;

import io.tallyhall.cluster.net.Member;
import java.util.Comparator;

/** A lane of a named node. One identity at a time has it. */
record Seat(String name, int lane) implements Comparable<Seat> {
  private static final Comparator<Seat> ORDER =
      Comparator.comparing(Seat::name).thenComparingInt(Seat::lane);

  static Seat of(Member member) {
    return new Seat(member.name(), member.lane());
  }

  @Override
  public int compareTo(Seat other) {
    return ORDER.compare(this, other);
  }
}
