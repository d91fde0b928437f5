package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.log.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live record files and the known losses. A change is seen at once and saved in the background;
 * a file is deleted only when no saved manifest names it and nobody reads it.
 */
final class Catalog implements StoreCheck {
  private static final Logger LOG = LoggerFactory.getLogger(Catalog.class);

  private final Environment environment;
  private final Deletions deletions;
  private final UnreadableBlocks unreadable = new UnreadableBlocks();
  private final List<Runnable> damageListeners = new ArrayList<>();
  private final List<String> unusableFiles = new ArrayList<>();
  private final List<String> rubbish = new ArrayList<>();
  private final List<String> tombstones = new ArrayList<>();

  /** No longer live, but the saved manifest may name them. */
  private final List<RecordFile> retired = new ArrayList<>();

  private final long run;
  private final long nodesMemoryBytes;
  private long otherLanesBytes;
  private Lineage lineage;
  private Supplier<LogPosition> logSynced = () -> LogPosition.UNKNOWN;
  private volatile LiveFiles live = LiveFiles.NONE;
  private List<LostRecords> losses;
  private PositionSet restored;
  private PositionSet vacated;
  private List<Runnable> awaitingSave = new ArrayList<>();
  private Runnable changeListener = () -> {};
  private boolean saving;
  private boolean tooFullToSave;
  private long nextId;
  private long mark;

  private long damageCount;
  private long forgottenThroughMs;

  /** Blocks while it loads the filters. */
  Catalog(Environment environment, long nodesMemoryBytes, long otherLanesBytes) throws IOException {
    this.nodesMemoryBytes = nodesMemoryBytes;
    this.otherLanesBytes = otherLanesBytes;
    this.environment = environment;
    Disk disk = environment.disk();
    Manifest manifest = Manifest.load(disk);
    run = environment.random().nextLong(1, Long.MAX_VALUE);
    lineage = manifest.lineage();
    restored = manifest.restored();
    vacated = manifest.vacated();
    deletions = new Deletions(environment);
    List<RecordFile> files = new ArrayList<>();
    losses = new ArrayList<>(manifest.losses());
    forgottenThroughMs = manifest.forgottenThroughMs();
    TreeSet<Long> unnamed = new TreeSet<>(RecordFile.NAMES.list(disk));
    nextId = unnamed.isEmpty() ? 1 : unnamed.last() + 1;
    TreeSet<Long> buried = new TreeSet<>(Tombstones.NAMES.list(disk));
    Map<Long, Integer> folds =
        FilterFolds.toFit(
            manifest.files().stream().map(Manifest.Entry::summary).toList(),
            shareFor(manifest.wantedMemoryBytes()));
    for (Manifest.Entry entry : manifest.files()) {
      FileSummary summary = entry.summary();
      nextId = Math.max(nextId, summary.id() + 1);
      if (buried.remove(Tombstones.numberOf(summary))) {
        tombstones.add(Tombstones.nameOf(summary));
        noteForgotten(summary.newestMs());
        continue;
      }
      Optional<RecordFile> file =
          unnamed.contains(summary.id())
              ? RecordFile.load(environment, summary, folds.getOrDefault(summary.id(), 0))
              : Optional.empty();
      if (file.isPresent()) {
        entry.badBlocks().forEach(block -> recall(new BadBlock(file.get(), block, false)));
        file.get().bornMs = environment.clock().monotonicMillis() - entry.ageMs();
        files.add(file.get());
        unnamed.remove(summary.id());
      } else {
        LOG.error("{} is damaged or missing", RecordFile.NAMES.of(summary.id()));
        unusableFiles.add(RecordFile.NAMES.of(summary.id()));
        losses.add(new LostRecords(summary.bounds(), summary));
      }
    }
    // Not yet: the manifest may be the wrong one, and the node may refuse to start.
    unnamed.forEach(id -> rubbish.add(RecordFile.NAMES.of(id)));
    buried.forEach(number -> rubbish.add(Tombstones.NAMES.of(number)));
    live = live.replacing(Set.of(), files, mark + 1);
  }

  /** An operator may have put the right file back since the block was found to be bad. */
  private void recall(BadBlock bad) {
    if (losses.contains(bad.loss()) && bad.readAgain().isEmpty()) {
      LOG.info("Block {} of {} is sound again", bad.block(), bad.file().name());
      losses.remove(bad.loss());
    } else {
      bad.file().badBlocks.add(bad.block());
    }
  }

  /** The index memory that the node's other lanes want. */
  void noteOtherLanes(long bytes) {
    otherLanesBytes = bytes;
  }

  /** What is left of this lane's share, for the filters of further files. */
  long memoryLeft() {
    return shareFor(live.wantedMemoryBytes) - memoryBytes();
  }

