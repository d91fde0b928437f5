package io.tallyhall.server.http;

import static java.util.Objects.requireNonNullElseGet;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.admin.TokenTerms;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.server.security.Tokens;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Makes, lists and revokes bearer tokens. */
final class TokenEndpoints {
  private static final int MAX_TOKENS = 1_000;
  private static final TextForms.Names<Scope> SCOPES = new TextForms.Names<>(Scope.values());

  private record Listed(String name, List<String> scopes, @Nullable String workspace) {
    Listed(StoredToken token) {
      this(
          token.name(),
          token.access().scopes().stream().map(SCOPES::of).toList(),
          token.access().workspace());
    }
  }

  private record Made(String name, String token) {}

  private final RunningNode node;
  private final Tokens tokens;

  private TokenEndpoints(RunningNode node, Tokens tokens) {
    this.node = node;
    this.tokens = tokens;
  }

  static void addTo(Routes routes, RunningNode node, Tokens tokens) {
    TokenEndpoints endpoints = new TokenEndpoints(node, tokens);
    Routes.Guard admin = Routes.Guard.of(Scope.ADMIN);
    routes.add("POST /v1/admin/tokens", admin, endpoints::make);
    routes.add("GET /v1/admin/tokens", admin, endpoints::list);
    routes.add("DELETE /v1/admin/tokens/{name}", admin, endpoints::revoke);
    routes.add("POST /v1/admin/backup/token", admin, endpoints::restore);
  }

  private void make(HttpCall call) {
    JsonFields body = call.body().only("name", "scopes", "workspace", "token");
    String name = body.text("name");
    Rules.checkName("name", name);
    Access.Granted access = access(body);
    String secret = requireNonNullElseGet(body.optionalText("token"), StoredToken::newSecret);
    Rules.check(StoredToken.isSecret(secret), "token must be th_ and 32 random bytes in base64url");
    var token = new StoredToken(name, StoredToken.hash(secret), access);
    Rules.check(!tokens.isOfTheCredentials(token.hash()), "token must not be the admin token");
    var terms = new TokenTerms(authorOf(call), MAX_TOKENS, StoredToken.valuePrefix(token.hash()));
    store(call, name, token.settingValue(), terms, new Made(name, secret));
  }

  /** Keeps a token of that name, which may be the one that the restore itself is using. */
  private void restore(HttpCall call) {
    JsonFields body = call.body().only("name", "stored");
    String name = body.text("name");
    Rules.checkName("name", name);
    StoredToken.check(body.text("stored"));
    if (exists(name)) {
      call.reply(Responses.ok(Map.of("message", "kept the token named " + name)));
    } else {
      // Earlier releases let a cluster, and so its backup, pass the bound.
      store(
          call,
          name,
          body.text("stored"),
          new TokenTerms(authorOf(call), SharedSettings.MAX_ENTRIES),
          Map.of("message", "restored " + name));
    }
  }

  private void list(HttpCall call) {
    call.reply(Responses.ok(Map.of("tokens", tokens.list().stream().map(Listed::new).toList())));
  }

  /** Deletes even a token that this node has not heard of, since its copy may be behind. */
  private void revoke(HttpCall call) {
    String name = call.variable("name");
    Rules.checkName("name", name);
    store(
        call,
        name,
        null,
        new TokenTerms(authorOf(call), MAX_TOKENS),
        Map.of("message", exists(name) ? "revoked " + name : "no token was named " + name));
  }

  private boolean exists(String name) {
    return tokens.list().stream().anyMatch(token -> token.name().equals(name));
  }

  private @Nullable String authorOf(HttpCall call) {
    return tokens.authorOf(call.token());
  }

  private void store(
      HttpCall call, String name, @Nullable String value, TokenTerms terms, Object success) {
    AdminChanges.make(
        node,
        call,
        new AdminRequest.PutSetting(StoredToken.settingKey(name), value, terms),
        reply ->
            call.reply(
                reply instanceof AdminReply.Failed
                    ? AdminEndpoints.response(reply)
                    : Responses.ok(success)));
  }

  private static Access.Granted access(JsonFields body) {
    Set<Scope> scopes = new TreeSet<>();
    for (Object scope : body.list("scopes")) {
      scopes.add(SCOPES.parse("each of scopes", scope instanceof String text ? text : ""));
    }
    if (scopes.isEmpty()) {
      throw new InvalidRequestException("scopes must name at least one scope");
    }
    String workspace = body.optionalText("workspace");
    if (workspace != null) {
      Rules.checkWorkspace(workspace);
      if (scopes.contains(Scope.ADMIN)) {
        throw new InvalidRequestException("workspace cannot be given with the admin scope");
      }
    }
    return new Access.Granted(List.copyOf(scopes), workspace);
  }
}
