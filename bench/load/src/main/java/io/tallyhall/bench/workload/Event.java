package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallyhall.api.Rules;

/** Something done to the cluster or to a group while the load runs. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "do")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Event.Split.class, name = "split"),
  @JsonSubTypes.Type(value = Event.Move.class, name = "move"),
  @JsonSubTypes.Type(value = Event.SetLimit.class, name = "set_limit"),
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
  @JsonSubTypes.Type(value = Event.Skew.class, name = "skew")
})
public sealed interface Event {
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
      @JsonProperty(required = true) double atS,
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

  record Move(
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String group,
      int limit,
      double stallS)
      implements OnGroup {
    public Move {
      Checks.within("stall_s", stallS, 0, 60);
    }
  }

  record SetLimit(
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String group,
      int limit,
      @JsonProperty(required = true) double factor)
      implements OnGroup {
    public SetLimit {
      Checks.within("factor", factor, 0, 1e15);
    }
  }

  record Rollover(
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String group,
      int limit)
      implements OnGroup {}

  record Replay(
      @JsonProperty(required = true) double atS,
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
      @JsonProperty(required = true) double atS,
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
      @JsonProperty(required = true) double atS,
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
  record Mark(
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String what,
      double forS)
      implements Event {
    public Mark {
      Rules.checkText("what", what);
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Kill(
      @JsonProperty(required = true) double atS, @JsonProperty(required = true) String server)
      implements OnServer {}

  record Restart(
      @JsonProperty(required = true) double atS, @JsonProperty(required = true) String server)
      implements OnServer {}

  record Wipe(
      @JsonProperty(required = true) double atS, @JsonProperty(required = true) String server)
      implements OnServer {}

  record Pause(
      @JsonProperty(required = true) double atS,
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
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) CutFrom from,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public Partition {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }

  record Skew(
      @JsonProperty(required = true) double atS,
      @JsonProperty(required = true) String server,
      @JsonProperty(required = true) long ms,
      @JsonProperty(required = true) double forS)
      implements OnServer {
    public Skew {
      Checks.within("for_s", forS, 0, Checks.MAX_SECONDS);
    }
  }
}
