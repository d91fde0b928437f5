package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanList;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.api.WorkspaceView;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the fields of an answer into a JSON object that the caller has opened. */
final class AnswerJson {
  private static final SerializableString STATUS = new SerializedString("status");
  private static final SerializableString DECIDED_AT = new SerializedString("decided_at");

  private final JsonGenerator json;

  AnswerJson(JsonGenerator json) {
    this.json = json;
  }

  interface FieldWriter<T> {
    void write(T item) throws IOException;
  }

  void write(Answer answer) throws IOException {
    json.writeFieldName(STATUS);
    json.writeString(TextForms.STATUSES.of(answer.status()));
    switch (answer) {
      case Answer.Allowed allowed -> {
        json.writeFieldName(DECIDED_AT);
        json.writeString(UtcInstants.text(allowed.decidedAtMs()));
        hold(allowed.hold());
        replayed(allowed.replayed());
      }
      case Answer.Denied denied -> {
        instant("decided_at", denied.decidedAtMs());
        denyingLimit(denied.limit());
        instant("resets_at", denied.resetsAtMs());
        if (denied.retryAfterMs() != null) {
          json.writeNumberField("retry_after_ms", denied.retryAfterMs());
        }
        party(denied.subject(), denied.member());
        replayed(denied.replayed());
      }
      case Answer.Committed committed -> {
        amounts("amounts", committed.amounts());
        amountsIfAny("shortfall", committed.shortfall());
        amounts("billed", committed.billed());
        if (committed.decidedAtMs() != null) {
          instant("decided_at", committed.decidedAtMs());
        }
        replayed(committed.replayed());
      }
      case Answer.Reported reported -> {
        amounts("amounts", reported.amounts());
        hold(reported.hold());
        if (reported.grown() != null) {
          json.writeBooleanField("grown", reported.grown());
        }
        if (reported.decidedAtMs() != null) {
          instant("decided_at", reported.decidedAtMs());
        }
      }
      case Answer.Closed closed -> replayed(closed.replayed());
      case Answer.Extended extended -> instant("expires_at", extended.expiresAtMs());
      case Answer.Conflict conflict -> {
        json.writeStringField("message", conflict.message());
        if (conflict.hold() != null) {
          json.writeStringField("hold", TextForms.HOLDS.of(conflict.hold()));
        }
      }
      case Answer.Found found -> {
        json.writeStringField("decision", TextForms.STATUSES.of(found.decision()));
        amounts("amounts", found.amounts());
        instant("decided_at", found.decidedAtMs());
        hold(found.hold());
        amountsIfAny("reported", found.reported());
        amountsIfAny("committed", found.committed());
        amountsIfAny("shortfall", found.shortfall());
        amounts("billed", found.billed());
        if (found.refund() != null) {
          amounts("refunded", found.refund().amounts());
          instant("refunded_at", found.refund().decidedAtMs());
          returned(found.refund());
        }
        party(found.party().subject(), found.party().member());
        if (found.limit() != null) {
          denyingLimit(found.limit());
        }
      }
      case Answer.Retry retry -> {
        json.writeStringField("message", retry.message());
        json.writeNumberField("retry_after_ms", retry.retryAfterMs());
      }
      case Answer.Refused refused -> {
        json.writeStringField("message", refused.message());
        if (refused.meter() != null) {
          json.writeStringField("meter", refused.meter());
        }
      }
      case Answer.Refunded refunded -> {
        amounts("amounts", refunded.amounts());
        returned(refunded);
        instant("decided_at", refunded.decidedAtMs());
        replayed(refunded.replayed());
      }
      case Answer.Granted granted -> {
        json.writeNumberField("amount", granted.amount());
        instant("period_start", granted.periodStartMs());
        replayed(granted.replayed());
      }
      case Answer.TakenBack back -> {
        json.writeNumberField("amount", back.amount());
        replayed(back.replayed());
      }
      case Answer.Ok ok -> result(ok);
    }
  }

