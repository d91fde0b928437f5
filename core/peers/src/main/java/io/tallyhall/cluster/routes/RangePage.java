package io.tallyhall.cluster.routes;

import io.tallyhall.cluster.net.Member;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some descriptors, with the members that they name. */
public record RangePage(List<RangeDescriptor> ranges, List<Member> members) {
  public static RangePage of(
      List<RangeDescriptor> ranges, Function<Long, @Nullable Member> members) {
    return new RangePage(
        ranges,
        ranges.stream()
            .flatMap(range -> range.nodes().stream())
            .distinct()
            .map(members)
            .filter(Objects::nonNull)
            .toList());
  }
}
