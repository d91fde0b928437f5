package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.gossip.AddressDiscovery;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Peers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clusters that write to an empty node's address. It belongs to one that looks for a member of
 * its name there. Any other had the address before, and is ignored.
 */
final class Sightings {
  private static final Logger LOG = LoggerFactory.getLogger(Sightings.class);
  private static final int MAX_ADDRESSEES = 64;
  private static final long MEMORY_MILLIS = 60_000;
  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long ASK_GAP_MILLIS = 200;

  private static final class Addressee {
    @Nullable String name;
    long calledMillis;
    long nextAskMillis = Long.MIN_VALUE;
  }

  private final Clock clock;
  private final RpcEndpoint rpc;
  private final Member self;
  private final SequencedMap<Long, Addressee> addressees = new LinkedHashMap<>();
  private @Nullable String ownCluster;

  Sightings(Clock clock, RpcEndpoint rpc, Member self) {
    this.clock = clock;
    this.rpc = rpc;
    this.self = self;
  }

  /** The address of the member of this node's own cluster that wrote last. */
  @Nullable String ownCluster() {
    return ownCluster;
  }

  /** Whether a cluster that may be this node's own has written lately. */
  boolean forbidFounding() {
    return addressees.values().stream()
        .filter(each -> each.name == null || each.name.equals(self.name()))
        .anyMatch(each -> clock.monotonicMillis() - each.calledMillis < MEMORY_MILLIS);
  }

  void heard(Member sender, long to) {
    if (to == Peers.NOBODY) {
      return;
    }
    Addressee addressee = addressees.computeIfAbsent(to, _ -> new Addressee());
    if (addressees.size() > MAX_ADDRESSEES) {
      addressees.pollFirstEntry();
    }
    addressee.calledMillis = clock.monotonicMillis();
    if (to == self.id() || self.name().equals(addressee.name)) {
      ownCluster = sender.peer();
    } else if (addressee.name == null && addressee.calledMillis >= addressee.nextAskMillis) {
      addressee.nextAskMillis = addressee.calledMillis + ASK_GAP_MILLIS;
      rpc.callAddress(
          sender.peer(),
          AddressDiscovery.WHO_IS,
          new DirectoryProtocol.Ids(List.of(to)),
          TIMEOUT_MILLIS,
          page -> {
            if (page != null) {
              page.members().stream()
                  .filter(member -> member.id() == to)
                  .forEach(member -> learn(addressee, member.name(), sender));
            }
          });
    }
  }

  private void learn(Addressee addressee, String name, Member sender) {
    if (name.equals(self.name())) {
      ownCluster = sender.peer();
    } else if (addressee.name == null) {
      LOG.warn(
          "The node at {} looks for {} at this address. This node has another name, so it joins only where its seeds lead",
          sender.peer(),
          name);
    }
    addressee.name = name;
  }
}
