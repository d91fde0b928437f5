package io.tallyhall.server.http;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.Tokens;
import io.tallyhall.server.security.Webhook;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets, shows and removes the cluster's webhook. */
record WebhookEndpoints(RunningNode node, Tokens tokens, WebhookSender sender) {
  private static final Logger log = LoggerFactory.getLogger(WebhookEndpoints.class);

  /** About how long a node takes to hear of another node's change. */
  private static final int RESEND_MS = 200;

  void addTo(Routes routes) {
    Routes.Guard admin = Routes.Guard.of(Scope.ADMIN);
    routes.add("PUT /v1/admin/webhook", admin, this::put);
    routes.add("GET /v1/admin/webhook", admin, this::show);
    routes.add("DELETE /v1/admin/webhook", admin, call -> store(call, null, null));
    routes.add("POST /v1/admin/backup/webhook", admin, this::restore);
  }

  private void put(HttpCall call) {
    JsonFields body = call.body().only("url", "new_secret");
    put(call, body.text("url"), body.flag("new_secret"));
  }

  /** A repeat keeps the secret, even if it reaches another node at the same moment. */
  private void put(HttpCall call, String url, boolean newSecret) {
    Webhook stored = sender.current();
    boolean keeps =
        stored != null && stored.url().equals(url) && !newSecret && !stored.hasGuessableSecret();
    store(
        call,
        keeps ? stored : Webhook.withNewSecret(url),
        stored == null ? "" : stored.settingValue());
  }

  private void restore(HttpCall call) {
    JsonFields body = call.body().only("url", "secret");
    Webhook saved = new Webhook(body.text("url"), body.text("secret"));
    if (saved.hasGuessableSecret()) {
      put(call, saved.url(), false);
    } else {
      store(call, saved, null);
    }
  }

  private void show(HttpCall call) {
    Webhook stored = sender.current();
    call.reply(
        stored == null
            ? Responses.refusal(Status.NOT_FOUND, "the cluster has no webhook")
            : Responses.ok(stored));
  }

  private void store(HttpCall call, @Nullable Webhook webhook, @Nullable String replaces) {
    String author = tokens.nameOf(call.token());
    AdminChanges.make(
        node,
        call,
        new AdminRequest.PutSetting(
            Webhook.SETTING, webhook == null ? null : webhook.settingValue(), null, replaces),
        reply -> {
          if (reply instanceof AdminReply.Failed failed && failed.status() == Status.CONFLICT) {
            call.reply(
                Responses.of(
                    new Answer.Retry(Status.BUSY, "busy: " + failed.message(), RESEND_MS, null)));
          } else if (reply instanceof AdminReply.Failed) {
            call.reply(AdminEndpoints.response(reply));
          } else {
            log.info("{} has set the webhook to {}", author, Objects.toString(webhook, "none"));
            call.reply(
                Responses.ok(
                    webhook == null
                        ? Map.of("message", "the cluster has no webhook now")
                        : webhook));
          }
        });
  }
}
