package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.Ledger;
import io.tallyhall.ledger.LedgerImage;
import io.tallyhall.ledger.budget.AbsorbedHolders;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.WholeAccount;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.RecordSink;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.state.LedgerState;
import io.tallyhall.ledger.state.Plans;
import io.tallyhall.ledger.state.RestoreState;
import io.tallyhall.ledger.state.Subjects;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the images of a backup, which must be added in order of position. */
public final class ImageMerger {
  /** No backup has an image of version 1. */
  static final Version1 NO_CALENDAR = new Version1((_, _, _) -> null, () -> {});

  /** The shortest retention, and the hour by which records outlive it. */
  private static final long ALWAYS_KEPT_MS = 25 * 3_600_000L;

  /**
   * Positions whose image is from before a split, or older than their keys, or lost.
   *
   * @param matchesItsKeys so a workspace that lies wholly there is right, however old the image
   */
  private record Behind(Bounds bounds, long timeMs, boolean matchesItsKeys) {
    boolean misleadsAbout(Bounds workspace) {
      return bounds.overlaps(workspace) && !(matchesItsKeys && bounds.covers(workspace));
    }
  }

  private final MergeInput input;
  private final Map<String, Fallback> fallbacks;
  private final MergeReport report = new MergeReport();
  private final Map<String, List<LoggedChange>> changes = new HashMap<>();

  /** The workspaces that have work or changes, by home. The backup may lack them. */
  private final NavigableMap<Position, Set<String>> named = new TreeMap<>();

  private final Map<String, WorkspaceMerger> open = new LinkedHashMap<>();

  /** Those of {@link #named} and {@link #open} whose home is lost. */
  private final Set<String> homeless = new HashSet<>();

  /** Those of {@link #open} whose images are from before a purge, after which they began again. */
  private final Set<String> begunAgain = new HashSet<>();

  private final Map<String, StoredVerdicts> verdicts = new HashMap<>();
  private final Map<String, StoredVerdicts> earlierVerdicts = new HashMap<>();
  private final Map<String, AbsorbedHolders> absorbed = new HashMap<>();
  private final List<RestoreItem.OfRecord> copied = new ArrayList<>();
  private final List<Behind> behind = new ArrayList<>();
  private final List<LedgerState> laterImages = new ArrayList<>();
  private final NavigableMap<Position, Long> imageTimes = new TreeMap<>();

  /** The first position of each part that comes from no range with a majority. */
  private final Set<Position> salvaged = new HashSet<>();

  private final List<LostKeys> lostKeys;
  private final FormatEvidence evidence;
  private long forgottenThroughMs;
  private long restoredAtMs;
  private @Nullable PlanHistory plans;
  private @Nullable Bounds current;
  private BiConsumer<String, LimitSet> limitsListener = (_, _) -> {};

  /**
   * @param fallbacks the {@link MergeReport#failures} of earlier merges of the same input
   */
  public ImageMerger(MergeInput input, Map<String, Fallback> fallbacks) {
    this.fallbacks = fallbacks;
    this.input = input;
    evidence = new FormatEvidence(input.changes());
    lostKeys = new ArrayList<>(input.lostKeys());
    forgottenThroughMs = input.forgottenThroughMs();
    for (LoggedChange change : input.changes()) {
      switch (change) {
        case ChangeLine line -> changesOf(line.request().workspace()).add(line);
        case LoggedChange.KnownPeriod known -> changesOf(known.workspace()).add(known);
        case LoggedChange.OfOverride line -> changesOf(line.request().workspace()).add(line);
        case TakeBackLine line -> changesOf(line.request().workspace()).add(line);
        case WorkspaceLine line -> changesOf(line.request().workspace()).add(line);
        case LoggedChange.OfFormat _, LoggedChange.Revocation _, PlanLine _ -> {}
      }
    }
    for (Set<String> names : List.of(changes.keySet(), input.work().workspaces())) {
      names.forEach(
          name -> named.computeIfAbsent(Position.home(name), _ -> new TreeSet<>()).add(name));
    }
  }

