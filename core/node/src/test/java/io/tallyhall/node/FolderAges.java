package io.tallyhall.node;

import io.tallyhall.api.Answer;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** A cluster's life, with copies of the first node's folder at three ages. */
final class FolderAges {
  static final String NODE = "a";
  static final int OLDER = 0;
  static final int MIDDLE = 1;
  static final int NEWER = 2;

  private static final long LONGER_THAN_A_LIFE_MS = 600_000;
  private static final List<String> DRAFTS = List.of("checkpoint.draft", "records.draft");

  final List<String> names;
  final List<Answer.Allowed> decisions = new ArrayList<>();
  private final List<MemoryDisk> copies = new ArrayList<>();
  private final List<Integer> keysByAge = new ArrayList<>();
  private final Map<String, MemoryDisk> lastDisks = new TreeMap<>();

  FolderAges(List<String> names, long seed) throws IOException {
    this.names = names;
    MemoryCluster cluster = MemoryCluster.found(names, seed);
    for (int age = OLDER; age <= NEWER; age++) {
      liveAnAge(cluster);
      copies.add(withDrafts(cluster.disk(NODE).copy()));
      keysByAge.add(decisions.size());
    }
    names.forEach(name -> lastDisks.put(name, cluster.kill(name)));
  }

  MemoryDisk folder(int age) {
    return copies.get(age);
  }

  int keysAt(int age) {
    return keysByAge.get(age);
  }

  MemoryDisk lastFolderOf(String name) {
    return Objects.requireNonNull(lastDisks.get(name));
  }

  /** The peers start from their last state, and the first node is left to the caller. */
  MemoryCluster resumePeers() throws IOException {
    MemoryCluster cluster = new MemoryCluster(names, 99, LONGER_THAN_A_LIFE_MS);
    for (String name : names.subList(1, names.size())) {
      cluster.start(name, lastFolderOf(name).copy());
    }
    return cluster;
  }

  /** Each age has a restart, a checkpoint and records after it, and with peers a snapshot. */
  private void liveAnAge(MemoryCluster cluster) throws IOException {
    cluster.start(NODE, cluster.kill(NODE));
    cluster.awaitReady();
    Map<String, ByteBuffer> before = contents(cluster.disk(NODE));
    while (Objects.equals(
        before.get("checkpoint"), contents(cluster.disk(NODE)).get("checkpoint"))) {
      chargeSome(cluster, 10);
    }
    if (names.size() > 1) {
      MemoryDisk away = cluster.kill(NODE);
      chargeSome(cluster, 40);
      cluster.run(2_000);
      cluster.start(NODE, away);
      cluster.awaitReady();
    }
    chargeSome(cluster, 35);
    chargeSome(cluster, 5);
    cluster.run(100);
  }

  private void chargeSome(MemoryCluster cluster, int count) {
    decisions.addAll(cluster.charge(decisions.size(), decisions.size() + count));
  }

  /** As a crash leaves them just before the rename. */
  private static MemoryDisk withDrafts(MemoryDisk disk) throws IOException {
    Map<String, ByteBuffer> files = contents(disk);
    for (String draft : DRAFTS) {
      try (Disk.File file = disk.open(draft)) {
        file.write(0, Objects.requireNonNull(files.get(draft.replace(".draft", ""))));
      }
    }
    return disk;
  }

  static Map<String, ByteBuffer> contents(MemoryDisk disk) throws IOException {
    Map<String, ByteBuffer> files = new TreeMap<>();
    for (String name : disk.list()) {
      try (Disk.File file = disk.open(name)) {
        ByteBuffer content = ByteBuffer.allocate(disk.size(name));
        file.read(0, content);
        files.put(name, content.rewind());
      }
    }
    return files;
  }
}