  /** For {@code include_usage}: a read that failed must not hide the decision before it. */
  void writeUsage(Answer read) throws IOException {
    if (read instanceof Answer.Usage usage) {
      result(usage);
    } else if (read.status() == Status.NOT_FOUND || read.status() == Status.NO_LIMIT) {
      result(new Answer.Usage(List.of()));
    } else {
      json.writeObjectFieldStart("usage_error");
      write(read);
      json.writeEndObject();
    }
  }

  private void result(Answer.Ok ok) throws IOException {
    switch (ok) {
      case Answer.Usage usage -> objects("usage", usage.limits(), this::usage);
      case Answer.Limit limit -> limit(limit);
      case Answer.Limits limits -> objects("limits", limits.limits(), this::limit);
      case Answer.Grants grants -> objects("grants", grants.grants(), this::grant);
      case FeedPage page -> LineItemJson.write(page, json);
      case HistoryPage page -> LineItemJson.write(page, json);
      case WorkspaceView view -> new PlanJson(json).write(view);
      case PlanView view -> new PlanJson(json).write(view);
      case PlanList list -> objects("plans", list.plans(), new PlanJson(json)::write);
      case Answer.Balances left -> {
        objects("grants", left.grants(), this::balance);
        if (!left.expired().isEmpty()) {
          objects("expired", left.expired(), this::balance);
        }
      }
      case Answer.Holds page -> {
        objects("holds", page.holds(), this::openHold);
        cursor(page.next());
      }
      case Answer.Subjects page -> {
        objects("subjects", page.subjects(), this::subject);
        cursor(page.next());
      }
      case Answer.Members page -> {
        objects("members", page.members(), this::member);
        overrides("subject_overrides", page.subjectOverrides());
        cursor(page.next());
      }
      case Answer.Workspaces page -> {
        json.writeFieldName("workspaces");
        json.writeArray(page.names().toArray(String[]::new), 0, page.names().size());
        cursor(page.next());
      }
      case Answer.Allotments page -> {
        objects("allotments", page.shares(), share -> share(page.range(), share));
        cursor(page.next());
      }
      case Answer.Routes _,
          Answer.Ticket _,
          Answer.Time _,
          Answer.Outlook _,
          Answer.Onward _,
          Answer.Confirmation _ ->
          throw new IllegalArgumentException(ok + " is not served over HTTP");
    }
  }

  void usage(LimitUsage usage) throws IOException {
    json.writeStringField("name", usage.name());
    json.writeStringField("meter", usage.meter());
    json.writeNumberField("limit", usage.limit());
    if (usage.window() == null) {
      json.writeNumberField("used", usage.used());
    } else {
      json.writeNumberField("in_window", usage.inWindow());
    }
    json.writeNumberField("held", usage.held());
    json.writeNumberField("remaining", usage.remaining());
    json.writeNumberField("overage", usage.overage());
    json.writeNumberField("refunded", usage.refunded());
    PaidBy paid = usage.paidBy();
    if (paid != null) {
      json.writeNumberField("from_size", paid.size());
      json.writeNumberField("from_grants", paid.grants());
      json.writeNumberField("from_credit", paid.credit());
      json.writeNumberField("credit_expired", paid.creditExpired());
      json.writeNumberField("credit_left", paid.creditLeft());
    }
    if (usage.nextLimit() != usage.limit()) {
      json.writeNumberField("next_limit", usage.nextLimit());
    }
    instant("period_start", usage.periodStartMs());
    instant("period_end", usage.periodEndMs());
    json.writeBooleanField("final", usage.closed());
    if (usage.soft()) {
      json.writeBooleanField("soft", true);
    }
    if (usage.deleted()) {
      json.writeBooleanField("deleted", true);
    }
  }

  private void subject(Answer.Subject subject) throws IOException {
    json.writeStringField("subject", subject.name());
    objects("usage", subject.usage(), this::usage);
  }

  private void member(Answer.Member member) throws IOException {
    json.writeStringField("member", member.name());
    objects("usage", member.usage(), this::usage);
    overrides("overrides", member.overrides());
  }

