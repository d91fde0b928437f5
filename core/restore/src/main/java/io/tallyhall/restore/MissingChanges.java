package io.tallyhall.restore;

import io.tallyhall.api.Request;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Picks, from a workspace's log of changes, those that its home's image lacks, and puts them in the
 * order in which they were made. Versions decide that where they are logged, and otherwise times.
 */
final class MissingChanges {
  /** How far a log's clock is taken to be off, once its times contradict the backup or versions. */
  static final long WRONG_CLOCK_MS = 300_000;

  /**
   * @param errorMs how far the log's clock may be from the cluster's
   * @param imageMs the time of the image that has, or would have, the workspace's home
   * @param restoredAtMs when the backup's own cluster was restored; 0 if it was not
   * @param firstCallMs when the call that brought the default plan was decided, if it is known to
   *     have come before every change that was sent from then on; otherwise 0
   * @param hasAllBeforeMs when the last logged change of the workspace that the image has was sent
   */
  record Clocks(
      long errorMs, long imageMs, long restoredAtMs, long firstCallMs, long hasAllBeforeMs) {
    Clocks withFirstCallAt(long timeMs) {
      return new Clocks(errorMs, imageMs, restoredAtMs, timeMs, hasAllBeforeMs);
    }

    TimedChange timed(ChangeLine line) {
      TimedChange change = TimedChange.of(line, errorMs);
      return line.byClustersClock() || line.sentAtMs() < firstCallMs
          ? change
          : change.notBefore(firstCallMs + 1);
    }
  }

  /** In order of time, and none dated before the image that lacks it. */
  final List<TimedChange> missing = new ArrayList<>();

  /** The PUTs and DELETEs that the image has, or that changed nothing. */
  final List<TimedChange> present = new ArrayList<>();

  /** The grants from long before the image, which may have dropped their periods. */
  final List<TimedChange> oldGrants = new ArrayList<>();

  /** Those from before the backup's own cluster was restored. */
  final List<TimedChange> superseded = new ArrayList<>();

  private final MergedBudgets budgets;
  private final ChangeKeys keys;
  private final Clocks clocks;
  private final Doubts doubts;

  /**
   * How far the log's times may be from each other. Less than from the cluster's, if it has one
   * clock.
   */
  private final long mutualErrorMs;

  private boolean clockIsWrong;
  private boolean timesAreCrossed;

  private MissingChanges(
      List<ChangeLine> log,
      MergedBudgets budgets,
      ChangeKeys keys,
      Clocks clocks,
      long mutualErrorMs,
      Doubts doubts) {
    this.mutualErrorMs = mutualErrorMs;
    this.budgets = budgets;
    this.keys = keys;
    this.clocks = clocks;
    this.doubts = doubts;

    Map<String, List<TimedChange>> byName = new TreeMap<>();
    for (ChangeLine line : eachOnce(log, clocks)) {
      TimedChange change = clocks.timed(line);
      if (change.throughMs() < clocks.restoredAtMs) {
        // That restore made it or undid it, and its version may have been given out again.
        superseded.add(change);
      } else {
        byName.computeIfAbsent(line.name(), _ -> new ArrayList<>()).add(change);
      }
    }
    byName.forEach(this::addName);
    missing.sort(Comparator.comparingLong(TimedChange::atMs));
  }

  /** It believes the times even where versions have gaps, which lines that it lacks may fill. */
  static MissingChanges byTheLogsClock(
      List<ChangeLine> log, MergedBudgets budgets, ChangeKeys keys, Clocks clocks) {
    return new MissingChanges(log, budgets, keys, clocks, clocks.errorMs, new Doubts());
  }

  static MissingChanges of(
      List<ChangeLine> log, MergedBudgets budgets, ChangeKeys keys, Clocks clocks, Doubts doubts) {
    MissingChanges trial = byTheLogsClock(log, budgets, keys, clocks);
    long wrongMs = Math.max(clocks.errorMs, WRONG_CLOCK_MS);
    long errorMs = trial.clockIsWrong || trial.timesAreCrossed ? wrongMs : clocks.errorMs;
    return new MissingChanges(
        log,
        budgets,
        keys,
        new Clocks(
            errorMs,
            clocks.imageMs,
            clocks.restoredAtMs,
            clocks.firstCallMs,
            clocks.hasAllBeforeMs),
        trial.timesAreCrossed ? wrongMs : clocks.errorMs,
        doubts);
  }

  /**
   * The dated lines in order of time. Resends are joined, unless an earlier restore lay between.
   */
  private static List<ChangeLine> eachOnce(List<ChangeLine> log, Clocks clocks) {
    List<ChangeLine> dated = new ArrayList<>(log);
    dated.removeIf(line -> !line.isDated());
    dated.sort(Comparator.comparingLong(ChangeLine::timeMs));
    List<ChangeLine> once = new ArrayList<>();
    Map<Request, Integer> indexes = new HashMap<>();
    for (ChangeLine line : dated) {
      Integer first = indexes.get(line.request());
      if (first != null && line.repeats(once.get(first))) {
        once.set(first, once.get(first).orSentAs(line));
      } else {
        if (line.timeMs() + clocks.errorMs >= clocks.restoredAtMs) {
          indexes.put(line.request(), once.size());
        }
        once.add(line);
      }
    }
    return once;
  }