  /** If the lanes want more than the node has, each gets the same fraction of what it wants. */
  private long shareFor(long wantedBytes) {
    double fraction = (double) wantedBytes / Math.max(1, wantedBytes + otherLanesBytes);
    return Math.max(nodesMemoryBytes - otherLanesBytes, (long) (fraction * nodesMemoryBytes));
  }

  @Override
  public boolean descendsFrom(StoreVersion version) {
    return lineage.includes(version);
  }

  @Override
  public LogPosition logSynced() {
    return lineage.logSynced();
  }

  @Override
  public List<String> unusableFiles() {
    return unusableFiles;
  }

  @Override
  public void keep(StoreVersion needed, Supplier<LogPosition> logSynced) throws IOException {
    this.logSynced = logSynced;
    lineage = lineage.trimmedFor(needed);
    if (lineage.saves().isEmpty()) {
      saveNow();
    }
    deleteRubbish();
    for (String name : tombstones) {
      Tombstones.empty(environment.disk(), name);
      whenSaved(() -> deletions.addSmall(disk -> disk.delete(name)));
    }
  }

  @Override
  public void discard(boolean lost, Supplier<LogPosition> logSynced) throws IOException {
    this.logSynced = logSynced;
    boolean isNew = !lost && losses.isEmpty() && lineage.saves().isEmpty();
    rubbish.addAll(tombstones);
    deleteRubbish();
    for (RecordFile file : files()) {
      file.delete(environment.disk());
    }
    live = live.replacing(Set.copyOf(files()), List.of(), mark + 1);
    losses =
        new ArrayList<>(
            lost ? List.of(new LostRecords(Bounds.ALL, LostRecords.UNDATED)) : List.of());
    forgottenThroughMs = 0;
    restored = PositionSet.NONE;
    vacated = PositionSet.NONE;
    lineage = Lineage.NONE;
    try {
      saveNow();
    } catch (Disk.FullException e) {
      if (isNew) {
        throw e;
      }
      // A start that misses this save finds a manifest that does not fit, and discards it again.
      lineage = nextManifest().lineage();
      whenSaved(() -> {});
    }
  }

  /** Random, and different for each start. */
  long run() {
    return run;
  }

  /** The last save that is durable. */
  StoreVersion version() {
    return lineage.saves().getLast();
  }

  List<String> fileNames() {
    return Stream.concat(Stream.of(Manifest.NAME), files().stream().map(RecordFile::name)).toList();
  }

  List<RecordFile> files() {
    return live.all;
  }

  /** The only method for other threads. */
  LiveFiles live() {
    return live;
  }

  long newestFileMark() {
    return live.newestMark;
  }

  long memoryBytes() {
    return live.memoryBytes;
  }

  /** The first of {@code count} unused file ids. */
  long reserveIds(long count) {
    nextId += count;
    return nextId - count;
  }

  void onChange(Runnable listener) {
    changeListener = listener;
  }

  void onDamage(Runnable listener) {
    damageListeners.add(listener);
  }

  /** Files that are added from now on have at least this mark. */
  long mark() {
    return ++mark;
  }

  void add(List<RecordFile> added, ToLongFunction<FileSummary> ageMs) {
    // A new mark, so that no earlier probe is taken to cover these files.
    long arrival = mark();
    for (RecordFile file : added) {
      file.mark = arrival;
      file.bornMs = environment.clock().monotonicMillis() - ageMs.applyAsLong(file.summary);
    }
    replace(List.of(), added);
  }

  void merged(List<RecordFile> inputs, List<RecordFile> output) {
    long newest = inputs.stream().mapToLong(file -> file.mark).max().orElseThrow();
    long bornMs = inputs.stream().mapToLong(file -> file.bornMs).max().orElseThrow();
    for (RecordFile file : output) {
      file.mark = newest;
      file.bornMs = bornMs;
    }
    replace(inputs, output);
  }

  /** For how long running nodes have kept the file's newest record. No time of day affects it. */
  long ageMs(RecordFile file) {
    return environment.clock().monotonicMillis() - file.bornMs;
  }

  /** A store that takes no records saves nothing else, and each restart would lose all it aged. */
  void saveAges() {
    if (!files().isEmpty() && !saving) {
      whenSaved(() -> {});
    }
  }

  void remove(List<RecordFile> unwanted) {
    replace(unwanted, List.of());
  }

  private void replace(List<RecordFile> removed, List<RecordFile> added) {
    List<RecordFile> gone = files().stream().filter(Set.copyOf(removed)::contains).toList();
    live = live.replacing(Set.copyOf(gone), added, mark + 1);
    unreadable.removeFiles(gone);
    retired.addAll(gone);
    whenSaved(
        () -> {
          retired.removeAll(gone);
          release(gone);
        });
    changeListener.run();
  }

