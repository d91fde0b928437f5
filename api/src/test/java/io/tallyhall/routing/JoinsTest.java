package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** The joining rules, from the table that all clients share. */
class JoinsTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);

  private final RoutingFixture client = RoutingFixture.ledByA();

  @ParameterizedTest
  @CsvFileSource(files = "../clients/conformance/joins.csv")
  void followsTheTable(String call, String second, String firstIs, String said, String outcome) {
    Op op = Op.valueOf(call.toUpperCase(Locale.ROOT));
    Status status = Status.valueOf(said.toUpperCase(Locale.ROOT));
    boolean waits = firstIs.equals("waiting");
    if (waits) {
      client.router.resizeWindow("a", 1);
      attempt(Decide.charge("w", "blocker", ONE));
      attempt(Decide.lookup("w", "blocker"));
      client.sent.clear();
    }
    List<Answer> toFirst = attempt(request(op, "identical"));
    List<Answer> toSecond = attempt(request(op, second));
    List<Answer> toCopy = outcome.equals("travels") ? List.of() : attempt(request(op, second));
    assertThat(client.sent.isEmpty()).isEqualTo(waits);
    client.router.resizeWindow("a", 1_000);
    assertThat(client.sent).hasSize(outcome.equals("travels") ? 2 : 1);

    Answer answer = answer(op, status, false);
    client.answerNext(answer);
    assertThat(toFirst).containsExactly(answer);
    switch (outcome) {
      case "travels" -> assertThat(toSecond).isEmpty();
      case "replay" -> assertThat(toSecond).containsExactly(answer(op, status, true));
      case "same" -> assertThat(toSecond).containsExactly(answer);
      case "asks_again" -> {
        assertThat(toSecond).isEmpty();
        assertThat(client.answerNext(answer).request()).isEqualTo(request(op, second));
        assertThat(toSecond).containsExactly(answer);
        assertThat(toCopy).extracting(Answer::status).containsExactly(status);
      }
      default -> throw new AssertionError(outcome);
    }
    assertThat(client.sent).hasSize(outcome.equals("travels") ? 1 : 0);
  }

  private List<Answer> attempt(Decide request) {
    List<Answer> answers = new ArrayList<>();
    client.router.attempt(request, request.position(), 1_000, answers::add);
    return answers;
  }

  private static Decide request(Op op, String difference) {
    boolean hasAmounts = op != Op.RELEASE && op != Op.EXTEND && op != Op.LOOKUP;
    Amounts amounts = difference.equals("other_amounts") ? Amounts.of("tokens", 2) : ONE;
    long ttlMs = difference.equals("other_ttl") ? 2_000 : 1_000;
    String key = difference.equals("other_key") ? "other" : "k";
    Decide request =
        new Decide(
            difference.equals("record_instead") ? Op.RECORD : op,
            difference.equals("other_workspace") ? "other" : "w",
            op == Op.CHECK ? "" : key,
            hasAmounts ? amounts : Amounts.NONE,
            op == Op.RESERVE || op == Op.EXTEND ? ttlMs : 0,
            difference.equals("finish_only"),
            difference.equals("other_first_sent_at") ? 2 : 1,
            difference.equals("other_owner") ? "other" : "");
    if (!op.takesBudget()) {
      return request;
    }
    UnaryOperator<String> text = field -> difference.equals("other_" + field) ? "other" : "first";
    return request
        .by(Party.of(text.apply("subject"), text.apply("member")))
        .labelled(Labels.of(Map.of("model", text.apply("labels"))));
  }

  static Answer answer(Op op, Status status, boolean replayed) {
    return switch (status) {
      case ALLOWED ->
          new Answer.Allowed(
              1, op == Op.RESERVE ? new Answer.HoldView(HoldState.OPEN, 9) : null, replayed);
      case DENIED -> new Answer.Denied(1, "tokens", 9, replayed);
      case COMMITTED -> new Answer.Committed(ONE, Amounts.NONE, replayed);
      case VOIDED, RELEASED, EXPIRED -> new Answer.Closed(status, replayed);
      case CONFLICT -> new Answer.Conflict("no", null);
      case MOVING, BUSY, UNKNOWN -> new Answer.Retry(status, "later", 5, null);
      default -> new Answer.Refused(status, "no");
    };
  }
}
