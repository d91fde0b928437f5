package io.tallyhall.range;

import static io.tallyhall.api.Rules.MAX_AMOUNT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.wire.AnswerCodec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** What must hold of every answer that a fuzzer gets. It sends each key with one set of amounts. */
final class AnswerLaws {
  private record Sent(Amounts amounts, long firstAtMs) {}

  private final Map<String, Sent> sent = new HashMap<>();
  private final Map<String, String> decisions = new HashMap<>();

  void noteSent(Request request, long nowMs) {
    if (request instanceof Request.Decide call && call.op().takesBudget()) {
      sent.putIfAbsent(call.key(), new Sent(call.amounts(), nowMs));
    }
  }

  /** After a loss. */
  void forgetDecisions() {
    decisions.clear();
  }

  void check(Request request, Answer answer, long nowMs) {
    ByteWriter wire = new ByteWriter();
    AnswerCodec.write(answer, wire);
    AnswerCodec.read(new ByteReader(wire.toArray()));
    if (answer instanceof Answer.Usage usage) {
      usage.limits().forEach(AnswerLaws::checkBounds);
    } else if (request instanceof Request.Decide call) {
      if (answer instanceof Answer.Found found && found.decision() != Status.VOIDED) {
        assertThat(found.amounts()).isEqualTo(requireNonNull(sent.get(call.key())).amounts());
      } else if (call.op().takesBudget()) {
        checkReplay(call.key(), answer, nowMs);
      }
    }
  }

  private void checkReplay(String key, Answer answer, long nowMs) {
    String decision =
        switch (answer) {
          case Answer.Allowed it -> "allowed at " + it.decidedAtMs();
          case Answer.Denied it -> "denied at " + it.decidedAtMs();
          case Answer.Committed it -> "recorded at " + it.decidedAtMs();
          default -> answer.status().name();
        };
    if (nowMs >= requireNonNull(sent.get(key)).firstAtMs() + Rules.MAX_TTL_MS) {
      return;
    } else if (decisions.containsKey(key) && answer.status() != Status.MISMATCH) {
      assertThat(decision).as("the replay of %s", key).isEqualTo(decisions.get(key));
    } else if (!(answer instanceof Answer.Refused)) {
      decisions.put(key, decision);
    }
  }

  private static void checkBounds(LimitUsage row) {
    PaidBy paid = row.paidBy();
    if (paid != null) {
      boolean isAnEndedLifetime = row.deleted() && row.periodEndMs() == Answer.NEVER;
      assertThat(row.closed() || isAnEndedLifetime).as("%s", row).isTrue();
      assertThat(paid.size() + paid.grants() + paid.credit())
          .as("%s", row)
          .isBetween(row.used() - row.refunded(), row.used());
      assertThat(
              LongStream.of(
                  paid.size(),
                  paid.grants(),
                  paid.credit(),
                  paid.creditExpired(),
                  paid.creditLeft()))
          .as("%s", row)
          .allMatch(amount -> amount >= 0 && amount <= MAX_AMOUNT);
    }
    assertThat(LongStream.of(row.limit(), row.used(), row.held(), row.overage(), row.refunded()))
        .as("%s", row)
        .allMatch(amount -> amount >= 0 && amount <= MAX_AMOUNT);
    assertThat(row.used() + (row.soft() ? 0 : row.held()))
        .as("%s", row)
        .isLessThanOrEqualTo(row.window() == null ? row.limit() : Long.MAX_VALUE);
  }
}
