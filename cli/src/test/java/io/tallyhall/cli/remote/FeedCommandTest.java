package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedCommandTest {
  @Test
  void onceGoesByTheClustersClock(@TempDir Path folder) throws IOException {
    Instant clustersTime = Instant.now().plus(Duration.ofDays(1));
    AtomicInteger pages = new AtomicInteger();
    try (var node =
        new ScriptedNode(
            page -> {
              int number = pages.incrementAndGet();
              page.put("next_cursor", "c" + number)
                  .put("has_more", true)
                  .put("as_of", clustersTime.plusSeconds(number).toString())
                  .put("complete_through", clustersTime.plusSeconds(10L * number - 25).toString());
              page.putArray("rows").addObject().put("id", number);
            })) {
      FeedCommand command = new FeedCommand();
      command.folder = folder;
      command.once = true;
      assertThat(command.ask(node.api()).path("rows").asInt()).isEqualTo(3);
    }
  }
}
