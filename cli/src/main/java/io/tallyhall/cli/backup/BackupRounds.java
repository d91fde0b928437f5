package io.tallyhall.cli.backup;

import io.tallyhall.cli.backup.Backup.ProvedKeys;
import io.tallyhall.cli.backup.Generations.Generation;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Backs a cluster up into one folder again and again. Each round leaves an ordinary backup, and is
 * quick if the folder has a sound one to add to. A {@link Proof} runs beside the rounds, so that it
 * delays none. One thread takes the rounds.
 */
public final class BackupRounds {
  /**
   * The folder's backup, by the cluster's clock.
   *
   * @param provedAtMs when its keys were last compared with the cluster's
   */
  public record Standing(long completeUntilMs, long provedAtMs) {}

  /** Compares one round's keys with the cluster's. A later round takes up what it has found. */
  public final class Proof {
    private final BackupManifest backup;
    private final Set<String> files;
    private final BackupFolder folder = new BackupFolder(disk);
    private final RandomGenerator ownRandom = new SplittableRandom(random.nextLong());
    private volatile @Nullable ProvedKeys found;
    private volatile boolean ended;

    /** A proved run has replaced files that it may take for sound. */
    private boolean overtaken;

    private Proof(BackupManifest backup) throws IOException {
      this.backup = backup;
      files = Set.copyOf(backup.files());
      folder.beginBesideRuns(random.nextLong(1, Long.MAX_VALUE));
    }

    /** Any thread may run it, once. Returns how many keys the rounds had missed. */
    public long run(ClusterAccess cluster) throws IOException {
      try {
        ProvedKeys keys;
        try {
          keys = newRun(cluster).prove(backup, false);
        } catch (DamagedException _) {
          // It needed a file whose turn had not come.
          keys = newRun(cluster).prove(backup, true);
        }
        found = keys;
        return keys.missedKeys();
      } finally {
        ended = true;
      }
    }

    private Backup newRun(ClusterAccess cluster) throws IOException {
      return new Backup(cluster, folder, options, RunKind.PROOF, ownRandom, out);
    }

    private boolean needs(String file) {
      return files.contains(file) || folder.isOfThisRun(file);
    }
  }

  /** A proof that has failed is tried again after this share of the time between proofs. */
  private static final int TRIES_PER_PROOF = 10;

  private final Disk disk;
  private final Backup.Options options;
  private final long proveEveryMs;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final Map<String, Generation> generations = new HashMap<>();
  private volatile @Nullable BackupManifest newest;
  private @Nullable Proof proof;
  private long triedProofAtMs;

  /** Throws if the folder has another use. {@code out} must be thread-safe. */
  public BackupRounds(
      Disk disk,
      Backup.Options options,
      long proveEveryMs,
      RandomGenerator random,
      Consumer<String> out)
      throws IOException {
    this.disk = disk;
    this.options = options;
    this.proveEveryMs = proveEveryMs;
    this.random = random;
    this.out = out;
    BackupFolder folder = openFolder();
    folder.requireNoOtherFiles();
    newest = soundManifest(folder).orElse(null);
  }

  /** Empty while the folder holds no backup. Any thread may ask. */
  public Optional<Standing> standing() {
    return Optional.ofNullable(newest)
        .map(backup -> new Standing(backup.beganAtMs(), backup.lastProvedMs()));
  }

  /** Until it returns, the folder holds the backup that it held before. */
  public Backup.Result take(ClusterAccess cluster) throws IOException {
    if (proof != null && proof.ended && (proof.found == null || proof.overtaken)) {
      proof = null;
    }
    // Before the folder is listed, so that the list has the proof's files.
    ProvedKeys proved = proof == null || proof.overtaken ? null : proof.found;
    BackupFolder folder = openFolder();
    // Format 1 has no tallies.
    Optional<BackupManifest> before = soundManifest(folder).filter(each -> each.format() > 1);
    if (before.isEmpty()) {
      return takeProved(cluster, false);
    }
    try {
      Backup.Result result =
          new Backup(cluster, folder, options, RunKind.QUICK, random, out).takeQuick(proved);
      newest = folder.manifest().orElseThrow();
      proof = proved == null ? proof : null;
      return result;
    } catch (DamagedException | ReplicaCopier.OtherHistory _) {
      return takeProved(cluster, true);
    } catch (Disk.FullException e) {
      // The next round deletes a finished proof's files, which may be what has filled the disk.
      proof = proved == null ? proof : null;
      if (!folder.keepsTooMany(before.get(), options.keepMs())) {
        throw e;
      }
      return takeProved(cluster, true);
    }
  }

  /** Ask after a round that has finished. No other is due until this one has been run. */
  public Optional<Proof> dueProof() throws IOException {
    BackupManifest backup = newest;
    if (backup == null
        || proof != null
        || backup.newestMs() - backup.lastProvedMs() < proveEveryMs
        || backup.newestMs() - triedProofAtMs < proveEveryMs / TRIES_PER_PROOF) {
      return Optional.empty();
    }
    triedProofAtMs = backup.newestMs();
    proof = new Proof(backup);
    return Optional.of(proof);
  }

  private Backup.Result takeProved(ClusterAccess cluster, boolean checksAll) throws IOException {
    if (proof != null) {
      proof.overtaken = true;
    }
    BackupFolder folder = openFolder();
    Backup.Result result =
        new Backup(cluster, folder, options, RunKind.PROVED, random, out).takeProved(checksAll);
    newest = folder.manifest().orElseThrow();
    return result;
  }

  private BackupFolder openFolder() throws IOException {
    return new BackupFolder(disk, generations, proof == null ? _ -> false : proof::needs);
  }

  private static Optional<BackupManifest> soundManifest(BackupFolder folder) throws IOException {
    try {
      return folder.manifest();
    } catch (DamagedException _) {
      return Optional.empty();
    }
  }
}
