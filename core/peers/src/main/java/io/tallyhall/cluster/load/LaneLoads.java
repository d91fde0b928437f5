package io.tallyhall.cluster.load;

import io.tallyhall.cluster.net.Member;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the lanes of one node last told each other of their load. Any lane's thread may use it. */
public final class LaneLoads {
  /**
   * One lane's word.
   *
   * @param isolatedCalls a second, in its ranges that lie within one workspace
   */
  public record Lane(Member member, Load load, boolean overloaded, double isolatedCalls) {}

  private final AtomicReferenceArray<@Nullable Lane> lanes;

  public LaneLoads(int count) {
    lanes = new AtomicReferenceArray<>(count);
  }

  /** Returns the word of every lane that has told, in order. */
  public List<Lane> exchange(Lane own) {
    lanes.set(own.member().lane(), own);
    return IntStream.range(0, lanes.length())
        .mapToObj(lanes::get)
        .filter(Objects::nonNull)
        .toList();
  }
}
