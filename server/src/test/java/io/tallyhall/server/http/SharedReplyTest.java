package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SharedReplyTest {
  private final List<Consumer<Supplier<FullHttpResponse>>> begun = new ArrayList<>();
  private final List<String> bodies = new ArrayList<>();
  private final SharedReply shared = new SharedReply(begun::add, Runnable::run);

  @Test
  void allWhoAskWhileOneIsMadeShareTheNext() {
    ask(1_000);
    assertThat(begun).hasSize(1);

    finish(0);
    assertThat(bodies).singleElement().asString().contains("\"number\":0");
    finish(1);

    assertThat(begun).hasSize(2);
    assertThat(bodies.stream().skip(1)).hasSize(999).allMatch(it -> it.contains("\"number\":1"));
    ask(1);
    assertThat(begun).hasSize(3);
  }

  @Test
  void callersBeyondTheBoundAreRefused() {
    ask(SharedReply.MAX_WAITING + 2);

    assertThat(bodies).singleElement().asString().contains("\"busy\"");
  }

  @Test
  void oneThatCannotBeWrittenDoesNotStopTheNext() {
    ask(2);
    Supplier<FullHttpResponse> broken =
        () -> {
          throw new IllegalStateException("no figures");
        };
    assertThatThrownBy(() -> begun.getFirst().accept(broken)).hasMessage("no figures");
    finish(1);

    assertThat(bodies).hasSize(1);
  }

  private void ask(int callers) {
    for (int i = 0; i < callers; i++) {
      shared.ask(
          response -> {
            var content = response.content();
            bodies.add(content.readCharSequence(content.readableBytes(), UTF_8).toString());
            response.release();
          });
    }
  }

  private void finish(int number) {
    begun.get(number).accept(() -> Responses.ok(Map.of("number", number)));
  }
}
