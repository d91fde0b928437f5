package io.tallyhall.server.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Scope;
import java.util.function.Consumer;
import java.util.function.Function;

/** The operator's calls about nodes and ranges. */
final class AdminEndpoints {
  private final Routes routes;
  private final RunningNode node;

  private AdminEndpoints(Routes routes, RunningNode node) {
    this.routes = routes;
    this.node = node;
  }

  static void addTo(Routes routes, RunningNode node) {
    AdminEndpoints admin = new AdminEndpoints(routes, node);
    SharedReply allRanges = admin.shared(new AdminRequest.ListRanges(null));
    admin.read(
        "ranges?workspace",
        call -> {
          if (call.query("workspace") == null) {
            allRanges.serve(call);
          } else {
            admin.relay(call, new AdminRequest.ListRanges(call.query("workspace")));
          }
        });
    admin.read("nodes", admin.shared(new AdminRequest.ListNodes())::serve);
    admin.read("status", admin.shared(new AdminRequest.ReadStatus())::serve);
    admin.change("init", AdminEndpoints::init);
    admin.change("split", AdminEndpoints::split);
    admin.change("move", AdminEndpoints::move);
    admin.change("vouch", AdminEndpoints::vouch);
    admin.change(
        "drain",
        body -> new AdminRequest.Drain(body.only("node", "undo").text("node"), body.flag("undo")));
    admin.change("remove", body -> new AdminRequest.Remove(body.only("node").text("node")));
  }

  static FullHttpResponse response(AdminReply reply) {
    return reply instanceof AdminReply.Failed failed
        ? Responses.refusal(failed.status(), failed.message())
        : Responses.ok(reply);
  }

  private void read(String path, Consumer<HttpCall> handler) {
    routes.add("GET /v1/admin/" + path, Routes.Guard.of(Scope.READ), handler);
  }

  private SharedReply shared(AdminRequest request) {
    return new SharedReply(
        gathered ->
            node.admin(
                request, HttpCall.OFF_THREAD, reply -> gathered.accept(() -> response(reply))));
  }

  private void change(String path, Function<JsonFields, AdminRequest> parse) {
    routes.add(
        "POST /v1/admin/" + path,
        Routes.Guard.of(Scope.ADMIN),
        call ->
            AdminChanges.make(
                node,
                call,
                parse.apply(call.body()),
                reply ->
                    HttpCall.OFF_THREAD.execute(() -> call.replyFromAnyThread(response(reply)))));
  }

  private void relay(HttpCall call, AdminRequest request) {
    node.admin(request, HttpCall.OFF_THREAD, reply -> call.replyFromAnyThread(response(reply)));
  }

  private static AdminRequest init(JsonFields body) {
    boolean existing = body.only("single", "existing", "for_restore").flag("existing");
    boolean single = body.flag("single") || existing;
    boolean forRestore = body.flag("for_restore");
    if (existing && forRestore) {
      throw new InvalidRequestException("give only one of existing and for_restore");
    }
    return new AdminRequest.Init(
        single ? ClusterKind.SINGLE : ClusterKind.REPLICATED, existing, forRestore);
  }

  private static AdminRequest split(JsonFields body) {
    body.only("workspace", "ways", "pin", "servers", "stall_ms");
    return new AdminRequest.Split(
        body.text("workspace"),
        (int) body.whole("ways", 1, AdminRequest.MAX_WAYS),
        body.has("pin") ? body.flag("pin") : null,
        stallMs(body),
        body.has("servers") ? (int) body.whole("servers", 1, AdminRequest.MAX_WAYS) : null);
  }

  private static AdminRequest move(JsonFields body) {
    body.only("range", "from", "to", "stall_ms", "leader_only");
    return new AdminRequest.Move(
        body.whole("range", 0, Rules.MAX_AMOUNT),
        body.text("from"),
        body.text("to"),
        stallMs(body),
        body.flag("leader_only"));
  }

  /** Vouching for every node must be explicit, so that a missing field cannot cause it. */
  private static AdminRequest vouch(JsonFields body) {
    if (body.only("node", "all", "alone", "range", "accept_loss").flag("all") == body.has("node")) {
      throw new InvalidRequestException("give either node, or all as true");
    }
    String node = body.optionalText("node");
    Long range = body.has("range") ? body.whole("range", 0, Rules.MAX_AMOUNT) : null;
    boolean alone = body.flag("alone");
    if (alone && node == null) {
      throw new InvalidRequestException("alone needs a node, and cannot go with all");
    } else if (!body.flag("accept_loss")) {
      throw new InvalidRequestException(
          "accept_loss must be true: a vouch can lose acknowledged charges, if a disk is an old copy"
              + " or a silent node still runs. Bringing the missing nodes back loses nothing");
    }
    return alone && node != null
        ? new AdminRequest.VouchAlone(node, range)
        : new AdminRequest.Vouch(node, range);
  }

  private static long stallMs(JsonFields body) {
    return body.has("stall_ms") ? body.whole("stall_ms") : 0;
  }
}
