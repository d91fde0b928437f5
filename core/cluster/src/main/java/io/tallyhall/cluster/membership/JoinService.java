package io.tallyhall.cluster.membership;

import io.tallyhall.cluster.directory.DirectoryService;
import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.net.ClusterFormat;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Environment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node gets into a cluster, and later lets others in. An empty node applies to one seed, and
 * to any cluster member that looks for its name at its address, until one admits it. Seeds apply to
 * every seed, and pass applications on to the first seed, which bootstraps.
 *
 * <p>Members admit nobody until every founding range has elected a leader. Before that, the
 * applicant may be a founder that a range cannot start without, and only the bootstrap plan says
 * so.
 */
public final class JoinService {
  /** What the applicant takes the receiver for. */
  private enum Role {
    BOOTSTRAPPER,
    /** It is asked in the first seed's place. */
    PROXY,
    OTHER
  }

  /**
   * @param wantsPlan the applicant is a seed that has no copy of the bootstrap plan
   */
  private record Application(Member applicant, Role receiver, boolean wantsPlan) {}

  /**
   * @param empty it comes from a node that belongs to no cluster
   * @param needsSeeds it comes from a lone node whose settings must name another before it can grow
   */
  private record ApplicationReply(
      boolean empty,
      @Nullable JoinResponse admission,
      boolean needsSeeds,
      @Nullable BootstrapPlan plan) {}

  private static final Logger LOG = LoggerFactory.getLogger(JoinService.class);
  private static final RpcMethod<Application, ApplicationReply> APPLY =
      new RpcMethod<>("apply", Application.class, ApplicationReply.class);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final double PAUSE_GROWTH = 0.05;
  private static final long LONGEST_PAUSE_MILLIS = 3_500;
  private static final long TIMEOUT_MILLIS = 20_000;
  private static final long PASS_TIMEOUT_MILLIS = 1_000;
  private static final long WARNING_MILLIS = 10_000;

  private final Environment environment;
  private final BootstrapSettings bootstrap;
  private final RpcEndpoint rpc;
  private final NodeFile file;
  private final Bootstrapper bootstrapper;
  private final Member self;
  private final Sightings sightings;
  private final List<String> seeds;
  private final SeedSelector seedSelector;

  private final Set<String> asked = new HashSet<>();
  private final Set<String> answered = new HashSet<>();
  private Consumer<JoinResponse> admitted = _ -> {};
  private Supplier<@Nullable JoinResponse> joinResponse = () -> null;
  private BooleanSupplier mayAdmit = () -> true;
  private @Nullable String needsSeeds;
  private boolean isSeed;

  /** Blocks to read the bootstrap plan. */
  public JoinService(
      Environment environment,
      BootstrapSettings bootstrap,
      PeerTransport transport,
      RpcEndpoint rpc,
      NodeFile file)
      throws IOException {
    this.environment = environment;
    this.bootstrap = bootstrap;
    this.rpc = rpc;
    this.file = file;
    this.self = file.content().self();
    this.sightings = new Sightings(environment.clock(), rpc, self);
    this.bootstrapper = new Bootstrapper(environment, bootstrap, file.content(), sightings);
    long startedMillis = environment.clock().monotonicMillis();
    this.seeds = bootstrap.seeds().isEmpty() ? List.of(self.peer()) : bootstrap.seeds();
    this.isSeed = seeds.contains(self.peer());
    // Earlier releases did not note that a node was alone.
    if (file.content().wasAlone() || bootstrapper.hasFoundedAlone()) {
      requireWitnessOfGrowth();
    }
    this.seedSelector =
        new SeedSelector(seeds, bootstrap.founders(), environment.random(), startedMillis);
    rpc.serveGuests(APPLY, (_, application, reply) -> receive(application, reply));
    transport.listenToSightings(
        (sender, to) -> {
          if (!isMember()) {
            sightings.heard(sender, to);
          }
        });
  }

  /**
   * Gives the response once it is durable, which may be at once.
   *
   * @param responseForJoiners the response for a later node, or null while the founding is
   *     incomplete
   * @param mayAdmitNodes false while this is a lone node that no seed could tell of growth
   */
  public void start(
      Consumer<JoinResponse> onAdmitted,
      Supplier<@Nullable JoinResponse> responseForJoiners,
      BooleanSupplier mayAdmitNodes) {
    mayAdmit = mayAdmitNodes;
    admitted = onAdmitted;
    joinResponse = responseForJoiners;
    JoinResponse saved = file.content().admission();
    if (saved != null) {
      admitted.accept(saved);
    } else {
      long firstPause = FIRST_PAUSE_MILLIS + bootstrap.founders();
      Retry.run(
          environment.timers(),
          Retry.Policy.backingOff(firstPause, PAUSE_GROWTH, LONGEST_PAUSE_MILLIS),
          this::apply);
      environment.timers().after(WARNING_MILLIS, this::warnUnlessJoined);
    }
  }

