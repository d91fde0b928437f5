package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One call that sets or ends many overrides. Each is made alone, as by its own call under the same
 * key, so a resend repeats those that were made and makes the rest.
 */
final class ManyOverrides {
  private ManyOverrides() {}

  static void set(HttpCall call) {
    List<SetOverride> overrides = parse(call);
    List<Party> subjects = overrides.stream().map(ManyOverrides::subjectOf).distinct().toList();
    Rules.checkRange("the number of subjects", subjects.size(), 1, Rules.MAX_OVERRIDDEN_SUBJECTS);
    Answer refusal = call.access().refuse(overrides.getFirst());
    if (refusal != null) {
      call.reply(Responses.of(refusal));
    } else if (CallerTickets.isWanted(call.headers())) {
      String workspace = call.variable("workspace");
      CallerTickets.giveMany(
          call, subjects.stream().map(it -> new Request.TakeTicket(workspace, it)).toList());
    } else {
      long[] tickets = CallerTickets.broughtMany(call, subjects.size());
      Rounds.ask(
          call,
          overrides.stream()
              .map(it -> it.withTicket(tickets[subjects.indexOf(subjectOf(it))]))
              .toList(),
          _ -> false,
          answers -> reply(call, answers));
    }
  }

  private static Party subjectOf(SetOverride override) {
    return override.party().upTo(Per.SUBJECT);
  }

  private static List<SetOverride> parse(HttpCall call) {
    String workspace = call.variable("workspace");
    Rules.checkWorkspace(workspace);
    List<?> items = call.body().only("overrides").list("overrides");
    Rules.checkRange("the number of overrides", items.size(), 1, Rules.MAX_PAGE);
    String key = call.headerKey();
    List<SetOverride> overrides = new ArrayList<>();
    Set<List<Object>> seen = new HashSet<>();
    for (Object item : items) {
      try {
        SetOverride override = parse(workspace, new JsonFields("it", item));
        Rules.check(
            seen.add(List.of(override.party(), override.name())),
            "an earlier one has the same subject, member and name");
        overrides.add(key == null ? override : override.withKey(key));
      } catch (InvalidRequestException e) {
        throw new InvalidRequestException(
            "overrides[%d]: %s".formatted(overrides.size(), e.getMessage()));
      }
    }
    return overrides;
  }

  private static SetOverride parse(String workspace, JsonFields item) {
    item.only("subject", "member", "name", "limit", "delete");
    Rules.check(item.has("limit") != item.flag("delete"), "give either limit, or delete as true");
    return new SetOverride(
        workspace,
        Party.of(item.text("subject"), item.optionalText("member")),
        item.text("name"),
        item.optionalWhole("limit"),
        ThreadLocalRandom.current().nextLong());
  }

  private static void reply(HttpCall call, List<Answer> answers) {
    Answer.Retry retry =
        answers.stream()
            .filter(Answer.Retry.class::isInstance)
            .map(Answer.Retry.class::cast)
            .findFirst()
            .orElse(null);
    if (retry == null) {
      Rounds.replyWith(call, answers);
    } else if (answers.stream().noneMatch(ManyOverrides::mayBeMade)) {
      call.reply(Responses.of(retry));
    } else {
      String message = "only some of the overrides may have been made; resend them all";
      call.reply(
          Responses.of(new Answer.Retry(Status.UNKNOWN, message, retry.retryAfterMs(), null)));
    }
  }

  private static boolean mayBeMade(Answer answer) {
    return answer.status() == Status.OK || answer.status() == Status.UNKNOWN;
  }
}
