package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallyhall.api.Rules;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Something done to the cluster or to a group while the load runs. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "do")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Event.Split.class, name = "split"),
  @JsonSubTypes.Type(value = Event.Move.class, name = "move"),
  @JsonSubTypes.Type(value = Event.SetLimit.class, name = "set_limit"),
  @JsonSubTypes.Type(value = Event.Refund.class, name = "refund"),
  @JsonSubTypes.Type(value = Event.Customers.class, name = "customers"),
  @JsonSubTypes.Type(value = Event.Rollover.class, name = "rollover"),
  @JsonSubTypes.Type(value = Event.Replay.class, name = "replay"),
  @JsonSubTypes.Type(value = Event.Surge.class, name = "surge"),
  @JsonSubTypes.Type(value = Event.Flood.class, name = "flood"),
  @JsonSubTypes.Type(value = Event.Mark.class, name = "mark"),
  @JsonSubTypes.Type(value = Event.Kill.class, name = "kill"),
  @JsonSubTypes.Type(value = Event.Restart.class, name = "restart"),
  @JsonSubTypes.Type(value = Event.Wipe.class, name = "wipe"),
  @JsonSubTypes.Type(value = Event.Pause.class, name = "pause"),
  @JsonSubTypes.Type(value = Event.Partition.class, name = "partition"),
  @JsonSubTypes.Type(value = Event.Skew.class, name = "skew"),
  @JsonSubTypes.Type(value = Event.Slow.class, name = "slow"),
  @JsonSubTypes.Type(value = Event.Rob.class, name = "rob"),
  @JsonSubTypes.Type(value = Event.RobMany.class, name = "rob_many"),
  @JsonSubTypes.Type(value = Event.Stop.class, name = "stop"),
  @JsonSubTypes.Type(value = Event.CopyDisk.class, name = "copy_disk"),
  @JsonSubTypes.Type(value = Event.RestoreDisk.class, name = "restore_disk"),
  @JsonSubTypes.Type(value = Event.Damage.class, name = "damage"),
  @JsonSubTypes.Type(value = Event.FillDisk.class, name = "fill_disk"),
  @JsonSubTypes.Type(value = Event.FailSync.class, name = "fail_sync"),
  @JsonSubTypes.Type(value = Event.Drain.class, name = "drain"),
  @JsonSubTypes.Type(value = Event.Remove.class, name = "remove"),
  @JsonSubTypes.Type(value = Event.AddNodes.class, name = "add_nodes"),
  @JsonSubTypes.Type(value = Event.RollingRestart.class, name = "rolling_restart"),
  @JsonSubTypes.Type(value = Event.KillDirectory.class, name = "kill_directory"),
  @JsonSubTypes.Type(value = Event.Confine.class, name = "confine"),
  @JsonSubTypes.Type(value = Event.Expect.class, name = "expect")
})
public sealed interface Event {
  /** From time zero, or for a step from the end of the step before. */
  double atS();

  sealed interface OnGroup extends Event {
    String group();

    default int limit() {
      return 0;
    }
  }

  sealed interface OnServer extends Event {
    String server();
  }

  record Split(
      double atS,
      @JsonProperty(required = true) String group,
      int limit,
      @JsonProperty(required = true) int ways,
      double stallS)
      implements OnGroup {
    public Split {
      Checks.within("ways", ways, 1, 1_024);
      Checks.within("stall_s", stallS, 0, 60);
    }
  }

  record Move(double atS, @JsonProperty(required = true) String group, int limit, double stallS)
      implements OnGroup {
    public Move {
      Checks.within("stall_s", stallS, 0, 60);
    }
  }

  record SetLimit(
      double atS,
      @JsonProperty(required = true) String group,
      int limit,
      @JsonProperty(required = true) double factor)
      implements OnGroup {
    public SetLimit {
      Checks.within("factor", factor, 0, 1e15);
    }
  }

  record Refund(
      double atS,
      @JsonProperty(required = true) String group,
      int limit,
      @JsonProperty(required = true) int keys,
      @JsonProperty(required = true) int amount)
      implements OnGroup {
    public Refund {
      Checks.within("keys", keys, 1, 100_000);
      Checks.within("amount", amount, 1, 1e9);
    }
  }

  record Rollover(double atS, @JsonProperty(required = true) String group, int limit)
      implements OnGroup {}