  /**
   * Takes the part of a range's image that lies within {@code used}. Returns the items of the
   * workspaces that end there, each one's account first, and the subjects' rows that stay as they
   * are.
   */
  public List<RestoreItem> add(Bounds bounds, List<byte[]> pieces, Bounds used) {
    RecordSink sink =
        (position, endedAtMs, payload, length) ->
            copied.add(
                RestoreItem.OfRecord.of(position, endedAtMs, new ByteReader(payload, 0, length)));
    Ledger image = LedgerImage.restore(bounds, sink, NO_CALENDAR, pieces.iterator());
    imageTimes.put(used.first(), image.state().timeMs());
    if (current == null || !current.covers(used)) {
      salvaged.add(used.first());
    }
    evidence.note(image.state());
    boolean wasAbsorbed = noteMergesAtHome(image, used);
    if (!bounds.equals(used) || wasAbsorbed) {
      behind.add(
          new Behind(
              used, image.state().timeMs(), image.state().timeMs() != 0 || used.equals(current)));
    }
    boolean handedOver = wasAbsorbed || !bounds.first().equals(used.first());
    if (handedOver) {
      noteKeysCountedEarlier(used, image.state().timeMs());
    }
    noteEarlierRestore(image.state().restoreState(), used);
    copyVerdicts(image, used);
    addAccountsAndHolds(image, used, handedOver);
    laterImages.clear();
    List<RestoreItem> rows = addSubjects(image, used);
    List<RestoreItem> items = finishUpTo(used);
    items.addAll(rows);
    items.addAll(image.state().partyAlerts().within(used));
    // A list of workspaces visits only the ranges in which one can begin.
    Position listed = used.first().firstOfWorkspace();
    image
        .state()
        .purgedPeriods()
        .spans()
        .forEach(it -> items.add(new RestoreItem.OfPurgedPeriods(listed, it)));
    items.addAll(image.state().pinnedBindings().within(used));
    return items;
  }

  /**
   * After {@link #add} for {@code used}: a later image of the range that is home to the workspace
   * in which those positions end. Only that workspace's limits and grants are taken.
   */
  public void addLaterLimits(Bounds bounds, List<byte[]> pieces, Bounds used) {
    Ledger image = withoutRecords(bounds, pieces);
    if (!used.last().equals(used.last().lastOfWorkspace())) {
      for (Account account : image.state().accounts().sharingHash(used.last())) {
        if (account.isHome() && used.contains(account.first())) {
          open(account, image.state().timeMs());
          forItsPresentLife(account, it -> it.addLaterLimits(account, image.state().timeMs()));
        }
      }
    }
  }

  /**
   * Before {@link #add} for the positions that it overlaps: an image from after the workspace's
   * first images. It shows which of their holds ended while the backup ran.
   */
  public void noteLaterHolds(Bounds bounds, List<byte[]> pieces) {
    laterImages.add(withoutRecords(bounds, pieces).state());
  }

  /** Before any other image: that of the range which has the plans, unless it is lost. */
  public void addPlans(Bounds bounds, List<byte[]> pieces) {
    Ledger image = withoutRecords(bounds, pieces);
    evidence.note(image.state());
    plans =
        new PlanHistory(
            image.state().plans(), image.state().timeMs(), evidence.formats(), input, report);
  }

  /** Before the image of those positions is added: it may lack the usage of keys since then. */
  public void noteCutLog(Bounds bounds, long sinceMs) {
    behind.add(new Behind(bounds, sinceMs, false));
  }

  /** Likewise: an older image of the home of the slice there. Only its verdicts are taken. */
  public void noteEarlierHome(Bounds bounds, List<byte[]> pieces, Bounds slice) {
    Ledger image = withoutRecords(bounds, pieces);
    for (Account account : image.state().accounts().sharingHash(slice.first())) {
      if (account.isHome()) {
        earlierVerdicts.put(account.name(), new StoredVerdicts(image.state(), account));
      }
    }
  }

  /** Likewise: it comes from a range with a majority, so if it is empty, so was that. */
  public void noteCurrent(Bounds bounds) {
    current = bounds;
  }

