package io.tallyhall.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Which refusals end a call in doubt, from the table that all clients share. */
class DoubtsTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);
  private static final LimitSpec DAILY = LimitSpec.of("tokens", PeriodKind.DAY);
  private static final Party ANN = Party.of("ann", null);

  @ParameterizedTest
  @CsvFileSource(files = "../clients/conformance/doubts.csv")
  void followsTheTable(String call, @Nullable String binds, @Nullable String inDoubt) {
    statuses(binds).forEach(said -> assertThat(ending(call, said)).isEqualTo(said));
    statuses(inDoubt)
        .forEach(said -> assertThat(ending(call, said)).as(said.name()).isEqualTo(Status.UNKNOWN));
  }

  private static Stream<Status> statuses(@Nullable String words) {
    return Stream.ofNullable(words)
        .flatMap(all -> Stream.of(all.toUpperCase(Locale.ROOT).split(" ")))
        .map(Status::valueOf);
  }

  private static Status ending(String call, Status said) {
    RoutingFixture client = RoutingFixture.ledByA();
    client.resender.send(request(call), 10_000, client.answers::add);
    client.answerNext(new Answer.Retry(Status.UNKNOWN, "lost", 0, null));
    client.keepAnswering(JoinsTest.answer(Op.CHARGE, said, false), 1_000);
    assertThat(client.answers).hasSize(1);
    return client.statuses().get(0);
  }

  private static Request request(String call) {
    return switch (call) {
      case "charge" -> Decide.charge("w", "k", ONE);
      case "reserve" -> Decide.reserve("w", "k", ONE, 1);
      case "record" -> Decide.record("w", "k", ONE);
      case "commit" -> Decide.commit("w", "k", ONE);
      case "extend" -> Decide.extend("w", "k", 1);
      case "report" -> Decide.report("w", "k", ONE, 1);
      case "release" -> Decide.release("w", "k");
      case "refund" -> Decide.refund("w", "k", ONE);
      case "check" -> Decide.check("w", ONE);
      case "lookup" -> Decide.lookup("w", "k");
      case "grant" -> new Request.Grant("w", "tokens", "k", 1);
      case "take_back" -> new Request.TakeBack("w", "tokens", "k");
      case "put_limit" -> new Request.PutLimit("w", "tokens", DAILY, 1, null, 1);
      case "delete_limit" -> new Request.DeleteLimit("w", "tokens", null, 1);
      case "override_limit", "override_limits" -> new SetOverride("w", ANN, "tokens", 1L, 1);
      case "put_plan" -> PlanChange.put(Plan.of("p", new PlanLimit("tokens", DAILY, 1)), false, 1);
      case "apply_plan" -> PlanChange.apply("p", 1);
      case "delete_plan" -> PlanChange.delete("p", 1);
      case "put_workspace" -> WorkspaceChange.put("w", WorkspaceEdit.NONE.suspending(true), 1);
      case "delete_workspace" -> WorkspaceChange.delete("w", false, 1);
      case "feed" -> ReadFeed.of(new FeedSelection("w", 1, 1), null, 1);
      case "history" -> new ReadHistory("w", ReadHistory.Step.DAY, List.of());
      case "usage" -> new Request.ReadUsage("w", null);
      case "subject_usage" -> new ReadSubject("w", ANN, null);
      case "members" -> new ListMembers("w", Party.of("ann"), 1);
      case "subjects" -> new ListSubjects("w", Position.home("w"), 1);
      case "limits" -> new Request.ListLimits("w");
      case "grants" -> new Request.ListGrants("w", "tokens");
      case "plan" -> new ReadPlans("p");
      case "plans" -> new ReadPlans(null);
      case "workspace" -> new ReadWorkspace("w", false);
      default -> throw new AssertionError(call);
    };
  }
}