  record Replay(
      double atS,
      @JsonProperty(required = true) String group,
      @JsonProperty(required = true) double rate,
      @JsonProperty(required = true) double forS)
      implements OnGroup {
    public Replay {
      Checks.within("rate", rate, 0, 1e9);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  /** Sets a group's rate for a while to {@code factor} times some other rate. */
  sealed interface RateChange extends OnGroup {
    double factor();

    double forS();

    default boolean covers(double timeS) {
      return timeS >= atS() && timeS < atS() + forS();
    }
  }

  /** A multiple of the file's rate. */
  record Surge(
      double atS,
      @JsonProperty(required = true) String group,
      @JsonProperty(required = true) double factor,
      @JsonProperty(required = true) double forS)
      implements RateChange {
    public Surge {
      Checks.within("factor", factor, 0.001, 1_000);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  /** A multiple of the group's highest rate of decisions so far. */
  record Flood(
      double atS,
      @JsonProperty(required = true) String group,
      @JsonProperty(required = true) double factor,
      @JsonProperty(required = true) double forS)
      implements RateChange {
    public Flood {
      Checks.within("factor", factor, 0.001, 1_000);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  /** Stands for a fault that something else causes, so that the report times the recovery. */
  record Mark(double atS, @JsonProperty(required = true) String what, double forS)
      implements Event {
    public Mark {
      Rules.checkText("what", what);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Customers(
      double atS,
      @JsonProperty(required = true) int count,
      int ways,
      @JsonProperty(required = true) double forS)
      implements Event {
    public Customers {
      Checks.within("count", count, 1, 10_000);
      Checks.within("ways", ways, 0, 1_024);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Kill(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record Restart(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record Wipe(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record Pause(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public Pause {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  enum CutFrom {
    SERVERS,
    CLIENTS,
    ALL
  }

  record Partition(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) CutFrom from,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public Partition {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Skew(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) long ms,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public Skew {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Slow(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) double forS,
      int delayMs,
      int lossPercent,
      @Nullable Integer cpuPercent,
      int diskMs)
      implements OnServer {
    public Slow {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
      Checks.within("delay_ms", delayMs, 0, 10_000);
      Checks.within("loss_percent", lossPercent, 0, 100);
      Checks.within("cpu_percent", cpuPercent == null ? 100 : cpuPercent, 0, 100);
      Checks.within("disk_ms", diskMs, 0, 10_000);
      Checks.that(
          delayMs + lossPercent + diskMs > 0 || cpuPercent != null,
          "slow needs delay_ms, loss_percent, cpu_percent or disk_ms");
    }
  }

  /** Takes {@code percent} of a node's time, in pieces of about {@code pieceMs}. */
  interface Theft {
    int percent();

    @Nullable Double pieceMs();

    default double share() {
      return percent() / 100.0;
    }

    default double meanPieceMs() {
      return Objects.requireNonNullElse(pieceMs(), 5.0);
    }

    private static void check(double forS, int percent, @Nullable Double pieceMs) {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
      Checks.within("percent", percent, 1, 99);
      Checks.within("piece_ms", Objects.requireNonNullElse(pieceMs, 1.0), 1, 1_000);
    }
  }

  record Rob(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) double forS,
      @JsonProperty(required = true) int percent,
      @Nullable Double pieceMs)
      implements OnServer, Theft {
    public Rob {
      Theft.check(forS, percent, pieceMs);
    }
  }

  record RobMany(
      double atS,
      @JsonProperty(required = true) int nodesPercent,
      @JsonProperty(required = true) double spellS,
      @JsonProperty(required = true) double forS,
      @JsonProperty(required = true) int percent,
      @Nullable Double pieceMs)
      implements OnCluster, Theft {
    public RobMany {
      Checks.within("nodes_percent", nodesPercent, 1, 100);
      Checks.within("spell_s", spellS, 0.1, Checks.MAX_SECONDS);
      Theft.check(forS, percent, pieceMs);
    }
  }

  record Stop(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record CopyDisk(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record RestoreDisk(double atS, @JsonProperty(required = true) String server)
      implements OnServer {}

  enum DataFile {
    LOG,
    CHECKPOINT,
    RECORDS
  }

  record Damage(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) DataFile file)
      implements OnServer {}

  record FillDisk(
      double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public FillDisk {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record FailSync(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record Drain(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  record Remove(double atS, @JsonProperty(required = true) String server) implements OnServer {}

  /** Needs neither a group nor a chosen server. */
  sealed interface OnCluster extends Event {}

  record AddNodes(double atS, @JsonProperty(required = true) int count) implements OnCluster {
    public AddNodes {
      Checks.within("count", count, 1, 1_000);
    }
  }

  record RollingRestart(double atS, double gapS) implements OnCluster {
    public RollingRestart {
      Checks.within("gap_s", gapS, 0, Checks.MAX_SECONDS);
    }
  }

  record KillDirectory(double atS) implements OnCluster {}

  record Confine(
      double atS, @JsonProperty(required = true) int nodesPerCore, boolean compilersApart)
      implements OnCluster {
    public Confine {
      Checks.within("nodes_per_core", nodesPerCore, 1, 1_000);
    }
  }

  enum Condition {
    READY,
    WHOLE,
    UNDER_REPLICATED,
    EVEN,
    DRAINED,
    DIRECTORY_DOWN,
    HOT,
    SPREAD
  }

  /**
   * The last four fields are for {@code hot} and {@code spread}, which judge a group's workspaces.
   */
  record Expect(
      double atS,
      @JsonProperty(required = true) Condition that,
      double withinS,
      @Nullable String group,
      double rate,
      int ranges,
      int leaders)
      implements OnCluster {
    public Expect {
      Checks.within("within_s", withinS, 0, Checks.MAX_SECONDS);
      Checks.that(
          (that == Condition.HOT || that == Condition.SPREAD) == (group != null),
          "group goes with hot and spread, and only with them");
    }
  }
}