  /**
   * Earlier releases did not note that a cluster had shrunk to one node. The directory can tell
   * that it may have, and a fellow founder that is still a member shows that it did not.
   */
  public void requireWitnessOfEarlierGrowth(DirectoryService directory) {
    boolean mayHaveBeenAlone =
        directory.onceAlone().stream()
            .anyMatch(then -> then.id() == self.id() && then.format() < ClusterFormat.RELEASE_0_5);
    boolean hasFellowFounder =
        directory.memberIds().anyMatch(id -> id != self.id() && isFounder(id));
    if (mayHaveBeenAlone && !hasFellowFounder) {
      try {
        requireWitnessOfGrowth();
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }

  /** A copy of this folder from when it was alone knows no other node, so the settings must. */
  private void requireWitnessOfGrowth() throws IOException {
    List<Member> others = file.content().others();
    if (!others.isEmpty() && seeds.equals(List.of(self.peer()))) {
      throw new IOException(
          ("the cluster has grown from this node, so its seeds must name another: only then can a"
                  + " disk from when it was alone find out that it is old. Start it with seeds=%s,%s")
              .formatted(self.peer(), others.getFirst().peer()));
    }
  }

  private boolean isFounder(long node) {
    JoinResponse own = file.content().admission();
    return bootstrapper.responseFor(node) != null
        || (own != null && own.founded().stream().anyMatch(group -> group.voters().contains(node)));
  }

  private boolean isMember() {
    return file.content().admission() != null;
  }

  private void apply(Retry retry) {
    if (isMember()) {
      return;
    }
    long now = environment.clock().monotonicMillis();
    String chosen = seedSelector.next(now);
    if (isSeed) {
      seeds.forEach(seed -> applyTo(seed, roleOf(seed, Role.OTHER)));
    } else if (chosen != null) {
      applyTo(chosen, roleOf(chosen, Role.PROXY));
    }
    String sighted = sightings.ownCluster();
    if (sighted != null) {
      applyTo(sighted, Role.OTHER);
    }
    retry.again();
  }

  private void applyTo(String address, Role role) {
    asked.add(address);
    rpc.callAddress(
        address,
        APPLY,
        new Application(self, role, isSeed && !bootstrapper.hasFounded()),
        TIMEOUT_MILLIS,
        response -> {
          if (response == null || isMember()) {
            return;
          }
          answered.add(address);
          if (response.needsSeeds() && !address.equals(needsSeeds)) {
            needsSeeds = address;
            warnOfLoneNode(address);
          }
          seedSelector.answered(address, environment.clock().monotonicMillis());
          bootstrapper.seedAnswered(address, response.empty());
          if (response.plan() != null) {
            bootstrapper.keepCopy(response.plan());
          }
          JoinResponse admission = response.admission();
          if (admission != null) {
            file.save(
                admission, false, false, SharedSettings.EMPTY, () -> admitted.accept(admission));
          }
        });
  }

  private Role roleOf(String seed, Role unlessFirst) {
    if (bootstrap.founders() == 0) {
      return Role.OTHER;
    }
    return seed.equals(seeds.getFirst()) ? Role.BOOTSTRAPPER : unlessFirst;
  }

  private void receive(Application application, Consumer<@Nullable ApplicationReply> reply) {
    // The seeds' list may have another name for this node's address.
    isSeed |= application.receiver() != Role.OTHER;
    if (application.receiver() != Role.PROXY) {
      reply.accept(judge(application));
      return;
    }
    rpc.callAddress(
        seeds.getFirst(),
        APPLY,
        new Application(application.applicant(), Role.BOOTSTRAPPER, false),
        PASS_TIMEOUT_MILLIS,
        forwarded -> {
          JoinResponse admission = forwarded == null ? null : forwarded.admission();
          boolean isFounder = admission != null && !admission.founded().isEmpty();
          reply.accept(isFounder ? forwarded : judge(application));
        });
  }

  private ApplicationReply judge(Application application) {
    if (!isMember() && !bootstrapper.hasFounded()) {
      if (application.receiver() == Role.BOOTSTRAPPER) {
        bootstrapper.apply(application.applicant(), self);
      }
      return new ApplicationReply(true, null, false, null);
    }
    BootstrapPlan plan =
        application.wantsPlan() && joinResponse.get() == null ? bootstrapper.planForSeeds() : null;
    JoinResponse asFounder = responseForFounder(application.applicant().id());
    if (asFounder != null) {
      return new ApplicationReply(false, asFounder, false, plan);
    }
    return mayAdmit.getAsBoolean()
        ? new ApplicationReply(false, joinResponse.get(), false, plan)
        : new ApplicationReply(false, null, seeds.size() == 1, plan);
  }

  /** The first seed may have lost the plan with its disk before it had told everybody. */
  private @Nullable JoinResponse responseForFounder(long applicant) {
    JoinResponse planned = bootstrapper.responseFor(applicant);
    JoinResponse own = file.content().admission();
    if (own == null) {
      return bootstrapper.awaitsACopy() ? null : planned;
    } else if (planned != null && planned.cluster() == own.cluster()) {
      return planned;
    }
    return own.isAlsoFor(applicant) ? own : null;
  }

  private void warnOfLoneNode(String address) {
    LOG.error(
        "The node at {} is a cluster of one, and admits nobody until its seeds name another node."
            + " Restart it with seeds={},{}",
        address,
        address,
        self.peer());
  }

  private void warnUnlessJoined() {
    if (!isMember()) {
      needsSeeds = null;
      LOG.warn(
          "Not in a cluster yet. Silent seeds: {}. {} of {} founders have applied here",
          seeds.stream().filter(seed -> asked.contains(seed) && !answered.contains(seed)).toList(),
          bootstrapper.applicants(),
          bootstrap.founders());
      asked.clear();
      answered.clear();
      environment.timers().after(WARNING_MILLIS, this::warnUnlessJoined);
    }
  }
}
