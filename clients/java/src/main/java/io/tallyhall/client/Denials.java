package io.tallyhall.client;

import static java.util.Objects.requireNonNullElseGet;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Per;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The customers whom the cluster last turned away, since it never denies a record. */
final class Denials {
  private static final int MAX_CUSTOMERS = 100_000;
  private static final long MIN_CLOSED_MS = 60_000;
  private static final Set<Op> DECIDING = Set.of(Op.CHARGE, Op.RESERVE, Op.CHECK, Op.RECORD);

  /** Stands for a denial that named no meter, which any allowed call ends. */
  private static final String ANY_METER = "";

  private record Customer(String workspace, @Nullable String subject, @Nullable String member) {
    static Customer of(Decide call, Per level) {
      var party = call.party().upTo(level);
      return new Customer(call.workspace(), party.subject(), party.member());
    }
  }

  /** Until when each is closed, by meter, so that one denial cannot replace another. */
  private final Map<Customer, Map<String, Long>> closed = new LinkedHashMap<>();

  synchronized void heard(Request request, Answer answer) {
    if (answer instanceof WorkspaceView view && view.suspended()) {
      if (request instanceof WorkspaceChange change) {
        suspend(change.workspace());
      } else if (request instanceof ReadWorkspace read) {
        suspend(read.workspace());
      }
    } else if (request instanceof Decide call && DECIDING.contains(call.op())) {
      decided(call, answer);
    }
  }

  synchronized boolean isClosed(Decide reserve) {
    return levelsOf(reserve).stream()
        .flatMap(customer -> closed.getOrDefault(customer, Map.of()).values().stream())
        .anyMatch(untilMs -> ClientThread.nowMs() < untilMs);
  }

  private void decided(Decide call, Answer answer) {
    if (answer instanceof Answer.Denied no && no.suspended()) {
      suspend(call.workspace());
    } else if (answer instanceof Answer.Denied no) {
      Per level =
          no.member() != null ? Per.MEMBER : no.subject() != null ? Per.SUBJECT : Per.WORKSPACE;
      close(Customer.of(call, level), no.retryAfterMs(), call.amounts());
    } else if (answer.status() == Status.NO_LIMIT) {
      close(Customer.of(call, Per.WORKSPACE), null, call.amounts());
    } else if (answer instanceof Answer.Allowed yes && !yes.replayed() && !closed.isEmpty()) {
      for (Customer customer : levelsOf(call)) {
        Map<String, Long> entry = closed.get(customer);
        if (entry != null) {
          entry.keySet().removeIf(it -> it.equals(ANY_METER) || call.amounts().get(it) > 0);
          closed.remove(customer, Map.of());
        }
      }
    }
  }

  private void suspend(String workspace) {
    close(new Customer(workspace, null, null), null, Amounts.NONE);
  }

  private void close(Customer customer, @Nullable Long forMs, Amounts denied) {
    long untilMs =
        forMs == null ? Long.MAX_VALUE : ClientThread.nowMs() + Math.max(forMs, MIN_CLOSED_MS);
    Map<String, Long> entry = requireNonNullElseGet(closed.remove(customer), HashMap::new);
    for (String meter :
        denied.isZero() ? Set.of(ANY_METER) : denied.withoutZeros().toMap().keySet()) {
      entry.merge(meter, untilMs, Math::max);
    }
    closed.put(customer, entry);
    if (closed.size() > MAX_CUSTOMERS) {
      closed.remove(closed.keySet().iterator().next());
    }
  }

  private static List<Customer> levelsOf(Decide call) {
    return Arrays.stream(Per.values()).map(level -> Customer.of(call, level)).toList();
  }
}
