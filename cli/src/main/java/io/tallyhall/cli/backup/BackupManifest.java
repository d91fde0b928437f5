package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.server.security.Webhook;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordStore;
import io.tallyhall.storage.records.RecordTally;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup is made of. A file that it does not name is no part of it.
 *
 * @param id random, and new with every backup into the folder
 * @param beganAtMs by the ranges' logs; all that was acknowledged before it is in the parts that
 *     are {@code WHOLE}
 * @param retentionMs how long the cluster kept keys; 0 if the backup is of format 1
 * @param forgottenThroughMs records that ended at or before this may have expired; 0 if none has
 * @param parts tile the keyspace or one {@link Share} of it, in order
 * @param tokens by name, as the cluster stores them
 * @param zoneRules the editions of the nodes' time zone tables; null before format 4
 * @param tokensAge null before format 4
 * @param provedAtMs null unless a quick round made it; then when the last proved backup was taken
 */
record BackupManifest(
    int format,
    long id,
    long cluster,
    long beganAtMs,
    long retentionMs,
    long forgottenThroughMs,
    List<Part> parts,
    List<RecordsFile> records,
    Map<String, String> tokens,
    @Nullable List<String> zoneRules,
    @Nullable TokensAge tokensAge,
    @Nullable Webhook webhook,
    @Nullable Long provedAtMs) {
  static final int FORMAT = 8;

  /**
   * @param settingsVersion of the shared settings that had the tokens
   * @param completeUntilMs they lack no earlier revocation; 0 if that is not known
   * @param readAtMs they have no later change; null before format 6
   */
  record TokensAge(long settingsVersion, long completeUntilMs, @Nullable Long readAtMs) {}

  /** Where a part came from. */
  enum Source {
    /** A range with a majority. */
    WHOLE,
    /** The best replica of a range without one. */
    SURVIVOR,
    /** A survivor whose disk has lost keys. Its usage counts them all the same. */
    DAMAGED_SURVIVOR,
    /** The backup that was in the folder, which is newer than any replica that answered. */
    EARLIER_BACKUP,
    /** Nowhere. */
    LOST
  }

  /**
   * The state of some positions.
   *
   * @param timeMs of the last entry that it has
   * @param nextSinceMs every record that it lacks ended at or after this
   * @param image null if it is lost
   * @param reached an entry of its range's log that it has; null unless it is {@code WHOLE}, and in
   *     format 1
   * @param cutLog its replica may have kept keys of entries that its log, and so its image, lost
   * @param later null unless a workspace begins in it and goes on beyond it, and before format 3
   * @param earlierHome for a slice that may be older than its home's part: home's image in the
   *     backup before, with verdicts that home has forgotten since. Otherwise null.
   * @param laterHolds for a slice with open holds: its ranges again, after its home's {@code later}
   *     image. Otherwise null, as before format 8.
   */
  record Part(
      Bounds bounds,
      Source source,
      long timeMs,
      long nextSinceMs,
      @Nullable Image image,
      @Nullable LogEntry reached,
      boolean cutLog,
      @Nullable LaterImage later,
      @Nullable Image earlierHome,
      @Nullable List<Image> laterHolds) {

    static Part lost(Bounds bounds) {
      return new Part(bounds, Source.LOST, 0, 0, null, null, false, null, null, null);
    }

    Part withLaterHolds(@Nullable List<Image> again) {
      return new Part(
          bounds, source, timeMs, nextSinceMs, image, reached, cutLog, later, earlierHome, again);
    }

    Part with(@Nullable LaterImage again) {
      return new Part(
          bounds,
          source,
          timeMs,
          nextSinceMs,
          image,
          reached,
          cutLog,
          again,
          earlierHome,
          laterHolds);
    }

    Part withEarlierHome(Image home) {
      return new Part(
          bounds, source, timeMs, nextSinceMs, image, reached, cutLog, later, home, laterHolds);
    }

    long newestMs() {
      return later == null ? timeMs : later.timeMs;
    }

    Stream<Image> images() {
      return Stream.concat(Stream.of(image, earlierHome).filter(Objects::nonNull), laterImages());
    }

    Stream<Image> laterImages() {
      return Stream.concat(
          Stream.ofNullable(later).map(LaterImage::image),
          Stream.ofNullable(laterHolds).flatMap(List::stream));
    }

    /** It must overlap those bounds. */
    Part within(Bounds share) {
      return new Part(
          bounds.intersect(share),
          source,
          timeMs,
          nextSinceMs,
          image,
          reached,
          cutLog,
          later,
          earlierHome,
          laterHolds);
    }

    /** The same state, for some of its positions in a salvage. */
    Part asEarlierBackupOf(Bounds some) {
      return new Part(
          some,
          Source.EARLIER_BACKUP,
          timeMs,
          nextSinceMs,
          image,
          null,
          false,
          later,
          earlierHome,
          laterHolds);
    }

    /** Times cannot tell, since a deposed leader goes on stamping entries that never commit. */
    boolean isAheadOf(BackupReply.ReplicaInfo replica) {
      if (image != null && image.mergedAt() != replica.mergedAt()) {
        return image.mergedAt() > replica.mergedAt();
      } else if (image == null || !image.bounds().equals(replica.bounds())) {
        // No merge lies between them, so the one with the wider bounds is the older.
        return image != null && replica.bounds().covers(image.bounds());
      }
      return reached != null
          && (replica.lastTerm() == reached.term()
              ? replica.lastIndex() < reached.index()
              : replica.lastTerm() < reached.term());
    }
  }

  /** Home again, after all its holders, so with every raise and grant that they have spent. */
  record LaterImage(Image image, long timeMs) {}

  record LogEntry(long term, long index) {}

  /**
   * @param bounds may be wider than those of the part that uses it
   * @param mergedAt as in {@link BackupReply.ReplicaInfo}
   */
  record Image(String file, Bounds bounds, long mergedAt) {}

  /**
   * Only the records in its spans are part of the backup.
   *
   * @param throughMs none of those ended after this
   */
  record RecordsFile(String file, long throughMs, long bytes, List<Span> spans) {
    boolean holds(Position position, long endedAtMs) {
      for (Span span : spans) {
        if (span.records().holds(position, endedAtMs)) {
          return true;
        }
      }
      return false;
    }

    boolean overlaps(Bounds bounds) {
      for (Span span : spans) {
        if (span.records().bounds().overlaps(bounds)) {
          return true;
        }
      }
      return false;
    }

    /** Without the spans that lie within one of those. */
    RecordsFile outside(List<Bounds> parts) {
      return new RecordsFile(
          file,
          throughMs,
          bytes,
          spans.stream()
              .filter(span -> parts.stream().noneMatch(it -> it.covers(span.records().bounds())))
              .toList());
    }

    /** All its spans lie within these. */
    Bounds bounds() {
      List<Bounds> all = spans.stream().map(span -> span.records().bounds()).toList();
      return new Bounds(
          Collections.min(all.stream().map(Bounds::first).toList()),
          Collections.max(all.stream().map(Bounds::last).toList()));
    }

    private RecordsFile fromFormat1() {
      var all = new RecordSpan(Bounds.ALL, 0, throughMs);
      return new RecordsFile(
          file, throughMs, bytes, List.of(new Span(all, new RecordTally(0, 0, 0), false, false)));
    }
  }

  /**
   * @param proven the tally is of exactly these records, and no other proven span has one of them.
   *     Otherwise they are restored all the same, but a later run does not rely on them.
   * @param quick a quick round copied them, and the next proof copies them into a larger file
   */
  record Span(RecordSpan records, RecordTally tally, boolean proven, boolean quick) {}

  /** One backup of the shares that several runs took, which need not be of one time. */
  static BackupManifest joined(List<BackupManifest> shares) throws IOException {
    BackupManifest joined = shares.getFirst();
    for (BackupManifest next : shares.subList(1, shares.size())) {
      if (next.cluster != joined.cluster
          || !joined.bounds().last().next().equals(next.bounds().first())) {
        throw new IOException("the folder's parts are not those of one cluster's backup");
      }
      joined = joined.followedBy(next);
    }
    if (!joined.bounds().equals(Bounds.ALL)) {
      throw new IOException(
          "the folder holds only a part of a backup; name the folder with all parts");
    }
    return joined;
  }

  private BackupManifest followedBy(BackupManifest next) {
    BackupManifest newer = next.tokensCompleteUntilMs() > tokensCompleteUntilMs() ? next : this;
    return new BackupManifest(
        format,
        Math.max(1, id ^ next.id),
        cluster,
        Math.min(beganAtMs, next.beganAtMs),
        Math.max(retentionMs, next.retentionMs),
        Math.max(forgottenThroughMs, next.forgottenThroughMs),
        Stream.concat(parts.stream(), next.parts.stream()).toList(),
        Stream.concat(records.stream(), next.records.stream()).toList(),
        newer.tokens,
        Stream.of(this, next)
            .flatMap(each -> Stream.ofNullable(each.zoneRules))
            .flatMap(List::stream)
            .distinct()
            .toList(),
        newer.tokensAge,
        newer.webhook,
        newer.provedAtMs);
  }

  /** With only the parts and files that those bounds need. */
  BackupManifest within(Bounds share) {
    return with(
        parts.stream()
            .filter(part -> part.bounds().overlaps(share))
            .map(part -> part.within(share))
            .toList(),
        records.stream().filter(file -> file.overlaps(share)).toList());
  }

  /**
   * A salvage keeps the keys of a damaged image. But their usage went with it, and so did the names
   * of the meters that their costs give by number.
   */
  BackupManifest withoutKeysOfLostParts() {
    List<Bounds> lost =
        parts.stream().filter(part -> part.source() == Source.LOST).map(Part::bounds).toList();
    return with(
        parts,
        records.stream()
            .map(file -> file.outside(lost))
            .filter(file -> !file.spans().isEmpty())
            .toList());
  }

  private BackupManifest with(List<Part> otherParts, List<RecordsFile> otherRecords) {
    return new BackupManifest(
        format,
        id,
        cluster,
        beganAtMs,
        retentionMs,
        forgottenThroughMs,
        otherParts,
        otherRecords,
        tokens,
        zoneRules,
        tokensAge,
        webhook,
        provedAtMs);
  }

  Bounds bounds() {
    return new Bounds(parts.getFirst().bounds().first(), parts.getLast().bounds().last());
  }

  /** Format 1 does not say what it dropped, but kept every record for the shortest retention. */
  BackupManifest fromFormat1() {
    long keptMs = NodeSettings.MIN_RETENTION_MS + RecordStore.MARGIN_MS;
    return new BackupManifest(
        format,
        id,
        cluster,
        beganAtMs,
        0,
        Math.max(0, beganAtMs - keptMs),
        parts,
        records.stream().map(RecordsFile::fromFormat1).toList(),
        tokens,
        zoneRules,
        tokensAge,
        webhook,
        provedAtMs);
  }

  /** A salvage of an earlier format took the tokens of any survivor. */
  long tokensCompleteUntilMs() {
    if (tokensAge != null) {
      return tokensAge.completeUntilMs;
    }
    return salvagedParts().isEmpty() ? beganAtMs : 0;
  }

  List<String> files() {
    Stream<String> images = parts.stream().flatMap(Part::images).map(Image::file);
    return Stream.concat(images.distinct(), records.stream().map(RecordsFile::file)).toList();
  }

  List<Slice> slices() {
    return records.stream().flatMap(file -> Slice.of(file).stream()).toList();
  }

  /** When its keys were last compared with the cluster's. */
  long lastProvedMs() {
    return provedAtMs == null ? newestMs() : provedAtMs;
  }

  List<Part> salvagedParts() {
    return parts.stream().filter(part -> part.source() != Source.WHOLE).toList();
  }

  long newestMs() {
    return parts.stream().mapToLong(Part::newestMs).max().orElseThrow();
  }

  /** It has nothing later. The tokens and the webhook are read after the last decision. */
  long endedAtMs() {
    Long readAtMs = tokensAge == null ? null : tokensAge.readAtMs();
    return readAtMs == null ? newestMs() : Math.max(newestMs(), readAtMs);
  }
}
