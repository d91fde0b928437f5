package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A cluster in memory, its backup, and new clusters to restore that into. */
final class RestoreRig {
  final MemoryAccess source;
  final MemoryDisk folder = new MemoryDisk(new SplittableRandom(1));

  RestoreRig(int nodes) throws IOException {
    this(nodes, Zones.UTC_ONLY);
  }

  RestoreRig(int nodes, Zones zones) throws IOException {
    this(new MemoryAccess(nodes, 1, 0, zones));
  }

  private RestoreRig(MemoryAccess source) {
    this.source = source;
  }

  static WorkLine line(String workspace, String key, long amount, long timeMs) {
    return new WorkLine("the line of " + key, workspace, key, tokens(amount), timeMs, Op.RECORD);
  }

  static Restore.Options billing(List<WorkLine> work) {
    return new Restore.Options(work, List.of(), false, Zones.UTC_ONLY);
  }

  /** The used, held and overage of the workspace's one limit. */
  static List<Long> figures(MemoryAccess cluster, String workspace, long atMs) {
    var answer = (Answer.Usage) cluster.ask(new Request.ReadUsage(workspace, atMs));
    LimitUsage usage = answer.limits().getFirst();
    return List.of(usage.used(), usage.held(), usage.overage());
  }

  /** A key of the workspace that lies in that range. */
  static String keyIn(AdminReply.RangeInfo range, String workspace, String prefix) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> prefix + i)
        .filter(
            key -> {
              String position = Position.of(workspace, key).toString();
              return range.first().compareTo(position) <= 0
                  && position.compareTo(range.last()) <= 0;
            })
        .findFirst()
        .orElseThrow();
  }

  /** As an export would give them. */
  static List<LimitRow> limitRows(MemoryAccess cluster, String workspace) {
    return cluster.ask(new Request.ListLimits(workspace)) instanceof Answer.Limits all
        ? all.limits().stream()
            .map(it -> new LimitRow("a row", workspace, it.name(), it.size(), it.spec(), false))
            .toList()
        : List.of();
  }

  long nowMs() {
    return source.cluster.clock().wallMillis();
  }

  void splitOnto(String workspace, List<String> lower, List<String> upper) {
    source.admin(new AdminRequest.Split(workspace, 2, true, 0));
    source.await(
        "the placement",
        () -> source.stepTowards(workspace, 0, lower) && source.stepTowards(workspace, 1, upper));
  }

  /** Splits a workspace's two ranges in eight. The second goes to {@code away}, and no other. */
  void splitSecondRangeAway(String workspace, List<String> others, List<String> away) {
    source.admin(new AdminRequest.Split(workspace, 8, true, 0));
    source.await("the split", () -> source.ranges(workspace).size() == 8);
    source.await(
        "the placement",
        () ->
            IntStream.range(0, 8)
                .allMatch(i -> source.stepTowards(workspace, i, i == 4 ? away : others)));
  }

  /** In the backup, of the workspace's range with that index. */
  void damageImageOf(String workspace, int index) throws IOException {
    Bounds whole = Bounds.ofWorkspace(Position.home(workspace));
    BackupManifest.Part part =
        new BackupFolder(folder)
            .manifest().orElseThrow().parts().stream()
                .filter(it -> it.bounds().overlaps(whole))
                .toList()
                .get(index);
    folder.rot(requireNonNull(part.image()).file());
  }

  Backup.Result backUp(boolean salvage) throws IOException {
    return Backup.take(
        source, folder, new Backup.Options(8_000_000, salvage, 0), source.random, _ -> {});
  }

  /** A copy of the backup, with one number of its manifest changed. */
  MemoryDisk folderWith(String field, long value) throws IOException {
    return folderWith(
        manifest -> {
          assertThat(manifest.has(field)).isTrue();
          manifest.put(field, value);
        });
  }

  /** A copy of the backup as 0.3.0 would have taken it, with one image of each home. */
  MemoryDisk folderOfFormat2() throws IOException {
    return folderWith(
        manifest ->
            manifest
                .put("format", 2)
                .get("parts")
                .forEach(part -> ((ObjectNode) part).remove("later")));
  }

  MemoryDisk folderWith(Consumer<ObjectNode> edit) throws IOException {
    JsonMapper json = new JsonMapper();
    var manifest = (ObjectNode) json.readTree(PieceFile.readExisting(folder, "backup").getFirst());
    edit.accept(manifest);
    MemoryDisk changed = folder.copy();
    PieceFile.write(changed, "backup", json.writeValueAsBytes(manifest));
    return changed;
  }

  MemoryAccess newCluster(long laterMs) throws IOException {
    return new MemoryAccess(3, 2, source.millis() + laterMs);
  }

  /** A rig around a new cluster that has this backup, and nothing of any log. */
  RestoreRig restoredInto(int nodes) throws IOException {
    return restoredInto(nodes, 0);
  }

  RestoreRig restoredInto(int nodes, long laterMs) throws IOException {
    MemoryAccess copy = new MemoryAccess(nodes, 3, source.millis() + laterMs);
    restore(copy, Restore.Options.ONLY_THE_BACKUP);
    return new RestoreRig(copy);
  }

  Restore.Result restore(MemoryAccess copy, Restore.Options options) throws IOException {
    return Restore.run(copy, folder, options, _ -> {});
  }
}