  private void addName(String name, List<TimedChange> lines) {
    Map<String, KnownGrant> granted = budgets.homes().grants(name);
    LimitSet home = budgets.homes().limits();
    List<TimedChange> sizes = inVersionOrder(lines);
    var image =
        new BackupCutoff.Imaged(
            home.live(name),
            home.versionOf(name),
            granted.size(),
            clocks.imageMs,
            home.settings().version() > 0,
            clocks.hasAllBeforeMs);
    BackupCutoff cutoff =
        image.version() == 0 ? new BackupCutoff(0, true) : BackupCutoff.of(sizes, image);
    if (!cutoff.isSure()) {
      doubts.add(
          name,
          clocks.imageMs,
          Doubts.FROM_THEN_ON,
          "the version of each change near the backup, to tell which of them it has");
    }
    for (TimedChange imaged : sizes.subList(0, cutoff.count())) {
      // A PUT that changes nothing keeps the version, however late it comes.
      clockIsWrong |= imaged.fromMs() > clocks.imageMs && !imaged.line().leaves(image.live());
      present.add(imaged);
    }
    List<TimedChange> later = sizes.subList(cutoff.count(), sizes.size());
    doubtOrderOf(sizes, cutoff.count());
    List<TimedChange> chain = withGrants(name, sharingStarts(later), missingGrants(lines, granted));
    doubtOrderOfGrants(chain);
    addInOrder(chain);
  }

  /** The PUTs and DELETEs. Those with a version swap places until they are sorted. */
  private static List<TimedChange> inVersionOrder(List<TimedChange> lines) {
    List<TimedChange> sizes = new ArrayList<>(lines);
    sizes.removeIf(each -> each.line().isGrant());
    Iterator<TimedChange> versioned =
        sizes.stream()
            .filter(each -> each.version() > 0)
            .sorted(
                Comparator.comparingLong(TimedChange::version)
                    .thenComparingLong(TimedChange::fromMs))
            .toList()
            .iterator();
    sizes.replaceAll(each -> each.version() > 0 ? versioned.next() : each);
    return sizes;
  }

  /** A key is free again once the old cluster has forgotten it, and then names another period. */
  private Queue<TimedChange> missingGrants(
      List<TimedChange> lines, Map<String, KnownGrant> imaged) {
    Map<String, KnownGrant> granted = new HashMap<>(imaged);
    Queue<TimedChange> grants = new ArrayDeque<>();
    for (TimedChange each : lines) {
      // An older one's key is unknown only because its period has been dropped.
      if (each.line().request() instanceof Request.Grant grant
          && each.throughMs() + WorkBiller.MISDATED_MS > budgets.homes().timeMs()) {
        KnownGrant known = granted.getOrDefault(grant.key(), keys.oldGrant(each, clocks.imageMs));
        if (known == null || known.isFollowedBy(each)) {
          granted.put(grant.key(), KnownGrant.of(each));
          grants.add(each);
        } else if (known.mayBeFollowedBy(each)) {
          doubts.add(
              grant.name(),
              each.fromMs(),
              each.throughMs(),
              "the period_start of each grant with the key of %s, which may have been forgotten"
                  .formatted(each.line().place()));
        } else if (known.amount() != grant.amount()) {
          doubts.leaveOut(each.line().place(), "this key already granted " + known.amount());
        }
      } else if (each.line().isGrant()) {
        oldGrants.add(each);
      }
    }
    return grants;
  }

  /** Of calls in a row that end alike, the first that arrived made the change. */
  private List<TimedChange> sharingStarts(List<TimedChange> sizes) {
    List<TimedChange> shared = new ArrayList<>(sizes);
    for (int i = shared.size() - 2; i >= 0; i--) {
      ChangeLine line = shared.get(i).line();
      ChangeLine next = shared.get(i + 1).line();
      if (line.endsAs(next) && (line.version() == 0 || next.version() == 0)) {
        shared.set(i, clocks.timed(line.orSentAs(next)));
      }
    }
    return shared;
  }