  /** For when files that have every record of the span are about to be added. */
  void forgetLosses(RecordSpan span) {
    if (isLost(span.bounds())) {
      forgetRestored(span.bounds());
    }
    losses = new ArrayList<>(losses.stream().flatMap(loss -> loss.without(span).stream()).toList());
    unreadable.replaced(span);
  }

  /** For records that are about to be freed. It is saved with the change of the files. */
  void vacate(List<Bounds> stretches) {
    vacated = vacated.with(stretches);
    stretches.forEach(this::forgetRestored);
  }

  /** For when every record of the bounds has been copied here again. */
  void reoccupy(Bounds bounds) {
    vacated = vacated.without(bounds);
  }

  /** No copy is unfinished there. */
  void arrived(PositionSet positions) {
    live.open.forEach(file -> file.arriving &= positions.within(file.bounds()).isEmpty());
  }

  /** What was freed there is lost, as when a damaged log brings back a replica that had left. */
  void require(PositionSet needed) {
    List<Bounds> freed =
        needed.stretches().stream().flatMap(each -> vacated.within(each).stream()).toList();
    if (!freed.isEmpty()) {
      LOG.warn(
          "This node needs some keys again that it has freed, and fetches them from its peers");
      freed.forEach(this::reoccupy);
      lose(freed);
    }
  }

  PositionSet restored() {
    return restored;
  }

  /** For when files that have all of a restore's records there are about to be added. */
  void noteRestored(Bounds bounds) {
    restored = restored.with(List.of(bounds));
  }

  /**
   * For records that are dropped, or replaced from a peer that the restore may not have reached.
   */
  void forgetRestored(Bounds bounds) {
    restored = restored.without(bounds);
  }

  /** Takes whatever the restore has not brought within the bounds for lost. */
  void requireRestored(Bounds bounds) {
    List<Bounds> gaps = restored.gapsIn(bounds);
    if (!gaps.isEmpty()) {
      LOG.warn("This node missed some keys of the restore, and fetches them from its peers");
      lose(gaps);
    }
  }

  void lose(List<Bounds> stretches) {
    stretches.forEach(each -> losses.add(new LostRecords(each, LostRecords.UNDATED)));
    damageCount++;
    whenSaved(() -> {});
    damageListeners.forEach(Runnable::run);
  }

  /** Gives a time to what was lost or forgotten at an unknown one. */
  void date(long nowMs) {
    losses.replaceAll(loss -> loss.dated(nowMs));
    if (forgottenThroughMs == Manifest.FORGOTTEN_UNRECORDED) {
      forgottenThroughMs = forgottenThroughMs(nowMs);
      whenSaved(() -> {});
    }
  }

  /** Forgets the losses and files whose stamps are all before that, and files only at that age. */
  void expire(long oldestKeptMs, long leastAgeMs) {
    Predicate<RecordFile> isDue =
        file -> file.summary.newestMs() < oldestKeptMs && ageMs(file) >= leastAgeMs;
    List<RecordFile> expired = files().stream().filter(isDue).toList();
    // A merge's inputs take room until a save, which a full disk may prevent.
    Stream.concat(files().stream(), retired.stream())
        .filter(isDue)
        .forEach(file -> file.expired = true);
    List<LostRecords> lapsed =
        losses.stream().filter(loss -> loss.newestMs() < oldestKeptMs).toList();
    expired.forEach(file -> noteForgotten(file.summary.newestMs()));
    lapsed.forEach(loss -> noteForgotten(loss.newestMs()));
    if (losses.removeAll(lapsed) || !expired.isEmpty()) {
      replace(expired, List.of());
    }
  }

  /** The time of the newest record that may have been forgotten, as the manifest has it. */
  long forgottenThroughMs() {
    return forgottenThroughMs;
  }

  long forgottenThroughMs(long nowMs) {
    return forgottenThroughMs == Manifest.FORGOTTEN_UNRECORDED
        ? nowMs - Manifest.VERSION_1_KEPT_MS
        : forgottenThroughMs;
  }

  /** It is saved with the next change of the files. */
  void noteForgotten(long throughMs) {
    forgottenThroughMs = Math.max(forgottenThroughMs, throughMs);
  }

  boolean hasLosses() {
    return !losses.isEmpty() || !unreadable.isEmpty();
  }

  boolean isLost(Bounds bounds) {
    return lostSpans().anyMatch(lost -> lost.bounds().overlaps(bounds));
  }

  Stream<RecordSpan> lostSpans() {
    return Stream.concat(losses.stream(), unreadable.losses()).map(LostRecords::span);
  }

