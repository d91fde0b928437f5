package io.tallyhall.storage.records;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.Shortage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes all the chunks of one {@link RecordExport}, in order. After a failure, begin again.
 *
 * <p>Unless room is ample, a copy by files writes only the records that the store lacks. So it fits
 * whenever its result does, and nothing has to be deleted for it.
 */
public final class RecordImport {
  /** The records would make the store full. */
  public static final class NoRoomException extends Disk.FullException {
    private final Shortage.Resource resource;

    NoRoomException(Shortage.Resource resource) {
      super("no room for the records (" + resource.label() + ")");
      this.resource = resource;
    }

    public Shortage.Resource resource() {
      return resource;
    }
  }

  /** Bounds the message that names them. */
  private static final int MAX_HELD = 16_384;

  private interface Work {
    void run() throws IOException;
  }

  /** The last step of all hands over every file. */
  private record Step(Work work, boolean isLast, Runnable done, Consumer<IOException> failed) {}

  private final Workers workers;
  private final StoreRoom room;
  private final Catalog catalog;
  private final RecentRecords recent;
  private final RecordSpan span;
  private final boolean whole;
  private final long damageAtStart;
  private final ImportedFiles files;

  /** The files that the copy is compared with, which are kept readable. */
  private final List<RecordFile> compared = new ArrayList<>();

  /** Only for a copy that leaves out what the store has. */
  private @Nullable CopyBudget budget;

  private boolean awaitsOwnFiles;
  private List<Step> waiting = new ArrayList<>();
  private @Nullable RestoredRuns restored;
  private boolean working;
  private boolean planned;
  private boolean keepsEachFile;
  private boolean abandoned;
  private boolean installed;
  private long forgottenThroughMs;
  private long reservedBytes;
  private Runnable onInstall = () -> {};
  private Runnable onTooLarge = () -> {};

  RecordImport(
      Workers workers,
      Catalog catalog,
      StoreRoom room,
      RecentRecords recent,
      RecordSpan span,
      boolean whole,
      FileBatch batch) {
    this.room = room;
    this.whole = whole;
    this.workers = workers;
    this.catalog = catalog;
    this.recent = recent;
    this.span = span;
    files = new ImportedFiles(span, batch);
    damageAtStart = catalog.damageCount();
  }

  /** The action runs in the turn that adds the files, so one save of the catalog has both. */
  void onInstall(Runnable action) {
    onInstall = action;
  }

  /** The action runs if the copy can fit only without the records that the store has. */
  public void onTooLarge(Runnable action) {
    onTooLarge = action;
  }

  /** Its chunks are a restore's; see {@link RestoredRuns}. */
  void restore(long nowMs, RecordStore.Sieve sieve, long mostWeight) {
    restored = new RestoredRuns(span.bounds(), nowMs, sieve, mostWeight, files);
  }

  /** Each file stays once it has come, so that another import can go on from there. */
  public void keepEachFile() {
    keepsEachFile = true;
  }

  /** Names what the store has of the span already, for {@link RecordStore#exportFiles}. */
  public List<Long> held() {
    return ownFiles()
        .filter(catalog::isSound)
        .map(file -> file.summary.fingerprint(span))
        .limit(MAX_HELD)
        .toList();
  }

  /** Several chunks may be under way; {@code done} is for flow control. A bad chunk fails. */
  public void add(byte[] chunk, Runnable done, Consumer<IOException> failed) {
    if (!abandoned) {
      enqueue(new Step(workFor(chunk), false, done, failed));
    }
  }

  /** When {@code done} runs the records are synced and found. */
  public void finish(Runnable done, Consumer<IOException> failed) {
    if (!abandoned) {
      enqueue(
          new Step(
              files::finish, true, () -> catalog.whenSaved(() -> unlessAbandoned(done)), failed));
    }
  }

  /** Gives up; no callback runs after it. Records that were already added may stay. */
  public void abandon() {
    if (!abandoned && !installed && !working) {
      discard(ImportedFiles.Finished.NONE);
    }
    abandoned = true;
    release(reservedBytes);
  }

  private Stream<RecordFile> ownFiles() {
    return catalog
        .live()
        .overlapping(span.bounds())
        .filter(file -> file.summary.span().overlaps(span))
        .filter(file -> file.beingDropped.stream().noneMatch(span.bounds()::overlaps));
  }

  /** A chunk that is refused fails in its turn, after those before it. */
  private Work workFor(byte[] bytes) {
    try {
      if (planned) {
        room.reserve(0, 0);
        return () -> files.write(FileChunk.decode(bytes));
      } else if (FileChunk.isOne(bytes)) {
        return plan(FileChunk.decode(bytes));
      }
      ExportChunk chunk = ExportChunk.decode(bytes);
      RestoredRuns runs = restored;
      reservedBytes += room.reserveFor(chunk, runs != null);
      long id = catalog.reserveIds(1);
      if (runs != null) {
        return () -> runs.write(chunk, id);
      }
      forgottenThroughMs = chunk.forgottenThroughMs();
      return () -> files.write(chunk, id);
    } catch (MalformedException | NoRoomException e) {
      return () -> {
        throw e;
      };
    }
  }

