package io.tallyhall.simulation.history;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One workspace's limits. A name has a story for each spec that it was put with. The workload
 * replaces a limit only by one on the same meter whose periods never start at the same instants.
 */
final class LimitStories {
  private final LoggedPeriods periods;
  private final List<LimitStory> stories = new ArrayList<>();

  /** By name, whatever the spec: a replacement is no gap in these. */
  private final Map<String, LimitStory> names = new TreeMap<>();

  /** Takes the attempts of each put, delete and grant, in the order in which they began. */
  LimitStories(Collection<List<Exchange>> changes, LoggedPeriods periods) {
    this.periods = periods;
    // Grants go last: a slow one may land on a limit that was put after it began.
    changes.stream()
        .sorted(
            Comparator.comparing(
                attempts -> attempts.getFirst().request() instanceof Request.Grant))
        .forEach(this::add);
  }

  private void add(List<Exchange> attempts) {
    Exchange done =
        attempts.stream()
            .filter(attempt -> attempt.status() == Status.OK || attempt.status() == Status.GRANTED)
            .min(Comparator.comparingLong(Exchange::end))
            .orElse(null);
    if (done == null) {
      return;
    }
    long askedAt = attempts.getFirst().start();
    switch (done.request()) {
      case Request.PutLimit put -> put(put, askedAt, done.end());
      case Request.DeleteLimit delete -> {
        deleteAllBut(null, delete.name(), askedAt, done.end());
        requireNonNull(names.get(delete.name())).addChange(null, askedAt, done.end());
      }
      case Request.Grant grant -> {
        Answer.Granted granted = (Answer.Granted) requireNonNull(done.answer());
        requireNonNull(named(grant.name(), granted.periodStartMs()))
            .addGrant(attempts, done, granted);
      }
      default -> throw new AssertionError(done);
    }
  }

  Collection<LimitStory> all() {
    return stories;
  }

  Set<String> names() {
    return names.keySet();
  }

  List<LimitStory> named(String name) {
    return stories.stream().filter(story -> story.name.equals(name)).toList();
  }

  /** The one whose periods have that boundary, or else the first; null if there is none. */
  @Nullable LimitStory named(String name, long boundaryMs) {
    List<LimitStory> namesakes = named(name);
    return namesakes.stream()
        .filter(story -> story.hasBoundaryAt(boundaryMs))
        .findAny()
        .orElse(namesakes.isEmpty() ? null : namesakes.getFirst());
  }

  boolean nameMustExist(String name, long from, long to) {
    return requireNonNull(names.get(name)).mustExist(from, to);
  }

  private void put(Request.PutLimit put, long askedAt, long seenAt) {
    LimitStory story =
        named(put.name()).stream()
            .filter(each -> each.spec.equals(put.spec()))
            .findAny()
            .orElse(null);
    if (story == null) {
      story = newStory(put);
      stories.add(story);
    }
    deleteAllBut(story, put.name(), askedAt, seenAt);
    story.addChange(put.size(), askedAt, seenAt);
    names.computeIfAbsent(put.name(), _ -> newStory(put)).addChange(put.size(), askedAt, seenAt);
  }

  private LimitStory newStory(Request.PutLimit put) {
    return new LimitStory(
        put.name(), put.spec(), atMs -> periods.at(put.workspace(), put.name(), put.spec(), atMs));
  }

  private void deleteAllBut(@Nullable LimitStory kept, String name, long askedAt, long seenAt) {
    for (LimitStory story : named(name)) {
      if (story.exists() && !story.equals(kept)) {
        story.addChange(null, askedAt, seenAt);
      }
    }
  }
}