  /** A grant takes a version too, so the versions say how many came before each PUT or DELETE. */
  private List<TimedChange> withGrants(
      String name, List<TimedChange> sizes, Queue<TimedChange> grants) {
    List<TimedChange> chain = new ArrayList<>();
    long version = budgets.homes().limits().versionOf(name);

    long firstVersion = budgets.settings().latest().leastVersionOfAPut();
    TimedChange last = null;
    for (TimedChange size : sizes) {
      ChangeLine line = size.line();
      boolean idle =
          last == null
              ? line.leaves(budgets.homes().limits().live(name))
              : line.endsAs(last.line());
      long step = idle ? 0 : 1;
      boolean versioned = line.version() > 0;
      long least =
          !idle
                  && line.request() instanceof Request.PutLimit
                  && (!versioned || line.version() >= firstVersion)
              ? firstVersion
              : 0;
      // A version that leaps says nothing of the grants before it.
      boolean countsGrants = versioned && (least <= version + 1 || line.version() > least);
      while (!grants.isEmpty()
          && (countsGrants
              ? version + step < line.version() && grants.element().fromMs() <= size.throughMs()
              : grants.element().atMs() <= size.atMs())) {
        chain.add(numbered(grants.remove(), ++version));
      }
      version = Math.max(version, least - 1);
      if (versioned && version + step != line.version()) {
        timesAreCrossed |= !grants.isEmpty();
        doubts.add(
            name,
            last == null ? budgets.homes().timeMs() : last.fromMs(),
            size.throughMs(),
            "a change or grant before %s, whose version %d does not follow from %d"
                .formatted(line.place(), line.version(), version));
      }
      version = versioned ? line.version() : version + step;
      (idle ? present : chain).add(numbered(size, version));
      last = idle ? last : size;
    }
    while (!grants.isEmpty()) {
      chain.add(numbered(grants.remove(), ++version));
    }
    return chain;
  }

  private TimedChange numbered(TimedChange change, long version) {
    boolean defined =
        version <= budgets.imagedLimits().versionOf(change.line().name())
            && (change.version() > 0 || change.fromMs() <= budgets.imagedAtMs());
    return change.as(version, defined);
  }

  private void doubtOrderOf(List<TimedChange> sizes, int imaged) {
    List<TimedChange> unversioned = sizes.stream().filter(each -> each.version() == 0).toList();
    List<TimedChange> racers = new ArrayList<>();
    for (int i = 0; i < sizes.size(); i++) {
      TimedChange one = sizes.get(i);
      List<TimedChange> rivals = one.version() > 0 ? unversioned : sizes;
      if ((i >= imaged || one.throughMs() >= clocks.imageMs)
          && rivals.stream().anyMatch(it -> raced(it, one) && !it.line().endsAs(one.line()))) {
        racers.add(one);
      }
    }
    racers.stream()
        .min(Comparator.comparingLong(TimedChange::fromMs))
        .ifPresent(
            first ->
                doubts.add(
                    first.line().name(),
                    first.fromMs(),
                    Doubts.FROM_THEN_ON,
                    "the versions of " + first.line().place() + " and the change that it raced"));
  }

  /** A version says how many grants came first, but not which. */
  private void doubtOrderOfGrants(List<TimedChange> chain) {
    for (int i = 0; i < chain.size(); i++) {
      TimedChange size = chain.get(i);
      if (size.line().isGrant()) {
        continue;
      }
      boolean before = hasGrantBeside(size, chain.subList(0, i));
      boolean after = hasGrantBeside(size, chain.subList(i + 1, chain.size()));
      if (size.line().version() > 0 ? before && after : before || after) {
        String missing = "the order of " + size.line().place() + " and the grants that raced it";
        doubts.add(size.line().name(), size.fromMs(), size.throughMs(), missing);
        for (TimedChange each : chain) {
          // On the other side of a replacement, it went to another limit's period.
          if (each.line().isGrant() && raced(each, size)) {
            doubts.add(size.line().name(), each.fromMs(), each.throughMs(), missing);
          }
        }
      }
    }
  }

  private boolean hasGrantBeside(TimedChange size, List<TimedChange> others) {
    return others.stream().anyMatch(each -> each.line().isGrant() && raced(each, size));
  }

  private boolean raced(TimedChange one, TimedChange other) {
    return Math.max(one.line().sentAtMs(), other.line().sentAtMs())
        <= Math.min(one.line().timeMs(), other.line().timeMs()) + 2 * mutualErrorMs;
  }

  /** None is made before the image, or after the one that follows it. */
  private void addInOrder(List<TimedChange> chain) {
    List<TimedChange> fitted = new ArrayList<>();
    for (TimedChange each : chain.reversed()) {
      TimedChange next = fitted.isEmpty() ? null : fitted.getLast();
      long fromMs = each.fromMs();
      long atMs = each.atMs();
      if (next != null && next.throughMs() < fromMs) {
        // Its answer came late, and nothing says when it was first sent.
        timesAreCrossed = true;
        fromMs = Math.min(clocks.imageMs, next.fromMs());
      }
      doubtIfEarly(each);
      atMs = Math.max(atMs, each.defined() ? budgets.homes().timeMs() : budgets.imagedAtMs());
      atMs = next == null ? atMs : Math.min(atMs, next.atMs());
      fromMs = Math.min(atMs, Math.max(fromMs, budgets.homes().timeMs()));
      fitted.add(each.within(atMs, fromMs, Math.max(atMs, each.throughMs())));
    }
    missing.addAll(fitted.reversed());
  }

  private void doubtIfEarly(TimedChange change) {
    ChangeLine line = change.line();
    clockIsWrong |= change.throughMs() < clocks.imageMs;
    if (change.throughMs() < clocks.imageMs || change.mayBeAt(clocks.restoredAtMs)) {
      doubts.add(
          line.name(),
          change.fromMs(),
          Doubts.FROM_THEN_ON,
          "the true time of %s, which is dated before the backup that lacks it, or at an earlier restore"
              .formatted(line.place()));
    }
  }
}
