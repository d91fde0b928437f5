package io.tallyhall.ledger.budget;

import io.tallyhall.api.Alert;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's alerts, which only its home has.
 *
 * @param unsent those that no receiver is known to have taken, oldest first
 */
public record Alerts(List<AlertWatch> watches, List<Alert> unsent) {
  public static final Alerts NONE = new Alerts(List.of(), List.of());

  static final int WATCH_BYTES = 128;

  /** With its texts, and what the leader notes of it. */
  public static final int ALERT_BYTES = 640;

  public Alerts {
    if (!(watches instanceof WatchList)) {
      watches =
          watches.size() < WatchList.LEAST_SIZE ? List.copyOf(watches) : new WatchList(watches);
    }
    unsent = List.copyOf(unsent);
  }

  public boolean isEmpty() {
    return watches.isEmpty() && unsent.isEmpty();
  }

  public @Nullable AlertWatch watchOf(int limit, Allotment period) {
    if (watches instanceof WatchList many) {
      return many.find(new Budget(limit, period.period().startMs()));
    }
    for (int i = watches.size() - 1; i >= 0; i--) {
      if (watches.get(i).budget().isOf(limit, period)) {
        return watches.get(i);
      }
    }
    return null;
  }

  /** The start of that limit's first ended period that is yet to be told as final. */
  long untoldFromMs(int limit) {
    return watches.stream()
        .filter(watch -> watch.budget().limit() == limit && watch.history().listAtEnd() != null)
        .mapToLong(watch -> watch.budget().periodStartMs())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * After a period's limit has changed as of that instant. A look could not tell a late change from
   * credit that has moved on, so it would go by the limit from before. From cluster format 8.
   */
  public static void followLateChange(Account home, int limit, long asOfMs, long entryMs) {
    Allotment pool = home.peek(limit, asOfMs);
    AlertWatch watch = home.alerts().watchOf(limit, pool);
    if (watch != null && pool.period().endMs() <= entryMs && home.limitSet().limit(limit).live()) {
      long cap = pool.pool().cap() + watch.history().takenOver();
      var followed = List.of(watch.withCap(cap, home.roomVersion(), true));
      home.setAlerts(home.alerts().plus(new Alerts(followed, List.of())));
    }
  }

  public Alerts without(Set<Position> ids) {
    return new Alerts(watches, unsent.stream().filter(alert -> !ids.contains(alert.id())).toList());
  }

  /** The others replace those of the same period or id. */
  public Alerts plus(Alerts others) {
    Set<Budget> replaced =
        others.watches.stream().map(AlertWatch::budget).collect(Collectors.toSet());
    return new Alerts(
        Stream.concat(
                watches.stream().filter(watch -> !replaced.contains(watch.budget())),
                others.watches.stream())
            .toList(),
        Stream.concat(unsent.stream(), others.unsent.stream()).distinct().toList());
  }

  Footprint footprint() {
    return new Footprint(
        (long) WATCH_BYTES * watches.size() + (long) ALERT_BYTES * unsent.size(), 0, 0, 0, 0, 0);
  }

  /** Each watch or alert may begin a new piece. */
  public void write(Supplier<ByteWriter> pieces) {
    pieces.get().varint(watches.size());
    watches.forEach(watch -> watch.write(pieces.get()));
    pieces.get().varint(unsent.size());
    unsent.forEach(alert -> alert.write(pieces.get()));
  }

  public static Alerts read(Supplier<ByteReader> pieces) {
    return new Alerts(readAll(pieces, AlertWatch::read), readAll(pieces, Alert::read));
  }

  private static <T> List<T> readAll(Supplier<ByteReader> pieces, Function<ByteReader, T> read) {
    List<T> all = new ArrayList<>();
    for (int left = pieces.get().upTo(Integer.MAX_VALUE); left > 0; left--) {
      all.add(read.apply(pieces.get()));
    }
    return all;
  }
}