  /** As {@link #add}, for positions of which nothing is left. */
  public List<RestoreItem> addLost(Bounds bounds) {
    imageTimes.put(bounds.first(), 0L);
    behind.add(new Behind(bounds, 0, false));
    noteKeysCountedEarlier(bounds, 0);
    for (Set<String> names : named.subMap(bounds.first(), true, bounds.last(), true).values()) {
      homeless.addAll(names);
      if (!evidence.reachesBeforeTheImages()) {
        names.forEach(
            name ->
                report.nameWhole(
                    name,
                    0,
                    "a format line, to tell by which rules its lost range decided the logged calls"));
      }
    }
    return finishUpTo(bounds);
  }

  /** It is told each workspace's name, and the limits with which that is restored. */
  public void tellLimitsTo(BiConsumer<String, LimitSet> listener) {
    limitsListener = listener;
  }

  /** Whole once every image has been added, as is {@link #report}. */
  public List<LostKeys> lostKeys() {
    return List.copyOf(lostKeys);
  }

  public MergeReport report() {
    return report;
  }

  private static Ledger withoutRecords(Bounds bounds, List<byte[]> pieces) {
    return LedgerImage.restore(bounds, (_, _, _, _) -> {}, NO_CALENDAR, pieces.iterator());
  }

  /**
   * In a salvage, a merge may lie between a holder's image and its home's. True if home's is the
   * later.
   */
  private boolean noteMergesAtHome(Ledger image, Bounds used) {
    List<Account> holders = image.state().accounts().sharingHash(used.first());
    for (Account holder : holders) {
      AbsorbedHolders atHome = absorbed.get(holder.name());
      if (atHome != null && holder.absorbed().count() > atHome.count()) {
        // Neither image has what the absorbed holders had used, since whenever they were made.
        behind.add(new Behind(used, 0, true));
      }
    }
    return holders.stream().anyMatch(this::isCountedAtHome);
  }

  private boolean isCountedAtHome(Account holder) {
    AbsorbedHolders atHome = absorbed.get(holder.name());
    return atHome != null && atHome.include(holder.holder());
  }

  /** A split hands over keys, and leaves their usage with the parent, which is added earlier. */
  private void noteKeysCountedEarlier(Bounds used, long imageTimeMs) {
    for (WorkspaceMerger workspace : open.values()) {
      if (workspace.countedThroughMs() > imageTimeMs) {
        Bounds whole = Bounds.ofWorkspace(used.first());
        lostKeys.add(new LostKeys(whole, workspace.countedThroughMs()).within(used));
      }
    }
  }

  /** A restored cluster has the usage of keys that it never had, and so never forgot. */
  private void noteEarlierRestore(RestoreState restore, Bounds used) {
    forgottenThroughMs = Math.max(forgottenThroughMs, restore.finishedAtMs() - ALWAYS_KEPT_MS);
    if (restoredAtMs == 0
        || (restore.finishedAtMs() > 0 && restore.finishedAtMs() < restoredAtMs)) {
      restoredAtMs = restore.finishedAtMs();
    }
    for (LostKeys loss : restore.lostKeys()) {
      if (loss.bounds().overlaps(used) && loss.throughMs() > input.forgottenThroughMs()) {
        lostKeys.add(loss.inheritedFrom(restore.finishedAtMs()).within(used));
      }
    }
  }

  private void copyVerdicts(Ledger image, Bounds used) {
    for (Account account : image.state().accounts().sharingHash(used.first())) {
      StoredVerdicts homes = verdicts.get(account.name());
      if (homes != null && used.contains(account.first())) {
        contain(
            account.name(),
            () -> {
              StoredVerdicts earlier = earlierVerdicts.remove(account.name());
              if (earlier != null) {
                earlier.copyInto(image, account);
              }
              homes.copyInto(image, account);
              copied.forEach(workspace(account.name())::add);
            });
        copied.clear();
      }
    }
  }

