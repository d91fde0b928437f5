package io.tallyhall.cluster.identity;

import static java.util.stream.Collectors.joining;

import io.tallyhall.cluster.admin.AdminReply.Wait;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Timers;
import java.util.Map;
import java.util.TreeMap;

/** Members that call from an address that is not accepted, so that {@code status} can say so. */
final class WaitingMoves {
  private static final int MAX_CALLERS = 256;

  private record Call(Member from, long millis) {}

  private final Timers timers;
  private final AddressBook book;
  private final Map<String, Call> callsByName = new TreeMap<>();

  WaitingMoves(Timers timers, AddressBook book) {
    this.timers = timers;
    this.book = book;
  }

  void calledBy(Member asker) {
    Call call = new Call(asker, timers.nowMillis());
    if (isWaiting(call)) {
      callsByName.values().removeIf(earlier -> !isWaiting(earlier));
      if (callsByName.size() < MAX_CALLERS) {
        callsByName.put(asker.name(), call);
      }
    }
  }

  Wait explain(Wait wait) {
    String moves =
        callsByName.values().stream()
            .filter(call -> isWaiting(call) && wait.nodes().contains(call.from().name()))
            .map(Call::from)
            .map(
                node ->
                    ". %s has started at a new address, and may need a vouch there: see `tallyhall status --url %s`"
                        .formatted(node.name(), node.http()))
            .collect(joining());
    return new Wait(wait.range(), wait.waitsFor() + moves, wait.nodes(), wait.vouch());
  }

  private boolean isWaiting(Call call) {
    Member known = book.member(call.from().id());
    return known != null
        && !known.peer().equals(call.from().peer())
        && timers.nowMillis() - call.millis() < RollCall.TIMEOUT_MILLIS;
  }
}