  /** Whether a record of the span may have been lost or freed. */
  boolean mayLack(RecordSpan span) {
    return lostSpans().anyMatch(span::overlaps) || !vacated.within(span.bounds()).isEmpty();
  }

  boolean isSound(RecordFile file) {
    return file.badBlocks.isEmpty() && !unreadable.areIn(file);
  }

  Set<Integer> unsoundBlocks(RecordFile file) {
    return Set.copyOf(Stream.concat(file.badBlocks.stream(), unreadable.blocksOf(file)).toList());
  }

  /** Whether a merge of it would lose for good what a mended disk could still give back. */
  boolean awaitsMending(RecordFile file) {
    return unreadable.areIn(file)
        || file.badBlocks.stream()
            .anyMatch(block -> losses.contains(new BadBlock(file, block, false).loss()));
  }

  UnreadableBlocks unreadable() {
    return unreadable;
  }

  void readAgain(List<BadBlock> passed) {
    if (!passed.isEmpty()) {
      LOG.info("{} can be read again", passed.getFirst().file().name());
      passed.forEach(unreadable::remove);
      changeListener.run();
    }
  }

  /** Rises with each loss. A reader that met a bad block may pass it only if this has not risen. */
  long damageCount() {
    return damageCount;
  }

  /** The listeners hear at once, so that nothing that began before a loss can end it. */
  void report(List<BadBlock> badBlocks) {
    long before = damageCount;
    boolean mustSave = false;
    for (BadBlock bad : badBlocks) {
      if (!bad.isAccountedFor() && note(bad)) {
        mustSave |= !bad.readFailed();
        if (damageCount++ == before) {
          String state = bad.readFailed() ? "cannot be read" : "is damaged";
          LOG.error("Block {} of {} {}", bad.block(), bad.file().name(), state);
        }
      }
    }
    if (mustSave) {
      whenSaved(() -> {});
    }
    if (damageCount != before) {
      damageListeners.forEach(Runnable::run);
    }
  }

  /** False if it is no news. */
  private boolean note(BadBlock bad) {
    if (bad.readFailed()) {
      // If the file has been merged meanwhile, only its reader lacks the records.
      return !files().contains(bad.file()) || unreadable.add(bad);
    }
    bad.file().badBlocks.add(bad.block());
    return losses.add(bad.loss());
  }

  /** Keeps the files readable until {@link #release}. */
  void retain(List<RecordFile> used) {
    used.forEach(file -> file.users++);
  }

  void release(List<RecordFile> used) {
    for (RecordFile file : used) {
      if (--file.users == 0) {
        deletions.add(file);
      }
    }
    if (tooFullToSave) {
      buryExpired();
    }
  }

  /** Runs {@code done}, never inside this call, once the catalog as it is now is durable. */
  void whenSaved(Runnable done) {
    awaitingSave.add(done);
    if (!saving) {
      save();
    }
  }

  void close() throws IOException {
    for (RecordFile file : files()) {
      file.close();
    }
  }

  private void save() {
    saving = true;
    List<Runnable> served = awaitingSave;
    awaitingSave = new ArrayList<>();
    Manifest manifest = nextManifest();
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> manifest.save(environment.disk()),
            _ -> {
              tooFullToSave = false;
              lineage = manifest.lineage();
              served.forEach(Runnable::run);
              saving = false;
              if (!awaitingSave.isEmpty()) {
                save();
              }
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              awaitingSave.addAll(0, served);
              tooFullToSave = true;
              buryExpired();
              environment.timers().after(DiskFailures.RETRY_MS, this::save);
            });
  }

  private void buryExpired() {
    for (RecordFile file : retired) {
      if (!file.buried && file.users == 1 && file.expired) {
        file.buried = true;
        environment
            .workers()
            .submit(
                Workers.Lane.MERGE,
                () -> Tombstones.bury(environment.disk(), file),
                _ -> {},
                failure -> {
                  DiskFailures.stopUnlessFull(failure);
                  file.buried = false;
                });
      }
    }
  }

  private void saveNow() throws IOException {
    lineage = nextManifest().save(environment.disk()).lineage();
  }

  private Manifest nextManifest() {
    return new Manifest(
        files().stream()
            .map(file -> new Manifest.Entry(file.summary, List.copyOf(file.badBlocks), ageMs(file)))
            .toList(),
        List.copyOf(losses),
        forgottenThroughMs,
        lineage.savedAgain(run, logSynced.get()),
        restored,
        vacated);
  }

  private void deleteRubbish() throws IOException {
    while (!rubbish.isEmpty()) {
      environment.disk().delete(rubbish.removeLast());
    }
  }
}