  private void addAccountsAndHolds(Ledger image, Bounds used, boolean handedOver) {
    Map<Position, Account> bySlot = new HashMap<>();
    image
        .state()
        .accounts()
        .scan(
            used.first(),
            account -> {
              boolean within = Bounds.ofWorkspace(account.slot()).overlaps(used);
              if (within) {
                bySlot.put(account.slot(), account);
                open(account, image.state().timeMs());
                forItsPresentLife(
                    account, workspace -> addAccount(workspace, account, image, used));
                if (begunAgain.contains(account.name()) && account.isHome()) {
                  image.state().purgedPeriods().note(account, input.timeMs());
                }
              }
              return within;
            });
    image
        .state()
        .holds()
        .scan(
            used.first(),
            hold -> {
              boolean within = used.contains(hold.position());
              if (within) {
                Position slot = new Position(hold.position().workspace(), 0, hold.rank());
                Account holder = requireNonNull(bySlot.get(slot));
                forItsPresentLife(
                    holder,
                    it ->
                        it.add(
                            hold,
                            image.state().timeMs(),
                            handedOver ? holder : null,
                            hasEnded(hold)));
              }
              return within;
            });
  }

  private boolean hasEnded(Hold hold) {
    return laterImages.stream()
        .anyMatch(
            it ->
                it.bounds().contains(hold.position()) && it.holds().terms(hold.position()) == null);
  }

  private void addAccount(WorkspaceMerger workspace, Account account, Ledger image, Bounds used) {
    replaceLostHome(workspace);
    // An image from before a split may be used twice, but its counters count once.
    boolean counts = used.contains(account.first()) && !isCountedAtHome(account);
    workspace.add(account, counts, image.state().timeMs());
    if (counts) {
      workspace.history.add(image.state().histories().snapshot(account));
    }
    if (counts && account.isHome() && account.isShared()) {
      verdicts.put(account.name(), new StoredVerdicts(image.state(), account));
      absorbed.put(account.name(), account.absorbed());
    }
  }

  /**
   * Only home had the grants, the rollover and the earlier sizes. So the logs are replayed on the
   * empty home with which the workspace began, as they are on any home that is behind its holders.
   */
  private void replaceLostHome(WorkspaceMerger workspace) {
    if (homeless.remove(workspace.name())) {
      workspace.add(new WholeAccount(workspace.name(), LimitSet.EMPTY, null).finish(0), true, 0);
    }
  }

  private List<RestoreItem> addSubjects(Ledger image, Bounds used) {
    List<RestoreItem> unchanged = new ArrayList<>();
    Map<Long, List<Account>> byHash = new HashMap<>();
    image
        .state()
        .subjects()
        .scan(
            used.first(),
            row -> {
              boolean within = used.contains(row.position());
              List<Account> accounts =
                  byHash.computeIfAbsent(
                      row.position().workspace(),
                      _ -> image.state().accounts().sharingHash(row.position()));
              if (within && Subjects.limitsOf(row, image.state()) != null) {
                forItsPresentLife(
                    accounts.get(row.rank()),
                    it ->
                        Optional.ofNullable(
                                it.subjects.add(row, accounts.size() > 1, image.state().timeMs()))
                            .ifPresent(unchanged::add));
              }
              return within;
            });
    return unchanged;
  }

  private List<RestoreItem> finishUpTo(Bounds used) {
    for (Set<String> names : named.subMap(used.first(), true, used.last(), true).values()) {
      names.forEach(name -> contain(name, () -> workspace(name)));
    }
    List<RestoreItem> items = new ArrayList<>();
    plans =
        plans == null ? new PlanHistory(new Plans(), 0, evidence.formats(), input, report) : plans;
    if (used.contains(PlanChange.POSITION)) {
      items.addAll(plans.items());
    }
    for (WorkspaceMerger workspace : List.copyOf(open.values())) {
      String name = workspace.name();
      Bounds bounds = Bounds.ofWorkspace(Position.home(name));
      if (bounds.last().compareTo(used.last()) <= 0) {
        open.remove(name);
        homeless.remove(name);
        begunAgain.remove(name);
        verdicts.remove(name);
        absorbed.remove(name);
        long unsureSinceMs =
            behind.stream()
                .filter(part -> part.misleadsAbout(bounds))
                .mapToLong(Behind::timeMs)
                .min()
                .orElse(Long.MAX_VALUE);
        var gaps = new KeyGaps(forgottenThroughMs, lostKeys, imageTimes, restoredAtMs);
        contain(
            name,
            () -> {
              items.addAll(workspace.finish(requireNonNull(plans), gaps, unsureSinceMs));
              limitsListener.accept(name, workspace.limits());
              if (unsureSinceMs == Long.MAX_VALUE && homeIsOlderThanAHolder(bounds)) {
                workspace.nameWindowsAsUnsure();
              }
            });
      }
    }
    return items;
  }

