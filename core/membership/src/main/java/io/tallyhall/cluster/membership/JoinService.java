package io.tallyhall.cluster.membership;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.cluster.directory.SharedSettings;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.net.PeerTransport;
import io.tallyhall.cluster.net.Retry;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.platform.Environment;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How a node gets into a cluster, and later lets others in. An empty node applies to one seed, and
 * to any cluster member that looks for its name at its address, until one admits it. Seeds apply to
 * every seed, and pass applications on to the first seed, which founds a cluster if an application
 * brings the order to.
 *
 * <p>Members admit nobody until every founding range has elected a leader. Before that, the
 * applicant may be a founder that a range cannot start without, and only the bootstrap plan says
 * so.
 *
 * <p>A node's first lane applies for all of it. The others follow that in, and ask the seeds only
 * for their part in a founding.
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
   * @param receiver release 0.5.0's role, by which it would count the applicant as a founder
   * @param role null from release 0.5.0, whose nodes found nothing with this one's
   * @param order how many founders the applicant was told to found a cluster of; 0 if it was not
   * @param lanes all of the applicant's node; empty from release 0.5.0
   */
  private record Application(
      Member applicant,
      Role receiver,
      @Nullable Role role,
      int order,
      @Nullable Purpose purpose,
      List<Member> lanes) {
    Application {
      lanes = lanes.isEmpty() ? List.of(applicant) : lanes;
    }

    static Application of(
        Member applicant, List<Member> lanes, Role role, int order, @Nullable Purpose purpose) {
      return new Application(applicant, Role.OTHER, role, order, purpose, lanes);
    }
  }

  /**
   * @param empty it comes from a node that belongs to no cluster
   * @param waitsFor why there is no admission; empty if the node has nothing to say
   */
  private record ApplicationReply(
      boolean empty, @Nullable JoinResponse admission, String waitsFor) {}

  private record Obstacle(String waitsFor, long toldMillis) {}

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
  private final AddressBook book;
  private final RpcEndpoint rpc;
  private final NodeFile file;
  private final Siblings siblings;
  private final Member self;
  private final Sightings sightings;
  private final List<String> seeds;
  private final SeedSelector seedSelector;
  private final Charter charter;
  private final Bootstrapper bootstrapper;

  private Consumer<JoinResponse> admitted = _ -> {};
  private Supplier<@Nullable JoinResponse> joinResponse = () -> null;
  private BooleanSupplier mayBecomeSingle = () -> false;
  private boolean isSeed;
  private @Nullable Obstacle toJoining;
  private @Nullable Obstacle toFounding;

  /** Blocks to read the bootstrap plan. */
  public JoinService(
      Environment environment,
      BootstrapSettings bootstrap,
      PeerTransport transport,
      AddressBook book,
      RpcEndpoint rpc,
      NodeFile file,
      Siblings siblings)
      throws IOException {
    this.environment = environment;
    this.bootstrap = bootstrap;
    this.book = book;
    this.rpc = rpc;
    this.file = file;
    this.siblings = siblings;
    this.self = file.content().self();
    this.sightings = new Sightings(environment.clock(), rpc, self);
    this.seeds = bootstrap.seeds().isEmpty() ? List.of(self.peer()) : bootstrap.seeds();
    this.isSeed = seeds.contains(self.peer());
    this.charter = new Charter(environment, rpc, file, seeds);
    this.bootstrapper = new Bootstrapper(environment, bootstrap, self, sightings, charter);
    this.seedSelector = new SeedSelector(seeds, bootstrap.founders(), environment.random(), now());
    rpc.serveGuests(APPLY, (_, application, reply) -> receive(application, reply));
    transport.listenToSightings(
        (sender, to) -> {
          if (!isMember() && self.lane() == 0) {
            sightings.heard(sender, to);
          }
        });
  }

  /**
   * Gives the response once it is durable, which may be at once.
   *
   * @param responseForJoiners the response for a later node, or null while the founding is
   *     incomplete
   * @param mayBeSingle true while the folder may be that of an earlier release's single cluster
   */
  public void start(
      Consumer<JoinResponse> onAdmitted,
      Supplier<@Nullable JoinResponse> responseForJoiners,
      BooleanSupplier mayBeSingle) {
    mayBecomeSingle = mayBeSingle;
    admitted = onAdmitted;
    joinResponse = responseForJoiners;
    JoinResponse saved = file.content().admission();
    if (saved != null) {
      admitted.accept(saved);
    } else if (self.lane() > 0) {
      Retry.run(
          environment.timers(),
          Retry.Policy.every(FIRST_PAUSE_MILLIS + bootstrap.founders()),
          this::followFirstLane);
    } else {
      long firstPause = FIRST_PAUSE_MILLIS + bootstrap.founders();
      Retry.run(
          environment.timers(),
          Retry.Policy.backingOff(firstPause, PAUSE_GROWTH, LONGEST_PAUSE_MILLIS),
          retry -> {
            if (!isMember()) {
              apply(bootstrap.foundsUnasked() ? bootstrap.founders() : 0, Purpose.TEST);
              retry.again();
            }
          });
      environment.timers().after(WARNING_MILLIS, this::warnUnlessJoined);
    }
    charter.start(() -> enter(charter.responseFor(self.id())));
  }

  /** Applies once, with an operator's order. It is kept nowhere, so it can found nothing later. */
  void orderFounding(ClusterKind kind, Purpose purpose) {
    int replicated =
        Math.max(ClusterKind.FEWEST_REPLICATED, Math.max(bootstrap.founders(), seeds.size()));
    apply(kind == ClusterKind.SINGLE ? 1 : replicated, purpose);
  }

  boolean hasOtherSeeds() {
    return !seeds.equals(List.of(self.peer()));
  }

  /** What this node waits for, while it is in no cluster. */
  public String waitsFor() {
    return describe(toJoining);
  }

  /** Routine applications go on beside an order, and are only told to wait for one. */
  String orderWaitsFor() {
    return describe(toFounding);
  }

  private String describe(@Nullable Obstacle last) {
    return last != null && now() - last.toldMillis() < WARNING_MILLIS
        ? last.waitsFor()
        : "its seeds %s, which are silent or admit nobody yet".formatted(seeds);
  }

  private boolean isMember() {
    return file.content().admission() != null;
  }

  private void followFirstLane(Retry retry) {
    if (isMember()) {
      return;
    }
    enter(siblings.admissionOfANewLane());
    JoinResponse first = siblings.admission();
    // An earlier release's founding has no lanes, and its seeds would admit one as a node.
    if (first != null && first.foundingRanges() > 0 && first.purpose() != null) {
      Stream.of(self.nodeAddress(), seedSelector.next(now()))
          .filter(Objects::nonNull)
          .distinct()
          .forEach(address -> applyTo(address, Role.OTHER, 0, Purpose.USE));
    }
    retry.again();
  }

  private void apply(int order, Purpose purpose) {
    if (siblings.members().size() < siblings.count()) {
      return;
    }
    enter(charter.responseFor(self.id()));
    String chosen = seedSelector.next(now());
    if (isSeed) {
      seeds.forEach(seed -> applyTo(seed, roleOf(seed, Role.OTHER), order, purpose));
    } else if (chosen != null) {
      applyTo(chosen, roleOf(chosen, Role.PROXY), order, purpose);
    }
    String sighted = sightings.ownCluster();
    if (sighted != null) {
      applyTo(sighted, Role.OTHER, 0, purpose);
    }
  }

  private void applyTo(String address, Role role, int order, Purpose purpose) {
    rpc.callAddress(
        address,
        APPLY,
        Application.of(self, siblings.members(), role, order, purpose),
        TIMEOUT_MILLIS,
        response -> {
          if (response == null || isMember()) {
            return;
          }
          if (!response.waitsFor().isEmpty()) {
            toJoining = new Obstacle(response.waitsFor(), now());
            toFounding = order > 0 ? toJoining : toFounding;
          }
          seedSelector.answered(address, now());
          bootstrapper.seedAnswered(address, response.empty());
          enter(response.admission());
        });
  }

  private void enter(@Nullable JoinResponse admission) {
    JoinResponse first = siblings.admission();
    if (admission != null
        && !isMember()
        && (first == null || first.cluster() == admission.cluster())) {
      file.save(admission, false, false, SharedSettings.EMPTY, () -> admitted.accept(admission));
    }
  }

  /** A node that has one plan must not be drawn into another. */
  private Role roleOf(String seed, Role unlessFirst) {
    if (charter.hasPlan()) {
      return Role.OTHER;
    }
    return seed.equals(seeds.getFirst()) ? Role.BOOTSTRAPPER : unlessFirst;
  }

  private void receive(Application application, Consumer<@Nullable ApplicationReply> reply) {
    // The seeds' list may have another name for this node's address.
    isSeed |= application.role() == Role.BOOTSTRAPPER || application.role() == Role.PROXY;
    if (mayMislead(application.applicant())) {
      // Silence makes the applicant ask another seed.
      reply.accept(null);
      return;
    } else if (application.role() != Role.PROXY || isMember() || charter.hasPlan()) {
      reply.accept(judge(application));
      return;
    }
    rpc.callAddress(
        seeds.getFirst(),
        APPLY,
        Application.of(
            application.applicant(),
            application.lanes(),
            Role.BOOTSTRAPPER,
            application.order(),
            application.purpose()),
        PASS_TIMEOUT_MILLIS,
        forwarded -> reply.accept(forwarded == null ? judge(application) : forwarded));
  }

  /**
   * A folder from before an adoption hears no member, and would lead a new node into a cluster that
   * is gone. One that replaces a lost member cannot wait, since no other may be left to hear.
   */
  private boolean mayMislead(Member applicant) {
    List<Member> others = file.content().others();
    return !others.isEmpty()
        && !book.hasHeardAnybody()
        && others.stream().noneMatch(other -> other.name().equals(applicant.name()))
        && charter.responseFor(applicant.id()) == null;
  }

  private ApplicationReply judge(Application application) {
    Member applicant = application.applicant();
    if (!isMember() && !charter.hasPlan()) {
      Purpose purpose = requireNonNullElse(application.purpose(), Purpose.USE);
      boolean convenes = application.role() == Role.BOOTSTRAPPER;
      return new ApplicationReply(
          true,
          null,
          convenes ? bootstrapper.apply(application.lanes(), application.order(), purpose) : "");
    }
    JoinResponse asFounder = charter.responseFor(applicant.id());
    if (asFounder != null || !isMember() || applicant.lane() > 0) {
      return new ApplicationReply(false, asFounder, Charter.BEING_STORED);
    }
    if (file.content().kind() == ClusterKind.SINGLE || mayBecomeSingle.getAsBoolean()) {
      return new ApplicationReply(
          false,
          null,
          "another cluster: that of %s is single, and admits nobody. To grow it, restore its backup into a new one"
              .formatted(self.name()));
    }
    return new ApplicationReply(false, joinResponse.get(), "the end of the cluster's founding");
  }

  private void warnUnlessJoined() {
    if (!isMember()) {
      LOG.warn("Not in a cluster yet. This node waits for {}", waitsFor());
      environment.timers().after(WARNING_MILLIS, this::warnUnlessJoined);
    }
  }

  private long now() {
    return environment.clock().monotonicMillis();
  }
}
