package io.tallyhall.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a plan, or of a workspace's settings, into a JSON object that is open. */
record PlanJson(JsonGenerator json) {
  void write(PlanView view) throws IOException {
    Plan plan = view.plan();
    json.writeStringField("name", plan.name());
    if (!plan.limits().isEmpty()) {
      json.writeObjectFieldStart("limits");
      for (PlanLimit limit : plan.limits()) {
        json.writeObjectFieldStart(limit.name());
        LimitFields.write(limit, json);
        json.writeEndObject();
      }
      json.writeEndObject();
    }
    json.writeBooleanField("default", view.isDefault());
    json.writeBooleanField("itemise", plan.itemise());
    json.writeBooleanField("applying", view.applying());
    if (view.skipped() > 0) {
      json.writeNumberField("skipped", view.skipped());
    }
    json.writeNumberField("version", plan.version());
  }

  void write(WorkspaceView view) throws IOException {
    json.writeStringField("plan", view.plan());
    if (view.plan() != null) {
      json.writeNumberField("plan_version", view.planVersion());
    }
    instantIfAny("anchor", view.anchorMs());
    ifAny("time_zone", view.timeZone());
    json.writeBooleanField("itemise", view.itemise());
    json.writeBooleanField("suspended", view.suspended());
    if (view.deleted()) {
      json.writeBooleanField("deleted", true);
      json.writeBooleanField("purging", view.purging());
    }
    if (view.pending() != null) {
      pending(view.pending());
    }
    json.writeNumberField("version", view.version());
  }

  private void pending(WorkspaceView.Pending pending) throws IOException {
    WorkspaceEdit edit = pending.edit();
    json.writeObjectFieldStart("pending");
    instantIfAny("from", pending.fromMs());
    ifAny("plan", edit.plan());
    ifAny("plan_version", edit.plan() == null ? null : pending.planVersion());
    instantIfAny("anchor", edit.anchor() == null ? null : edit.anchor().epochMs());
    ifAny("time_zone", edit.timeZone());
    ifAny("itemise", edit.itemise());
    ifAny("suspended", edit.suspended());
    ifAny("refused", pending.refusal());
    json.writeEndObject();
  }

  private void instantIfAny(String name, @Nullable Long epochMs) throws IOException {
    ifAny(name, epochMs == null ? null : Instant.ofEpochMilli(epochMs).toString());
  }

  private void ifAny(String name, @Nullable Object value) throws IOException {
    if (value != null) {
      json.writeObjectField(name, value);
    }
  }
}
