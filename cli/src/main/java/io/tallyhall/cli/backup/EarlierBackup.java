package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.cli.backup.BackupManifest.Image;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordSpan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the folder held when a run began, as far as its files bear the manifest out. */
final class EarlierBackup {
  private static final int FILES_AT_ONCE = 8;

  private final BackupFolder folder;
  private final boolean salvage;
  private final TreeMap<Position, Part> parts = new TreeMap<>();
  private final List<Slice> sound = new ArrayList<>();
  private final List<Slice> damaged = new ArrayList<>();
  private final Set<String> damagedImages = new HashSet<>();
  private long forgottenThroughMs;

  /** Empty until {@link #read}. In a salvage, its files may be the last copy of something. */
  EarlierBackup(BackupFolder folder, boolean salvage) {
    this.salvage = salvage;
    this.folder = folder;
  }

  /** In place of {@link #read}, for a quick round, which takes the manifest's word for the keys. */
  void noteParts(BackupManifest manifest) {
    sound.addAll(manifest.slices());
    manifest.parts().forEach(part -> parts.put(part.bounds().first(), part));
  }

  /**
   * Takes the manifest's word for files that are there and not {@code due}. Then any thread may
   * ask.
   */
  void read(
      ClusterAccess cluster,
      BackupManifest manifest,
      Predicate<String> due,
      ProgressLines progress,
      Consumer<String> out)
      throws IOException {
    forgottenThroughMs = manifest.forgottenThroughMs();
    List<String> problems = new ArrayList<>();
    for (Part part : manifest.parts()) {
      for (Image image : part.images().toList()) {
        try {
          folder.read(image.file());
        } catch (IOException e) {
          requireDispensable(e);
          damagedImages.add(image.file());
          problems.add(e.getMessage());
        }
      }
      // Otherwise a salvage would name that file, and could never be restored.
      boolean lacksLater =
          part.later() != null && damagedImages.contains(part.later().image().file());
      Part sound = lacksLater ? part.with(null) : part;
      boolean lacksHolds = sound.laterImages().map(Image::file).anyMatch(damagedImages::contains);
      parts.put(part.bounds().first(), lacksHolds ? sound.withLaterHolds(null) : sound);
    }
    List<RecordsFile> files = manifest.records();
    Map<String, List<Slice>> found = new ConcurrentHashMap<>();
    Map<String, String> unreadable = new ConcurrentHashMap<>();
    cluster.forEach(
        files,
        FILES_AT_ONCE,
        file -> {
          try {
            boolean trusted =
                !due.test(file.file())
                    && folder.has(file.file())
                    && file.spans().stream().allMatch(BackupManifest.Span::proven);
            found.put(file.file(), trusted ? Slice.of(file) : check(file));
          } catch (IOException | MalformedException e) {
            requireDispensable(e);
            unreadable.put(file.file(), String.valueOf(e.getMessage()));
          }
          progress.update(
              () ->
                  "checked "
                      + (found.size() + unreadable.size())
                      + " of "
                      + files.size()
                      + " files of keys");
        });
    for (RecordsFile file : files) {
      List<Slice> slices = found.get(file.file());
      if (slices == null) {
        damaged.addAll(Slice.of(file));
        problems.add(unreadable.get(file.file()));
      } else {
        sound.addAll(slices);
      }
    }
    if (!problems.isEmpty()) {
      out.accept(
          "%d of the folder's files are damaged (%s); what the cluster has of them is copied again"
              .formatted(problems.size(), problems.getFirst()));
    }
  }

  long forgottenThroughMs() {
    return forgottenThroughMs;
  }

  boolean isSound() {
    return damaged.isEmpty() && damagedImages.isEmpty();
  }

  /**
   * A sound cluster has everything again, but a salvage cannot give up a file that may be sound.
   */
  private void requireDispensable(Exception failure) throws IOException {
    if (salvage
        && !(failure instanceof DamagedException || failure instanceof MalformedException)) {
      throw new IOException(
          failure.getMessage() + "; run it again, or delete that file if it stays unreadable",
          failure);
    }
  }

  /** The part with that position, unless its image is damaged. */
  @Nullable Part partAt(Position position) {
    Map.Entry<Position, Part> entry = parts.floorEntry(position);
    Image image = entry == null ? null : entry.getValue().image();
    return entry == null || image == null || damagedImages.contains(image.file())
        ? null
        : entry.getValue();
  }

