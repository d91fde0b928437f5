package io.tallyhall.storage.records;

import io.tallyhall.api.*;
import io.tallyhall.api.bytes.*;
import io.tallyhall.ledger.*;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.limits.*;
import io.tallyhall.range.leader.StepBatch;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.security.MessageDigest;
import java.util.*;

/**
 * Applies the mix of one-range.json to a real ledger and table of recent records, an entry for each
 * millisecond, and times only that. Equal digests mean equal images and records.
 *
 * <p>Compile it against a release's lib folder, and run it with node.options and a heap of 1500m,
 * touched in advance. Arguments: decisions a millisecond, seconds, workspaces, and KiB of cache to
 * evict between entries. Properties: sleep (between entries), every (entries between sleeps), leader
 * (look each key up first), holdMs, limit (a small one makes denials), times (by which commits
 * exceed their work), and mine and next (named pipes of a ring of rivals).
 */
public final class ApplyHarness {
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final java.nio.ByteBuffer JUNK = java.nio.ByteBuffer.allocateDirect(128 << 20);
  static final CommandRows ROWS = new CommandRows();
  static final MemTable TABLE = new MemTable(1 << 18, 77);
  static final long START = 1_800_000_000_000L;
  static final int WARM_MS = 14_000;
  static RandomAccessFile mine, next;
  static long digest;
  static final int EVERY = Integer.getInteger("every", 1);
  static final boolean SLEEP = Boolean.getBoolean("sleep");
  static final int HOLD_MS = Integer.getInteger("holdMs", 3000);
  static final int TIMES = Integer.getInteger("times", 1);
  static int junkAt;

