package io.tallyhall.storage;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices files that vanish from under a running node. Their content is still in memory or behind
 * an open handle, so whoever needs them can write it again.
 */
public final class FileWatch {
  public static final long INTERVAL_MS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(FileWatch.class);

  private final Environment environment;
  private final Supplier<? extends Collection<String>> needed;
  private final Consumer<Set<String>> vanished;
  private Set<String> reported = Set.of();
  private boolean listing;

  private FileWatch(
      Environment environment,
      Supplier<? extends Collection<String>> needed,
      Consumer<Set<String>> vanished) {
    this.environment = environment;
    this.needed = needed;
    this.vanished = vanished;
  }

  /** Tells {@code vanished} after every interval in which a needed file was missing. */
  public static void start(
      Environment environment,
      Supplier<? extends Collection<String>> needed,
      Consumer<Set<String>> vanished) {
    environment.timers().every(INTERVAL_MS, new FileWatch(environment, needed, vanished)::look);
  }

  private void look() {
    if (listing) {
      return;
    }
    listing = true;
    Set<String> neededBefore = new TreeSet<>(needed.get());
    environment
        .workers()
        .submit(
            Workers.Lane.READ,
            environment.disk()::list,
            present -> compare(neededBefore, present),
            failure -> {
              listing = false;
              LOG.warn("Could not list the data folder: {}", failure.toString());
            });
  }

  /** Files come and go during a listing, so only those needed throughout it count. */
  private void compare(Set<String> missing, List<String> present) {
    listing = false;
    present.forEach(missing::remove);
    if (!missing.isEmpty()) {
      missing.retainAll(needed.get());
    }
    if (!reported.containsAll(missing)) {
      LOG.error("{} vanished from the data folder; writing the content again", missing);
    }
    reported = missing;
    if (!missing.isEmpty()) {
      vanished.accept(missing);
    }
  }
}
