package io.tallyhall.ledger.budget;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schedules of home's wallets, oldest first. Every deleted limit may have one, so they are
 * found by its id.
 */
final class WalletSchedules {
  static final WalletSchedules NONE = new WalletSchedules(List.of());

  final List<WalletSchedule> all;
  private final @Nullable WalletSchedule[] byLimit;

  private WalletSchedules(List<WalletSchedule> schedules) {
    all = List.copyOf(schedules);
    byLimit =
        new WalletSchedule[all.stream().mapToInt(schedule -> schedule.limit + 1).max().orElse(0)];
    all.forEach(schedule -> byLimit[schedule.limit] = schedule);
  }

  static WalletSchedules of(List<WalletSchedule> schedules) {
    return schedules.isEmpty() ? NONE : new WalletSchedules(schedules);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  Stream<WalletSchedule> stream() {
    return all.stream();
  }

  /** The one whose {@link WalletSchedule#limit} that is. */
  @Nullable WalletSchedule namedBy(int limit) {
    return limit < byLimit.length ? byLimit[limit] : null;
  }

  WalletSchedules plus(WalletSchedule added) {
    return new WalletSchedules(Stream.concat(stream(), Stream.of(added)).toList());
  }

  WalletSchedules copy() {
    return isEmpty() ? NONE : new WalletSchedules(stream().map(WalletSchedule::copy).toList());
  }
}