  /**
   * For a part that is not current. If it is a slice, it may have answered calls from verdicts that
   * only this backup's image of its home still has.
   */
  Part withItsHome(Part slice) {
    Position first = slice.bounds().first();
    Part home = first.equals(first.firstOfWorkspace()) ? null : partAt(first.firstOfWorkspace());
    Image image = home == null ? null : home.image();
    return image == null || slice.image() == null || slice.earlierHome() != null
        ? slice
        : slice.withEarlierHome(image);
  }

  /** The beginning of those bounds, as far as one part reaches, or the range that has merged it. */
  Bounds withinOnePart(Bounds bounds, BackupReply.@Nullable ReplicaInfo survivor) {
    Map.Entry<Position, Part> entry = parts.floorEntry(bounds.first());
    Image image = entry == null ? null : entry.getValue().image();
    if (image != null && survivor != null && survivor.mergedAt() > image.mergedAt()) {
      return ReplicaCopier.upTo(bounds, survivor.bounds());
    }
    return entry == null ? bounds : ReplicaCopier.upTo(bounds, entry.getValue().bounds());
  }

  /** The folder should have all records there that ended before this. A proof checks that. */
  long nextSinceMs(Bounds bounds) {
    Position first = parts.floorKey(bounds.first());
    return first == null
        ? 0
        : parts.subMap(first, true, bounds.last(), true).values().stream()
            .mapToLong(Part::nextSinceMs)
            .min()
            .orElseThrow();
  }

  /** For each part there that has keys, when the last of them ended. */
  Set<Long> timesOfNewestKeys(Bounds bounds) {
    Position first = parts.floorKey(bounds.first());
    Set<Long> times = new TreeSet<>();
    for (Part part :
        parts.subMap(first == null ? bounds.first() : first, true, bounds.last(), true).values()) {
      sound.stream()
          .filter(
              slice -> slice.span().proven() && slice.records().bounds().overlaps(part.bounds()))
          .map(slice -> slice.records().throughMs())
          .max(Long::compare)
          .ifPresent(times::add);
    }
    return times;
  }

  /** From when on a proof copies the records there: those of quick rounds, and the new ones. */
  long unprovedSinceMs(Bounds bounds) {
    return sound.stream()
        .filter(slice -> slice.span().quick() && slice.records().bounds().overlaps(bounds))
        .mapToLong(slice -> slice.records().fromMs())
        .reduce(nextSinceMs(bounds), Math::min);
  }

  /** Whether neither expiry nor damage can explain a record that {@link #proven} lacks there. */
  boolean answersFor(RecordSpan span) {
    return span.fromMs() > forgottenThroughMs
        && Stream.concat(damaged.stream(), sound.stream().filter(slice -> !slice.span().proven()))
            .noneMatch(slice -> slice.records().overlaps(span));
  }

  /** The records that stay when a quick round makes that part. It has copied the others again. */
  RecordSpan keptBeside(Part part) {
    Part old = partAt(part.bounds().first());
    boolean isTheOldPart = old != null && Objects.equals(old.image(), part.image());
    // An image that has gone back in time must not get keys whose usage it lacks.
    return new RecordSpan(
        part.bounds(),
        0,
        isTheOldPart ? Long.MAX_VALUE : Math.min(nextSinceMs(part.bounds()) - 1, part.timeMs()));
  }

  /** The records that a proof may count: no two of these slices share one. */
  List<Slice> proven(RecordSpan wanted) throws IOException {
    return Slice.cut(
        sound.stream().filter(slice -> slice.span().proven()).toList(), List.of(wanted), folder);
  }

  /** All that the sound files have of that span, to keep where the cluster no longer has it. */
  List<Slice> spare(RecordSpan wanted) throws IOException {
    return Slice.cut(sound, List.of(wanted), folder).stream()
        .map(slice -> slice.unproven(slice.records()))
        .toList();
  }

  /** What damaged files had of that span, so that a restore learns what it lacks. */
  List<Slice> damaged(RecordSpan wanted) {
    return damaged.stream()
        .filter(slice -> slice.records().overlaps(wanted))
        .map(slice -> slice.unproven(slice.records().intersect(wanted)))
        .toList();
  }

  private List<Slice> check(RecordsFile file) throws IOException {
    List<byte[]> chunks = folder.read(file.file());
    List<Slice> slices = new ArrayList<>();
    for (Slice listed : Slice.of(file)) {
      List<Slice> found = listed.within(listed.records(), chunks);
      if (listed.span().proven() && !found.equals(List.of(listed))) {
        throw new DamagedException(file.file() + " has other records than the manifest says");
      }
      slices.addAll(found);
    }
    return slices;
  }
}