  private Work plan(FileChunk first) throws NoRoomException {
    if (first.items().size() != 1 || !(first.items().getFirst() instanceof FileChunk.Plan plan)) {
      throw new MalformedException("it is out of order");
    }
    var offered = new Footprint(plan.diskBytes(), plan.memoryBytes());
    if (plan.files() == 0 || room.isAmpleFor(offered)) {
      reservedBytes += room.reserve(plan.diskBytes(), plan.memoryBytes());
    } else {
      budget = new CopyBudget(room, offered.beyond(ownFootprint()));
      if (!room.fits(offered)) {
        onTooLarge.run();
      }
      awaitsOwnFiles = true;
      recent.whenFiled(this::compareWithOwnFiles);
    }
    planned = true;
    forgottenThroughMs = plan.forgottenThroughMs();
    long firstId = catalog.reserveIds(plan.files());
    return () -> files.expect(plan, firstId);
  }

  private Footprint ownFootprint() {
    return ownFiles()
        .map(file -> Footprint.of(file.summary, 1 - file.shareOutside(List.of(span.bounds()))))
        .reduce(new Footprint(0, recent.indexBytes()), Footprint::plus);
  }

  /** No job has begun, so no worker uses {@link #files}. */
  private void compareWithOwnFiles() {
    awaitsOwnFiles = false;
    if (!abandoned) {
      keepReadable(ownFiles().toList());
      var known = new KnownRecords();
      compared.forEach(file -> known.add(file, catalog.unsoundBlocks(file)));
      files.leaveOut(known);
      work();
    }
  }

  private void keepReadable(List<RecordFile> more) {
    catalog.retain(more);
    compared.addAll(more);
  }

  private void endComparing() {
    catalog.release(compared);
    compared.clear();
  }

  private void enqueue(Step step) {
    waiting.add(step);
    work();
  }

  /** One job at a time takes all the steps that wait, so several imports write side by side. */
  private void work() {
    if (working || awaitsOwnFiles || abandoned || waiting.isEmpty()) {
      return;
    }
    working = true;
    List<Step> steps = waiting;
    waiting = new ArrayList<>();
    boolean takesFiles = steps.getLast().isLast() || (keepsEachFile && planned);
    workers.submit(
        Workers.Lane.EXPORT,
        () -> {
          run(steps);
          return takesFiles ? files.takeFinished() : ImportedFiles.Finished.NONE;
        },
        finished -> worked(steps, finished),
        cause -> failed(steps.getFirst(), cause));
  }

  private static void run(List<Step> steps) throws IOException {
    try {
      for (Step step : steps) {
        step.work().run();
      }
    } catch (MalformedException e) {
      throw new DamagedException("a chunk of records is not valid: " + e.getMessage());
    }
  }

  private void worked(List<Step> steps, ImportedFiles.Finished finished) {
    working = false;
    if (abandoned) {
      discard(finished);
      return;
    }
    try {
      reservedBytes += budget == null ? 0 : budget.count(files.written());
    } catch (NoRoomException refusal) {
      catalog.release(finished.files());
      failed(steps.getFirst(), refusal);
      return;
    }
    keepReadable(budget == null ? List.of() : finished.files());
    if (steps.getLast().isLast()) {
      complete();
    }
    if (installed || !finished.files().isEmpty()) {
      finished.files().forEach(file -> file.arriving = !installed);
      release(finished.files().stream().mapToLong(RecordFile::memoryBytes).sum());
      catalog.add(finished.files(), file -> requireNonNull(finished.agesMs().get(file.id())));
    }
    steps.forEach(step -> unlessAbandoned(step.done()));
    work();
  }

  private void complete() {
    installed = true;
    endComparing();
    release(reservedBytes);
    // What was lost meanwhile may be newer than the export.
    if (whole && catalog.damageCount() == damageAtStart) {
      catalog.forgetLosses(span);
    }
    if (whole && span.isOfAllTimes()) {
      catalog.reoccupy(span.bounds());
    }
    catalog.arrived(PositionSet.of(List.of(span.bounds())));
    onInstall.run();
    catalog.noteForgotten(forgottenThroughMs);
  }

  private void failed(Step step, IOException cause) {
    if (!(cause instanceof DamagedException)) {
      DiskFailures.stopUnlessFull(cause);
    }
    working = false;
    if (abandoned) {
      discard(ImportedFiles.Finished.NONE);
    } else {
      abandon();
      step.failed().accept(cause);
    }
  }

  private void discard(ImportedFiles.Finished unwanted) {
    endComparing();
    catalog.release(unwanted.files());
    workers.submit(
        Workers.Lane.EXPORT,
        () -> {
          files.abandon();
          return files;
        },
        _ -> {},
        DiskFailures::stopUnlessFull);
  }

  private void unlessAbandoned(Runnable action) {
    if (!abandoned) {
      action.run();
    }
  }

  private void release(long bytes) {
    long released = Math.min(bytes, reservedBytes);
    room.release(released);
    reservedBytes -= released;
  }
}