  private boolean homeIsOlderThanAHolder(Bounds workspace) {
    Map.Entry<Position, Long> home = imageTimes.floorEntry(workspace.first());
    return home != null
        && salvaged.contains(home.getKey())
        && imageTimes.subMap(workspace.first(), false, workspace.last(), true).values().stream()
            .anyMatch(timeMs -> timeMs > home.getValue());
  }

  private List<LoggedChange> changesOf(String workspace) {
    return changes.computeIfAbsent(workspace, _ -> new ArrayList<>());
  }

  /** Whatever one workspace's step throws, the others go on. */
  private void contain(String name, Runnable step) {
    Fallback fallback = fallbacks.get(name);
    if (fallback != null) {
      report.leaveOut(
          name, fallback.lacking().description, "restoring it failed with " + fallback.cause());
    }
    if (report.failures.containsKey(name)
        || (fallback != null && fallback.lacking() == Fallback.Lacking.EVERYTHING)) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      report.failures.put(name, fallback == null ? Fallback.after(e) : fallback.next());
    }
  }

  /** The first account of a workspace tells whether the images are of its present life. */
  private void open(Account account, long imageMs) {
    if (account.hasHadLimits()) {
      contain(
          account.name(),
          () ->
              open.computeIfAbsent(
                  account.name(), name -> begin(name, account.limitSet(), imageMs)));
    }
  }

  /** Passes over an account that is blank, or from before a purge. */
  private void forItsPresentLife(Account account, Consumer<WorkspaceMerger> step) {
    WorkspaceMerger workspace = open.get(account.name());
    if (workspace != null && account.hasHadLimits() && !begunAgain.contains(account.name())) {
      contain(account.name(), () -> step.accept(workspace));
    }
  }

  private WorkspaceMerger workspace(String name) {
    long imageMs = requireNonNull(imageTimes.floorEntry(Position.home(name))).getValue();
    return open.computeIfAbsent(name, _ -> begin(name, LimitSet.EMPTY, imageMs));
  }

  /** With the lines of its present life. */
  private WorkspaceMerger begin(String name, LimitSet imaged, long imageMs) {
    Fallback fallback = fallbacks.get(name);
    if (fallback != null) {
      var bare =
          new WorkspaceMerger(name, input.withoutLogs(), List.of(), report, evidence.formats());
      if (fallback.lacking() == Fallback.Lacking.CREDIT) {
        bare.leaveOutCredit();
      }
      return bare;
    }
    List<LoggedChange> log = changes.getOrDefault(name, List.of());
    long[] workMs =
        Stream.concat(input.work().billsOf(name).stream(), input.work().releasesOf(name).stream())
            .mapToLong(WorkLine::timeMs)
            .toArray();
    PurgedLife purged = PurgedLife.of(imaged, imageMs, log, workMs);
    if (purged.isInDoubt()) {
      report.nameWhole(
          name,
          imageMs,
          "the line of its purge, or a version that tells whether that had ended before it was put again");
    }
    if (purged.hasTheImage()) {
      begunAgain.add(name);
    }
    for (int left = input.work().forget(name, purged); left > 0; left--) {
      report.count(MergeReport.Fate.OLDER_THAN_KEYS);
    }
    List<LoggedChange> present = log.stream().filter(line -> !purged.has(line)).toList();
    input.work().forgetRecords(name, present, purged);
    return new WorkspaceMerger(name, input, present, report, evidence.formats());
  }
}
