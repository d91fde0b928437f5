package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.util.concurrent.Future;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.Labels;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.node.admission.Admission;
import io.tallyhall.node.admission.HttpIntake;
import io.tallyhall.routing.Resender;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.security.Access;
import io.tallyhall.transport.LoopScheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HistoryAnswerTest {
  private static final HistoryPage LARGE = pageOf(10_000);
  private static final HistoryPage SMALL = pageOf(3);

  private final EventLoop thread = new DefaultEventLoop();

  /** An eighth of this heap holds one large answer and a half. */
  private final BodyRoom room = new BodyRoom(12 * HistorySum.heapBytesOf(LARGE));

  @AfterEach
  void stop() {
    var _ = thread.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void aLongAnswerGoesAsFastAsItIsReadAndKeepsOutOnlyOtherLongOnes() {
    var slow = new Reader("acme", LARGE, false);
    slow.hasWaited.join();
    assertThat(slow.text.length()).isLessThan(textOf(Responses.of(LARGE)).length() / 2);

    assertThat(new Reader("other", LARGE, true).whole.join()).contains("busy");
    assertThat(new Reader("other", SMALL, true).whole.join())
        .isEqualTo(textOf(Responses.of(SMALL)));

    slow.reads = true;
    assertThat(slow.whole.join()).isEqualTo(textOf(Responses.of(LARGE)));
    assertThat(room.taken()).isZero();
  }

  @Test
  void aCallerWhoHangsUpGivesItsRoomBack() {
    var slow = new Reader("acme", LARGE, false);
    slow.hasWaited.join();
    thread.submit(slow.calls::end).syncUninterruptibly();
    assertThat(room.taken()).isZero();
  }

  @Test
  void oneThatOutgrowsTheRoomIsAddedUpInPasses() {
    List<HistoryPage> pages = List.of(pageOf(7_000), pageOf(40_000), pageOf(25_000));
    var all = new HistorySum();
    for (HistoryPage page : pages) {
      page.rows().forEach(row -> all.add(row.startMs(), row.labels(), "tokens", 1));
    }
    var reader = new Reader("acme", pages, true, Integer.MAX_VALUE);

    assertThat(reader.whole.join()).isEqualTo(textOf(Responses.of(all.total())));
    assertThat(reader.asked).isGreaterThan(4 * pages.size());
    assertThat(room.taken()).isZero();
  }

  @Test
  void aRangeThatFailsALaterPassLeavesNoAnswerThatLooksWhole() {
    var reader = new Reader("acme", List.of(pageOf(40_000)), true, 1);
    assertThat(reader.whole.join()).isEqualTo("cut off");
    assertThat(room.taken()).isZero();
  }

  private static HistoryPage pageOf(int rows) {
    List<HistoryPage.Row> all =
        IntStream.range(0, rows)
            .mapToObj(i -> new HistoryPage.Row(i, Labels.of("user", "ann"), Map.of("tokens", 1L)))
            .toList();
    return new HistoryPage(all, 0, null, 0);
  }

  private static String textOf(FullHttpResponse response) {
    String text = response.content().toString(UTF_8);
    response.release();
    return text;
  }

  /** A caller, and the ranges that answer it. */
  private final class Reader implements Responder, Forwarder {
    final CompletableFuture<String> whole = new CompletableFuture<>();
    final CompletableFuture<Boolean> hasWaited = new CompletableFuture<>();
    final StringBuilder text = new StringBuilder();
    final ForwardedCalls calls;
    volatile boolean reads;
    int asked;
    private final List<HistoryPage> pages;
    private final int answers;
    private final Admission admission = new Admission(0, 1_000, () -> 0);
    private final HttpIntake intake =
        new HttpIntake(admission, new LoopScheduler(thread), () -> false);

    Reader(String workspace, HistoryPage page, boolean reads) {
      this(workspace, List.of(page), reads, Integer.MAX_VALUE);
    }

    Reader(String workspace, List<HistoryPage> pages, boolean reads, int answers) {
      this.pages = pages;
      this.answers = answers;
      this.reads = reads;
      CallerMemory.Share memory = new CallerMemory(1_000, () -> 0).open(new EmbeddedChannel());
      calls =
          new ForwardedCalls(
              this, memory, (_, _) -> {}, whole::completeExceptionally, () -> true, () -> 0);
      var call =
          new HttpCall(
              EmptyHttpHeaders.INSTANCE,
              Map.of(),
              new byte[0],
              null,
              Access.FULL,
              calls,
              thread,
              this);
      var read = new ReadHistory(workspace, ReadHistory.Step.HOUR, List.of("user"));
      thread.execute(new HistoryAnswer(call, room, read)::begin);
    }

    @Override
    public void respond(FullHttpResponse response) {
      calls.end();
      whole.complete(text + textOf(response));
    }

    @Override
    public void respondInPart(FullHttpResponse part) {
      text.append(textOf(part));
    }

    @Override
    public void cutOff() {
      calls.end();
      whole.complete("cut off");
    }

    @Override
    public boolean takesParts() {
      return true;
    }

    @Override
    public boolean hasUnreadParts() {
      hasWaited.complete(true);
      return !reads;
    }

    @Override
    public long roundNanos() {
      return 0;
    }

    @Override
    public Future<?> after(long delayNanos, Runnable task) {
      return thread.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public void addWait(
        Request.Decide request, Answer.Denied denied, long withinMs, Consumer<Answer> done) {
      done.accept(denied);
    }

    @Override
    public HttpIntake intake() {
      return intake;
    }

    @Override
    public void send(Request request, long waitedMs, int patienceMs, Resender.Listener listener) {
      int range = asked++ % pages.size();
      Position last = ((ReadHistory) request).position().lastOfWorkspace();
      var page =
          new HistoryPage(pages.get(range).rows(), 0, range + 1 < pages.size() ? last : null, 0);
      listener.ended(asked <= answers ? page : new Answer.Refused(Status.UNKNOWN, "away"), false);
    }
  }
}