  public static void main(String[] args) throws Exception {
    int rate = Integer.parseInt(args[0]), endMs = WARM_MS + 1000 * Integer.parseInt(args[1]);
    int workspaces = Integer.parseInt(args[2]), evict = Integer.parseInt(args[3]);
    boolean leader = Boolean.getBoolean("leader");
    var random = new SplittableRandom(1);
    Ledger ledger = new Ledger(Bounds.ALL, ApplyHarness::store);
    Version1 version1 = new Version1((_, _, _) -> null, () -> {});
    ledger.state().advanceTo(START);
    ledger.apply(new Command.Upgrade());
    long[] hashes = new long[workspaces];
    for (int w = 0; w < workspaces; w++) {
      var put = new Request.PutLimit("w" + w, "monthly", LimitSpec.of("tokens", PeriodKind.MONTH), Long.getLong("limit", 1_000_000_000_000_000L), null, 1, false, "");
      hashes[w] = put.position().workspace();
      ledger.apply(new Command.Change(put.position(), put, new Period(START - 400_000_000, START + 2_000_000_000), false));
    }
    LimitSet limits = ledger.state().accounts().find(Position.home("w0"), "w0").limitSet();
    ByteWriter[] ends = new ByteWriter[16_384];
    Arrays.setAll(ends, _ -> new ByteWriter());
    ByteWriter out = new ByteWriter();
    byte[] key = new byte[36];
    long commands = 0, apply = 0, look = 0, sweep = 0, allocated = 0, logged = 0, freeze = 0, nextSweep = 0, sweptAt = 0, found = 0;
    List<Long> turns = new ArrayList<>();
    List<Position> due = new ArrayList<>();
    LedgerImage frozen = null;
    int encodeAt = 0;
    Position[] group = new Position[64];
    for (int ms = 0; ms < endMs; ms++) {
      if (ms % 200 == 0 && ms >= WARM_MS) takeTurn();
      if (ms == WARM_MS) { commands = apply = look = sweep = allocated = freeze = 0; turns.clear(); }
      List<Command> batch = new ArrayList<>();
      ByteWriter ending = ends[ms % ends.length];
      for (ByteReader in = new ByteReader(ending.toArray()); in.remaining() > 0; ) batch.add(CommandCodec.read(in));
      ending.clear();
      if (ms >= nextSweep) {
        long start = System.nanoTime();
        ledger.state().holds().scanDue(START + ms, due::add);
        sweep += System.nanoTime() - start;
        sweptAt = START + ms;
        nextSweep = ms + 10 + Math.min(100, ledger.state().holds().size() / 2000);
        Collections.sort(due);
        due.forEach(at -> batch.add(new Command.Review(at)));
        due.clear();
      }
      for (int i = 0; i < rate; i++) {
        Position at = new Position(hashes[random.nextInt(workspaces)], random.nextLong(), random.nextLong());
        long amount = (long) (1400 * Math.exp(0.9 * random.nextGaussian()));
        if (random.nextInt(10) < 6) {
          batch.add(new Command.Admit(at, 0, limits.costOf(Amounts.of("tokens", amount)), 0, new byte[0], "", Proof.NONE));
          continue;
        }
        batch.add(new Command.Admit(at, 0, limits.costOf(Amounts.of("tokens", amount + 1024)), 12_000, key, "", Proof.NONE));
        int fate = random.nextInt(100), after = 1 + (int) Math.min(10_000, HOLD_MS * Math.exp(0.8 * random.nextGaussian()));
        if (fate > 0 || HOLD_MS < 3000) CommandCodec.write(fate < 5 ? new Command.Release(at) : new Command.Commit(at, limits.costOf(Amounts.of("tokens", amount * TIMES)), false, Proof.NONE), ends[(ms + after) % ends.length]);
      }
      Collections.shuffle(batch, random);
      out.clear();
      out.u8(2).varint(START + ms);
      batch.forEach(command -> CommandCodec.write(command, out));
      byte[] entry = out.toArray();
      for (int n = ms % EVERY == 0 ? evict * 16 * EVERY : 0; n > 0; n--) { JUNK.put(junkAt, (byte) n); junkAt = (junkAt + 64) & (JUNK.capacity() - 1); }
      if (SLEEP && ms >= WARM_MS && ms % EVERY == 0) java.util.concurrent.locks.LockSupport.parkNanos(700_000L * EVERY);
      if (TABLE.size() > TABLE.capacity() - 8192) rotate();
      long before = THREADS.getCurrentThreadAllocatedBytes(), start = System.nanoTime();
      if (leader) found += lookUp(ledger, batch, group);
      long looked = System.nanoTime();
      StepBatch.applyEncoded(entry, ledger, ROWS, version1);
      long took = System.nanoTime() - looked;
      allocated += THREADS.getCurrentThreadAllocatedBytes() - before;
      look += Math.min(looked - start, 3_000_000);
      apply += Math.min(took, 3_000_000); // Longer means that the core was taken away.
      turns.add(took);
      commands += batch.size();
      if ((logged += entry.length) > Math.max(32 << 20, 200L * ledger.state().holds().size())) {
        logged = 0;
        start = System.nanoTime();
        LedgerImage image = ledger.freeze();
        freeze = Math.max(freeze, System.nanoTime() - start);
        frozen = image;
        encodeAt = ms + 500;
      } else if (frozen != null && ms >= encodeAt) {
        frozen.encode(_ -> {});
        frozen = null;
      }
    }
    rotate();
    MessageDigest sha = MessageDigest.getInstance("SHA-256");
    ledger.freeze().encode(sha::update);
    long t0 = THREADS.getCurrentThreadCpuTime();
    ledger.freeze().encode(_ -> {});
    long t1 = THREADS.getCurrentThreadCpuTime();
    long page = Long.MAX_VALUE;
    for (int i = 0; i < 200; i++) {
      int[] left = {1000};
      long start = System.nanoTime();
      ledger.state().holds().scan(new Position(hashes[0], random.nextLong() >>> 1, 0), _ -> --left[0] > 0);
      page = Math.min(page, System.nanoTime() - start);
    }
    long overdue = System.nanoTime();
    for (int i = 0; i < 100_000; i++) found += ledger.state().holds().hasOverdue(new Position(hashes[0], i, i), sweptAt + Holds.GRACE_MS) ? 1 : 0;
    overdue = (System.nanoTime() - overdue) / 100_000;
    int holds = Math.max(1, ledger.state().holds().size());
    long counted = ledger.state().holds().heapBytes();
    List<Bounds> children = new ArrayList<>();
    for (long i = 1; i < 32; i++) children.add(new Bounds(new Position(hashes[0], i << 59, 0), i == 31 ? Position.MAX : new Position(hashes[0], (i + 1) << 59, 0).previous()));
    for (int warm = 0; warm < 6; warm++) {
      List<byte[]> pieces = new ArrayList<>();
      ledger.freeze().encode(pieces::add);
      LedgerImage.restore(Bounds.ALL, (_, _, _, _) -> {}, version1, pieces.iterator()).split(children);
    }
    long t2 = THREADS.getCurrentThreadCpuTime();
    List<Ledger> made = ledger.split(children);
    long t3 = THREADS.getCurrentThreadCpuTime();
    if (next != null) next.write(1);
    Collections.sort(turns);
    long with = heap();
    java.lang.ref.Reference.reachabilityFence(made);
    made = null; ledger = null;
    System.out.printf("apply %d look %d sweep %d ns, %d B a command; p99.9 entry %d us; holds %d, %d B counted, %d real; freeze %.2f encode %d page %.2f split %.1f ms; overdue %d ns; %s/%x%n",
        apply / commands, look / commands, sweep / commands, allocated / commands, turns.get(turns.size() * 999 / 1000) / 1000, holds, counted / holds, (with - heap()) / holds,
        freeze / 1e6, (t1 - t0) / 1_000_000, page / 1e6, (t3 - t2) / 1e6, overdue, HexFormat.of().formatHex(sha.digest(), 0, 4), digest >>> 40);
  }

  static long heap() { System.gc(); System.gc(); return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(); }

  static int lookUp(Ledger ledger, List<Command> batch, Position[] group) {
    int found = 0;
    for (int from = 0; from < batch.size(); from += group.length) {
      int count = Math.min(group.length, batch.size() - from);
      for (int i = 0; i < count; i++) group[i] = ((Command.OnKey) batch.get(from + i)).position();
      ledger.state().prefetch(group, count);
      for (int i = 0; i < count; i++) { found += ledger.state().holds().terms(group[i]) == null ? 0 : 1; }
    }
    return found;
  }

  /** Rivals run as a ring of processes that pass a token, since the machine's speed drifts. */
  static void takeTurn() throws Exception {
    if (System.getProperty("mine") == null) return;
    if (mine == null) { mine = new RandomAccessFile(System.getProperty("mine"), "rw"); next = new RandomAccessFile(System.getProperty("next"), "rw"); } else next.write(1);
    mine.read();
  }

  static void store(Position at, long endedAtMs, byte[] payload, int length) {
    TABLE.put(at, endedAtMs, payload, length);
  }

  static void rotate() {
    Row row = new Row();
    for (int i = 0; i < TABLE.size(); i++) { TABLE.read(i, row); digest = Row.mix(digest + row.keyLow + row.endedAtMs + Arrays.hashCode(row.stored().payload())); }
    TABLE.cleared();
  }
}
