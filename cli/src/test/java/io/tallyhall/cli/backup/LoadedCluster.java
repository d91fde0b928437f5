package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.BackupUnderLoadTest.SLOWLY;
import static io.tallyhall.cli.backup.CheckedLoad.HOT;

import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.storage.PieceFile;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** A split cluster that has decided some keys, and a folder for its backups. */
abstract class LoadedCluster {
  final MemoryAccess source = new MemoryAccess(3, 1, 0);
  final CheckedLoad load = new CheckedLoad(source, 5_000);
  final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));
  final List<String> said = new ArrayList<>();

  LoadedCluster() throws IOException {
    source.admin(new AdminRequest.Split(HOT, 3, null, 0));
    runLoad(1_000);
  }

  ClusterAccess altered(BiFunction<String, BackupReply, BackupReply> alter) {
    return new AlteredAccess(source, alter);
  }

  Stream<String> filesOf(String kind) {
    return folder.list().stream().filter(name -> name.endsWith(kind));
  }

  BackupManifest manifest() throws IOException {
    return new BackupFolder(folder).manifest().orElseThrow();
  }

  List<Position> keysInFolder() throws IOException {
    List<Position> keys = new ArrayList<>();
    for (RecordsFile file : manifest().records()) {
      for (byte[] chunk : PieceFile.readExisting(folder, file.file())) {
        ExportedRecords.forEach(
            chunk,
            (at, record) ->
                keys.addAll(file.holds(at, record.endedAtMs()) ? List.of(at) : List.of()));
      }
    }
    return keys.stream().sorted().toList();
  }

  void runLoad(long millis) {
    source.everyStep = load::step;
    source.pause(millis);
    source.everyStep = () -> {};
    source.pause(1_000);
  }

  Backup.Result backUp(ClusterAccess cluster) throws IOException {
    return Backup.take(cluster, folder, SLOWLY, source.random, said::add);
  }

  void assertRestores() throws IOException {
    MemoryAccess copy = new MemoryAccess(3, 2, source.millis());
    Restore.run(copy, folder, _ -> {});
    load.assertRestored(copy, Long.MAX_VALUE, 0);
  }
}
