package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.RecordJson;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of a {@link BootstrapPlan}. It takes only one, and admits nobody by it until a
 * majority of the plan's keepers have stored it. Until the founding ends, every holder offers it to
 * the keepers and the seeds, so the founding outlives the disk of any one of them.
 */
final class Charter {
  static final String BEING_STORED = "a majority of the founders to store the plan of the cluster";

  /** The plan comes along only if the receiver is known to lack one. */
  private record Offer(@Nullable BootstrapPlan plan) {}

  /**
   * @param cluster that of the plan which the node has, or that it is a member of; else 0
   */
  private record Receipt(long node, long cluster, boolean hasPlan, boolean inForce) {}

  private static final Logger LOG = LoggerFactory.getLogger(Charter.class);
  private static final RpcMethod<Offer, Receipt> OFFER =
      new RpcMethod<>("charter", Offer.class, Receipt.class);
  private static final String FILE = "charter";
  private static final long ROUND_MILLIS = 100;
  private static final long TIMEOUT_MILLIS = 2_000;

  private final Environment environment;
  private final RpcEndpoint rpc;
  private final NodeFile file;
  private final List<String> seeds;
  private final Member self;
  private final Set<Long> storedBy = new HashSet<>();
  private final Set<String> lacking = new HashSet<>();
  private final Set<String> asking = new HashSet<>();
  private Runnable cameIntoForce = () -> {};
  private @Nullable BootstrapPlan plan;
  private Map<Long, JoinResponse> responses = Map.of();
  private boolean writing;
  private boolean inForce;

  /** Blocks to read the plan. */
  Charter(Environment environment, RpcEndpoint rpc, NodeFile file, List<String> seeds)
      throws IOException {
    this.environment = environment;
    this.rpc = rpc;
    this.file = file;
    this.seeds = seeds;
    this.self = file.content().self();
    try {
      for (byte[] piece : PieceFile.read(environment.disk(), FILE).orElse(List.of())) {
        BootstrapPlan found = RecordJson.read(piece, BootstrapPlan.class);
        if (found.includes(self.id()) && !isInAnotherCluster(found)) {
          plan = found;
          responses = found.responses();
        } else {
          LOG.warn("The bootstrap plan in the file charter is from another folder, and is ignored");
        }
      }
    } catch (DamagedException e) {
      LOG.warn("The bootstrap plan in the file charter is damaged, and is ignored");
    }
    rpc.serveGuests(OFFER, (_, offer, reply) -> reply.accept(receive(offer)));
  }

  void start(Runnable onceInForce) {
    cameIntoForce = onceInForce;
    canvass();
  }

  boolean hasPlan() {
    return plan != null || writing;
  }

  /** Null unless the plan is in force, and that node one of its founders. */
  @Nullable JoinResponse responseFor(long node) {
    return plan != null && isInForce(plan) ? responses.get(node) : null;
  }

  void propose(BootstrapPlan drawn) {
    addressees(drawn).forEach(lacking::add);
    keep(drawn);
  }

  private Receipt receive(Offer offer) {
    BootstrapPlan offered = offer.plan();
    if (offered != null && !hasPlan() && !isInAnotherCluster(offered)) {
      keep(offered);
    }
    JoinResponse joined = file.content().admission();
    if (joined != null) {
      return new Receipt(self.id(), joined.cluster(), hasPlan(), true);
    }
    return plan == null
        ? new Receipt(self.id(), 0, writing, false)
        : new Receipt(self.id(), plan.cluster(), true, inForce);
  }

  /** A seed that is no founder, as one that has lost its disk, keeps it only in memory. */
  private void keep(BootstrapPlan kept) {
    writing = true;
    environment
        .workers()
        .submit(
            Workers.Lane.FLUSH,
            () -> {
              if (kept.includes(self.id())) {
                PieceFile.write(environment.disk(), FILE, RecordJson.write(kept));
              }
              return kept.responses();
            },
            written -> {
              plan = kept;
              responses = written;
              canvass();
            },
            failure -> {
              DiskFailures.stopUnlessFull(failure);
              writing = false;
              LOG.warn("Could not save the bootstrap plan: {}", failure.toString());
            });
  }

  private void canvass() {
    BootstrapPlan held = plan;
    JoinResponse joined = file.content().admission();
    if (held == null
        || isInAnotherCluster(held)
        || (joined != null && joined.foundingRanges() == 0)) {
      return;
    }
    count(held, self.id(), false);
    addressees(held).filter(asking::add).forEach(address -> offer(held, address));
    environment.timers().after(ROUND_MILLIS, this::canvass);
  }

  private Stream<String> addressees(BootstrapPlan held) {
    return Stream.concat(held.keepers().stream().map(Member::peer), seeds.stream())
        .filter(address -> !address.equals(self.peer()));
  }

  private void offer(BootstrapPlan held, String address) {
    rpc.callAddress(
        address,
        OFFER,
        new Offer(lacking.remove(address) ? held : null),
        TIMEOUT_MILLIS,
        receipt -> {
          asking.remove(address);
          if (receipt == null) {
            return;
          }
          boolean isOurs = receipt.cluster() == held.cluster();
          if (!receipt.hasPlan() && (isOurs || receipt.cluster() == 0)) {
            lacking.add(address);
          }
          if (isOurs) {
            count(held, receipt.node(), receipt.inForce());
          }
        });
  }

  private void count(BootstrapPlan held, long holder, boolean saysInForce) {
    storedBy.add(holder);
    long keepers = held.keepers().stream().filter(each -> storedBy.contains(each.id())).count();
    if (!inForce && (saysInForce || 2 * keepers > held.keepers().size())) {
      inForce = true;
      cameIntoForce.run();
    }
  }

  private boolean isInForce(BootstrapPlan held) {
    return file.content().admission() == null ? inForce : !isInAnotherCluster(held);
  }

  private boolean isInAnotherCluster(BootstrapPlan than) {
    JoinResponse joined = file.content().admission();
    return joined != null && joined.cluster() != than.cluster();
  }
}
