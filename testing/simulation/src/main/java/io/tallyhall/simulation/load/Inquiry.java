package io.tallyhall.simulation.load;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HistorySum;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.Request;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.function.Consumer;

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
