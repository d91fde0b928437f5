package io.tallyhall.cli.backup;

import io.tallyhall.cli.backup.BackupManifest.TokensAge;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.server.security.Webhook;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a manifest says of the cluster as a whole. */
record ClusterFacts(
    long retentionMs,
    List<String> zoneRules,
    Map<String, String> tokens,
    TokensAge tokensAge,
    @Nullable Webhook webhook) {
  /**
   * @param completeUntilMs the nodes' tokens lack no earlier revocation
   */
  static ClusterFacts of(ReplicaMap map, long completeUntilMs) {
    BackupReply.Inventory newest = map.overview();
    return new ClusterFacts(
        map.retentionMs(),
        map.zoneRules(),
        StoredToken.valuesByName(newest.settings()),
        new TokensAge(newest.settingsVersion(), completeUntilMs, map.timeMs().orElseThrow()),
        Webhook.in(newest.settings()));
  }

  /** For a salvage, whose nodes may all have been away since before the folder's backup. */
  ClusterFacts noOlderThan(BackupManifest before, Consumer<String> out) {
    TokensAge age = before.tokensAge();
    boolean isBehind = age != null && age.settingsVersion() > tokensAge.settingsVersion();
    Map<String, String> kept = new TreeMap<>(isBehind ? before.tokens() : tokens);
    if (age == null && !kept.equals(before.tokens())) {
      kept.entrySet().retainAll(before.tokens().entrySet());
      var dropped = new TreeSet<>(tokens.keySet());
      dropped.addAll(before.tokens().keySet());
      dropped.removeAll(kept.keySet());
      out.accept(
          "these tokens are left out, since the nodes and the folder differ on them and either may be older: "
              + String.join(", ", dropped));
    }
    return new ClusterFacts(
        Math.max(retentionMs, before.retentionMs()),
        Stream.concat(
                zoneRules.stream(), Stream.ofNullable(before.zoneRules()).flatMap(List::stream))
            .distinct()
            .toList(),
        kept,
        new TokensAge(
            Math.max(tokensAge.settingsVersion(), age == null ? 0 : age.settingsVersion()),
            before.tokensCompleteUntilMs(),
            tokensAge.readAtMs()),
        isBehind ? before.webhook() : webhook);
  }
}
