package io.tallyhall.cluster.admin;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import io.tallyhall.cluster.routes.ClusterKind;
import org.jspecify.annotations.Nullable;

/**
 * An operator's call. Nodes are given by name. Constructors check their fields and throw {@link
 * InvalidRequestException}. Every call may safely be repeated.
 */
public sealed interface AdminRequest {
  int MAX_WAYS = 1_024;
  int MAX_STALL_MS = 60_000;
  int MAX_SETTING_LENGTH = 1_024;

  /** By itself, it is one of {@link AdminCaller#LOCAL}. */
  sealed interface TicketedChange extends AdminRequest {}

  record FromCaller(TicketedChange change, AdminCaller caller) implements AdminRequest {}

  /**
   * Gives a workspace at least {@code ways} ranges of its own; answered by its {@link
   * AdminReply.Ranges}.
   *
   * @param pin true to stop automatic splits of these ranges, false to allow them again, null to
   *     leave that as it is
   * @param stallMs how long the ranges answer {@code moving}; only on a node started for testing
   * @param servers how many should lead them from now on, unless the load needs more; null to leave
   *     that as it is
   */
  record Split(
      String workspace, int ways, @Nullable Boolean pin, long stallMs, @Nullable Integer servers)
      implements TicketedChange {
    public Split(String workspace, int ways, @Nullable Boolean pin, long stallMs) {
      this(workspace, ways, pin, stallMs, null);
    }

    public Split {
      Rules.checkWorkspace(given("workspace", workspace));
      Rules.checkRange("ways", ways, 1, MAX_WAYS);
      if (servers != null && (servers < 1 || servers > ways)) {
        throw new InvalidRequestException(
            "servers must be from 1 to ways, since a range has one leader");
      }
      Rules.checkRange("stall_ms", stallMs, 0, MAX_STALL_MS);
    }
  }

  /**
   * Moves one replica, with its leadership if it leads; answered by {@link AdminReply.Ranges} with
   * that range, once it is done.
   *
   * @param leaderOnly true to move no data, and make {@code to}, which has a replica, the leader
   */
  record Move(long range, String from, String to, long stallMs, boolean leaderOnly)
      implements AdminRequest {
    public Move(long range, String from, String to, long stallMs) {
      this(range, from, to, stallMs, false);
    }

    public Move {
      Rules.checkText("from", given("from", from));
      Rules.checkText("to", given("to", to));
      Rules.checkRange("stall_ms", stallMs, 0, MAX_STALL_MS);
      if (from.equals(to)) {
        throw new InvalidRequestException("to must differ from from");
      }
    }
  }

  /** Answered by {@link AdminReply.Ranges}: all of them, or those of one workspace. */
  record ListRanges(@Nullable String workspace) implements AdminRequest {
    public ListRanges {
      if (workspace != null) {
        Rules.checkWorkspace(workspace);
      }
    }
  }

  /** Answered by {@link AdminReply.Nodes}. */
  record ListNodes() implements AdminRequest {}

  /** Answered by {@link AdminReply.Health}. */
  record ReadStatus() implements AdminRequest {}

  /**
   * States that the silent nodes which a restarted node waits for are lost for good, or that its
   * disk is not an old copy; answered by {@link AdminReply.Vouched}.
   *
   * @param node null for all nodes
   * @param range null for all of the node's ranges
   */
  record Vouch(@Nullable String node, @Nullable Long range) implements TicketedChange {
    public Vouch(@Nullable String node) {
      this(node, null);
    }

    public Vouch {
      if (node == null && range != null) {
        throw new InvalidRequestException("range needs a node, and cannot go with all");
      }
    }
  }

  /**
   * States that the other of a range's two voters is lost for good; answered as {@link Vouch} is.
   *
   * @param range null for each pair without a leader, provided that all lack the same voter
   */
  record VouchAlone(String node, @Nullable Long range) implements TicketedChange {}

  /**
   * Founds a cluster with this empty node in it; answered by {@link AdminReply.Done} once that
   * serves.
   *
   * @param existing instead, states that this folder of an earlier release is the newest of a
   *     cluster of one or two nodes, which is single from now on
   * @param forRestore the cluster is to refuse callers until a restore has finished
   */
  record Init(ClusterKind kind, boolean existing, boolean forRestore) implements AdminRequest {}

  /** Starts moving everything off a node, or with {@code undo} lets it take replicas again. */
  record Drain(String node, boolean undo) implements TicketedChange {
    public Drain {
      Rules.checkText("node", given("node", node));
    }
  }

  /** Forgets a node that is drained or dead; its identity can never return. */
  record Remove(String node) implements TicketedChange {
    public Remove {
      Rules.checkText("node", given("node", node));
    }
  }

  /**
   * Sets, or with a null {@code value} deletes, a setting that every node keeps a copy of.
   *
   * @param replaces if not null, the value that the setting must have, or "" if it must have none
   */
  record PutSetting(
      String key, @Nullable String value, @Nullable TokenTerms terms, @Nullable String replaces)
      implements TicketedChange {
    public PutSetting(String key, @Nullable String value) {
      this(key, value, null);
    }

    public PutSetting(String key, @Nullable String value, @Nullable TokenTerms terms) {
      this(key, value, terms, null);
    }

    public PutSetting {
      Rules.checkText("key", given("key", key));
      Rules.checkRange(
          "the length of value", value == null ? 0 : value.length(), 0, MAX_SETTING_LENGTH);
    }
  }

  private static String given(String field, @Nullable String value) {
    if (value == null) {
      throw new InvalidRequestException(field + " is required");
    }
    return value;
  }
}
