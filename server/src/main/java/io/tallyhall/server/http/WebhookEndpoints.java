package io.tallyhall.server.http;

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

  void addTo(Routes routes) {
    Routes.Guard admin = Routes.Guard.of(Scope.ADMIN);
    routes.add("PUT /v1/admin/webhook", admin, this::put);
    routes.add("GET /v1/admin/webhook", admin, this::show);
    routes.add("DELETE /v1/admin/webhook", admin, call -> store(call, null));
    routes.add("POST /v1/admin/backup/webhook", admin, this::restore);
  }

  /** A stored secret stays, though the credentials that it came from may have been replaced. */
  private void put(HttpCall call) {
    String url = call.body().only("url").text("url");
    Webhook stored = sender.current();
    store(
        call,
        stored != null && stored.url().equals(url)
            ? stored
            : Webhook.of(url, tokens.forwardingToken()));
  }

  private void restore(HttpCall call) {
    JsonFields body = call.body().only("url", "secret");
    store(call, new Webhook(body.text("url"), body.text("secret")));
  }

  private void show(HttpCall call) {
    Webhook stored = sender.current();
    call.reply(
        stored == null
            ? Responses.refusal(Status.NOT_FOUND, "the cluster has no webhook")
            : Responses.ok(stored));
  }

  private void store(HttpCall call, @Nullable Webhook webhook) {
    String author = tokens.nameOf(call.token());
    AdminChanges.make(
        node,
        call,
        new AdminRequest.PutSetting(
            Webhook.SETTING, webhook == null ? null : webhook.settingValue()),
        reply -> {
          if (reply instanceof AdminReply.Failed) {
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
