package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One HTTP request that has found its route. Bad input throws {@link InvalidRequestException}. */
record HttpCall(
    HttpHeaders headers,
    Map<String, String> parameters,
    byte[] content,
    Tokens.@Nullable Shown token,
    Access access,
    ForwardedCalls forwarded,
    EventLoop thread,
    Responder responder) {
  /** For replies that take too long to write on an I/O thread, such as listings. */
  static final Executor OFF_THREAD =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("reply").factory());

  private static final String KEY_HEADER = "Idempotency-Key";

  /** A variable of the path, which is always there. */
  String variable(String name) {
    return requireNonNull(parameters.get(name));
  }

  @Nullable String query(String name) {
    return parameters.get(name);
  }

  @Nullable Long wholeQuery(String name) {
    String text = query(name);
    return text == null ? null : TextForms.parseWhole(name, text);
  }

  boolean flagQuery(String name, boolean ifAbsent) {
    String text = query(name);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw new InvalidRequestException(name + " must be true or false");
    }
    return text == null ? ifAbsent : text.equals("true");
  }

  JsonFields body() {
    return JsonFields.parse(content);
  }

  /** Of a call that has no other field. It may be in the query or, as with a PUT, in a body. */
  @Nullable Long ifVersion() {
    Long inQuery = wholeQuery("if_version");
    Long inBody =
        content.length == 0 ? null : body().only("if_version").optionalWhole("if_version");
    if (inBody != null && inQuery != null) {
      throw new InvalidRequestException("if_version must be given only once");
    }
    return inBody == null ? inQuery : inBody;
  }

  @Nullable String headerKey() {
    if (!headers.contains(KEY_HEADER)) {
      return null;
    }
    if (headers.getAll(KEY_HEADER).size() > 1) {
      throw new InvalidRequestException(KEY_HEADER + " must be given only once");
    }
    String key = TextForms.decodeHeader(KEY_HEADER, headers.get(KEY_HEADER));
    Rules.checkText(KEY_HEADER, key);
    return key;
  }

  /** The key in the body, in the header, or the same in both. */
  String key(JsonFields body) {
    String key = headerKey();
    if (key == null) {
      return body.text("key");
    }
    if (body.has("key") && !body.text("key").equals(key)) {
      throw new InvalidRequestException("key must equal the " + KEY_HEADER + " header");
    }
    return key;
  }

  /** Forwards the request if the caller may make it. */
  void ask(Request request, Consumer<Answer> answer) {
    ask(request, 0, answer);
  }

  /** The same for the item at that place in a batch. */
  void ask(Request request, int item, Consumer<Answer> answer) {
    Answer refusal = access.refuse(request);
    if (refusal == null) {
      forwarded.send(request, item, answer);
    } else {
      answer.accept(refusal);
    }
  }

  void relay(Request request) {
    ask(request, answer -> reply(Responses.of(answer)));
  }

  void replyFromAnyThread(FullHttpResponse response) {
    thread.execute(() -> reply(response));
  }

  /** Once, on {@link #thread}. */
  void reply(FullHttpResponse response) {
    responder.respond(response);
  }
}
