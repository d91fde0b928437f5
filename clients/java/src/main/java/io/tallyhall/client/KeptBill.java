package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Party;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A bill in a spool. It has a scope's totals, and all three clients read its JSON. Any of a scope's
 * bills may be settled by anybody, at any time and in any order. Together they bill the highest
 * totals once.
 *
 * @param scope says whose work it is, and when it began
 * @param running its work may go on, so settling it must not end its hold
 */
record KeptBill(Decide scope, Amounts totals, boolean unchecked, boolean running) {
  /** Sends a call as it is, without giving it a time. */
  interface Send extends Function<Decide, CompletableFuture<Decision>> {}

  String text() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("workspace", scope.workspace());
    fields.put("key", scope.key());
    fields.put("amounts", totals.toMap());
    fields.put("began_at", Instant.ofEpochMilli(scope.firstSentAtMs()).toString());
    fields.put("unchecked", unchecked);
    fields.put("running", running);
    fields.put("subject", scope.party().subject());
    fields.put("member", scope.party().member());
    fields.put("labels", scope.labels().isEmpty() ? null : scope.labels().toMap());
    fields.values().removeIf(Objects::isNull);
    return Json.write(fields);
  }

  static CompletableFuture<Decision> settle(String text, Send send) {
    KeptBill bill;
    try {
      bill = parse(text);
    } catch (IllegalArgumentException | ClassCastException | DateTimeException e) {
      String problem = "this is not a bill from a spool: " + e.getMessage();
      return completedFuture(new Decision("", new Answer.Refused(Status.INVALID, problem), null));
    }
    return bill.settle(send);
  }

  static String workspaceIn(String text) {
    try {
      return parse(text).scope.workspace();
    } catch (IllegalArgumentException | ClassCastException | DateTimeException e) {
      return "";
    }
  }

  /** A meter without a limit keeps the bill refused, but holds up no other. */
  private CompletableFuture<Decision> settle(Send send) {
    return (unchecked ? release(send) : report(send))
        .thenCompose(
            it -> {
              String lost = it.answer() instanceof Answer.Refused no ? no.meter() : null;
              Amounts others = totals.map((meter, total) -> meter.equals(lost) ? 0 : total);
              return others.equals(totals) || others.isZero()
                  ? completedFuture(it)
                  : new KeptBill(scope, others, unchecked, running).settle(send).thenApply(d -> it);
            });
  }

  /** An unchecked scope's reserve may have made a hold, or may still be on its way. */
  private CompletableFuture<Decision> release(Send send) {
    Decide release = Decide.release(scope.workspace(), scope.key());
    return send.apply(release.firstSentAt(System.currentTimeMillis()))
        .thenCompose(
            it -> {
              if (it.status() == Status.CONFLICT) {
                return report(send);
              }
              return it.isSettled() ? record(send) : completedFuture(it);
            });
  }

  private CompletableFuture<Decision> report(Send send) {
    Decide report =
        running
            ? Decide.report(scope.workspace(), scope.key(), totals, 1)
            : Decide.finalReport(scope.workspace(), scope.key(), totals);
    return send.apply(dated(report))
        .thenCompose(it -> it.holdIsGone() ? record(send) : completedFuture(it));
  }

  private CompletableFuture<Decision> record(Send send) {
    return record(scope.key(), totals.withoutZeros(), send);
  }

  /** A key that has other totals of the scope passes the rest on to its own record key. */
  private CompletableFuture<Decision> record(String after, Amounts rest, Send send) {
    if (rest.isZero()) {
      return completedFuture(new Decision(after, new Answer.Committed(rest, rest, false), null));
    }
    String key = RecordKey.of(after);
    return send.apply(dated(Bill.record(scope, key, rest)))
        .thenCompose(
            it ->
                it.status() == Status.MISMATCH || it.status() == Status.VOIDED
                    ? passOn(key, rest, send)
                    : completedFuture(it));
  }

  private CompletableFuture<Decision> passOn(String key, Amounts rest, Send send) {
    return send.apply(Decide.lookup(scope.workspace(), key))
        .thenCompose(
            it ->
                it.answer() instanceof Answer.Found found
                    ? record(key, rest.beyond(recordedBy(found)).withoutZeros(), send)
                    : completedFuture(it));
  }

  /** Only a record has billed this scope's work. Any other call has merely taken the key. */
  private static Amounts recordedBy(Answer.Found found) {
    return found.hold() == null && !found.committed().isEmpty() ? found.amounts() : Amounts.NONE;
  }

  /** Until its keys may be forgotten, it needs no time, which any restore would refuse. */
  private Decide dated(Decide call) {
    boolean isYoung = System.currentTimeMillis() - scope.firstSentAtMs() < KeyKnowledge.KEY_MS;
    return isYoung ? call : call.firstSentAt(scope.firstSentAtMs());
  }

  private static KeptBill parse(String text) {
    Map<?, ?> fields = (Map<?, ?>) Json.read(text);
    Amounts totals = Amounts.of(mapOf(field(fields, "amounts"), Long.class));
    Object labels = fields.get("labels");
    Decide scope =
        Decide.record((String) field(fields, "workspace"), (String) field(fields, "key"), totals)
            .by(Party.of((String) fields.get("subject"), (String) fields.get("member")))
            .labelled(labels == null ? Labels.NONE : Labels.of(mapOf(labels, String.class)))
            .firstSentAt(
                OffsetDateTime.parse((String) field(fields, "began_at"))
                    .toInstant()
                    .toEpochMilli());
    return new KeptBill(
        scope,
        totals,
        (Boolean) field(fields, "unchecked"),
        Boolean.TRUE.equals(fields.get("running")));
  }

  private static Object field(Map<?, ?> fields, String name) {
    Object value = fields.get(name);
    if (value == null) {
      throw new InvalidRequestException("it has no " + name);
    }
    return value;
  }

  private static <T> Map<String, T> mapOf(Object fields, Class<T> type) {
    Map<String, T> map = new LinkedHashMap<>();
    ((Map<?, ?>) fields).forEach((name, value) -> map.put((String) name, type.cast(value)));
    return map;
  }
}
