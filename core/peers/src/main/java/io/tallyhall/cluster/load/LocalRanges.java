package io.tallyhall.cluster.load;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.LedRange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the cluster needs to know of the ranges' contents on this node. */
public interface LocalRanges {
  /** Null unless this node serves the range. */
  @Nullable LedRange led(long group);

  /** The ranges served here whose rate of requests may be above zero. */
  List<Long> active();

  long bytesWithin(Bounds bounds);

  /** How many such bytes this node can hold in all, by its disk or its index memory. */
  long capacityBytes();

  /** A position that about halves those bytes. */
  Optional<Position> midpoint(Bounds bounds);

  /** The latest time that any replica here has applied; 0 if none has been used. */
  long latestStampMs();

  boolean hasRoom();

  /** Without one, nobody can make a new connection to call them. */
  boolean hasValidCertificate();

  /** Whether that node has failed to greet at that binary address while this was being asked. */
  boolean cannotForwardTo(String name, String address);

  /** Whether a range has lately had more requests than it could decide. */
  boolean isOverloaded();
}
