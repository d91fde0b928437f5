package io.tallyhall.simulation.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Party;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Callers whose answers are judged by whoever asks, and by no audit. */
public final class Inquiry {
  private final World world;
  private final Callers callers;

  public Inquiry(World world, SimulatedCluster cluster) {
    this.world = world;
    callers = new Callers(world, cluster, new History());
  }

  /** Resends until the answer is more than "try again". */
  public void ask(Request request, Consumer<Answer> done) {
    callers.askUntilDecided(request, done);
  }

  /** The same, and a request without {@code first_sent_at} is not given one. */
  public void askUndated(Request request, Consumer<Answer> done) {
    callers.askUndated(request, done);
  }

  /** Gives the usage of the workspace, of the party's subject and of its member as one answer. */
  public static void readAllLevels(
      BiConsumer<Request, Consumer<Answer>> ask,
      String workspace,
      Party party,
      Consumer<Answer> done) {
    List<Request> reads = new ArrayList<>(List.of(new Request.ReadUsage(workspace, null)));
    reads.addAll(party.usageReads(workspace));
    List<Answer> answers = new ArrayList<>();
    for (Request read : reads) {
      ask.accept(
          read,
          answer -> {
            answers.add(answer);
            if (answers.size() == reads.size()) {
              done.accept(
                  new Answer.Usage(
                      answers.stream()
                          .flatMap(
                              it ->
                                  it instanceof Answer.Usage usage
                                      ? usage.limits().stream()
                                      : Stream.<LimitUsage>empty())
                          .toList()));
            }
          });
    }
  }

  /** Gives up after a while. */
  public void tryOnce(Request request, Consumer<Answer> done) {
    callers.call(request, done);
  }

  /** The reader has all the workspace's rows so far once this is idle. */
  public FeedReader readFeed(String workspace) {
    FeedReader reader = new FeedReader(world, callers, new FeedSelection(workspace, 1, 1));
    reader.readThrough(world.epochMillis() + Itemising.STAMP_ERROR_MS);
    return reader;
  }

  public void readHistory(ReadHistory read, Consumer<HistoryPage> done) {
    Itemising.readHistory(callers, read, new HistorySum(), done);
  }

  public boolean isIdle() {
    return callers.areIdle();
  }

  public String describe() {
    return callers.describe();
  }
}