  private void overrides(String field, Map<String, Long> sizes) throws IOException {
    json.writeObjectFieldStart(field);
    for (Map.Entry<String, Long> size : sizes.entrySet()) {
      json.writeNumberField(size.getKey(), size.getValue());
    }
    json.writeEndObject();
  }

  void party(@Nullable String subject, @Nullable String member) throws IOException {
    if (subject != null) {
      json.writeStringField("subject", subject);
    }
    if (member != null) {
      json.writeStringField("member", member);
    }
  }

  private void limit(Answer.Limit limit) throws IOException {
    json.writeStringField("name", limit.name());
    LimitFields.write(new PlanLimit(limit.name(), limit.spec(), limit.size()), json);
    json.writeNumberField("version", limit.version());
  }

  private void denyingLimit(String name) throws IOException {
    if (name.isEmpty()) {
      json.writeBooleanField("suspended", true);
    } else {
      json.writeStringField("limit", name);
    }
  }

  private void balance(Answer.Balance grant) throws IOException {
    json.writeStringField("key", grant.key());
    json.writeNumberField("amount", grant.amount());
    json.writeStringField(
        "expires_at",
        grant.expiresAtMs() == Answer.NEVER
            ? "never"
            : UtcInstants.text(grant.expiresAtMs()).getValue());
    json.writeNumberField("left", grant.left());
  }

  private void grant(Answer.Grant grant) throws IOException {
    json.writeStringField("name", grant.name());
    json.writeStringField("key", grant.key());
    json.writeNumberField("amount", grant.amount());
    instant("period_start", grant.periodStartMs());
  }

  private void openHold(Answer.OpenHold hold) throws IOException {
    json.writeStringField("key", hold.key());
    amounts("amounts", hold.amounts());
    instant("decided_at", hold.decidedAtMs());
    instant("expires_at", hold.expiresAtMs());
    if (hold.limits() != null) {
      json.writeFieldName("limits");
      json.writeArray(hold.limits().toArray(String[]::new), 0, hold.limits().size());
    }
  }

  private void share(long range, Answer.Share share) throws IOException {
    json.writeNumberField("range", range);
    json.writeStringField("name", share.limit());
    json.writeNumberField("free", share.free());
    json.writeNumberField("used", share.used());
  }

  <T> void objects(String name, List<T> items, FieldWriter<T> fields) throws IOException {
    json.writeArrayFieldStart(name);
    for (T item : items) {
      json.writeStartObject();
      fields.write(item);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void hold(Answer.@Nullable HoldView hold) throws IOException {
    if (hold != null) {
      json.writeStringField("hold", TextForms.HOLDS.of(hold.state()));
      instant("expires_at", hold.expiresAtMs());
    }
  }

  private void returned(Answer.Refunded refund) throws IOException {
    if (refund.returned() != null) {
      json.writeObjectFieldStart("returned");
      for (Map.Entry<String, Long> room : refund.returned().entrySet()) {
        json.writeNumberField(room.getKey(), room.getValue());
      }
      json.writeEndObject();
    }
  }

  private void amountsIfAny(String name, Amounts amounts) throws IOException {
    if (!amounts.isEmpty()) {
      amounts(name, amounts);
    }
  }

  void amounts(String name, Amounts amounts) throws IOException {
    json.writeObjectFieldStart(name);
    for (int i = 0; i < amounts.size(); i++) {
      json.writeNumberField(amounts.meter(i), amounts.value(i));
    }
    json.writeEndObject();
  }

  void instant(String name, long epochMs) throws IOException {
    json.writeStringField(
        name, epochMs == Answer.NEVER ? null : UtcInstants.text(epochMs).getValue());
  }

  private void cursor(@Nullable Position next) throws IOException {
    json.writeStringField("next_cursor", next == null ? null : next.toString());
  }

  private void replayed(boolean replayed) throws IOException {
    if (replayed) {
      json.writeBooleanField("replayed", true);
    }
  }
}
