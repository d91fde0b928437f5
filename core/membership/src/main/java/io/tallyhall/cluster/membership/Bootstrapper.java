package io.tallyhall.cluster.membership;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.platform.Environment;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Draws up a new cluster, on the first seed. It does so once an applicant brings an order to,
 * enough empty nodes have applied, and every seed has said that it is empty too.
 */
final class Bootstrapper {
  private static final Logger LOG = LoggerFactory.getLogger(Bootstrapper.class);
  private static final long APPLICATION_LIFE_MILLIS = 10_000;

  /** A lone seed has no other to ask, so it first listens for an old cluster's heartbeats. */
  private static final long LONE_SEED_WAIT_MILLIS = 1_500;

  private record Applicant(List<Member> lanes, long appliedMillis) {
    Member member() {
      return lanes.getFirst();
    }
  }

  private final Environment environment;
  private final BootstrapSettings bootstrap;
  private final Member self;
  private final Sightings sightings;
  private final Charter charter;
  private final long notBeforeMillis;
  private final LinkedHashMap<String, Applicant> applicants = new LinkedHashMap<>();
  private final Map<String, Boolean> seedIsEmpty = new HashMap<>();

  Bootstrapper(
      Environment environment,
      BootstrapSettings bootstrap,
      Member self,
      Sightings sightings,
      Charter charter) {
    this.environment = environment;
    this.bootstrap = bootstrap;
    this.self = self;
    this.sightings = sightings;
    this.charter = charter;
    this.notBeforeMillis = now() + (bootstrap.seeds().size() == 1 ? LONE_SEED_WAIT_MILLIS : 0);
  }

  void seedAnswered(String seed, boolean empty) {
    seedIsEmpty.put(seed, empty);
  }

  /**
   * Returns what the applicant waits for.
   *
   * @param order how many founders the applicant was told to found a cluster of; 0 if it was not
   */
  String apply(List<Member> lanes, int order, Purpose purpose) {
    Member applicant = lanes.getFirst();
    if (applicant.format() != self.format()) {
      // The first founder to be listed sets the cluster's format, which would shut an older one
      // out.
      return "the release of %s, since all founders must run the same".formatted(self.name());
    }
    long now = now();
    applicants.remove(applicant.name());
    applicants.put(applicant.name(), new Applicant(lanes, now));
    while (now - requireNonNull(applicants.firstEntry()).getValue().appliedMillis()
        > APPLICATION_LIFE_MILLIS) {
      applicants.pollFirstEntry();
    }
    String obstacle = obstacle(applicant, order);
    if (obstacle != null) {
      return obstacle;
    }
    List<Applicant> chosen =
        applicants.values().stream()
            .filter(each -> order != 1 || each.member().equals(self))
            .toList();
    List<Member> founders = chosen.stream().map(Applicant::member).toList();
    LOG.info("Founding a cluster of {} nodes", founders.size());
    charter.propose(
        BootstrapPlan.draw(founders, purpose, bootstrap, environment.random())
            .withLanes(chosen.stream().map(Applicant::lanes).toList()));
    return Charter.BEING_STORED;
  }

  private @Nullable String obstacle(Member applicant, int order) {
    Applicant own = applicants.get(self.name());
    List<String> doubtful =
        bootstrap.seeds().stream().filter(seed -> !seedIsEmpty.getOrDefault(seed, false)).toList();
    if (order == 0 || (order == 1 && !applicant.equals(self))) {
      return "a cluster to join or, if this is to be a new one, for `tallyhall init` or `restore`";
    } else if (!doubtful.isEmpty()) {
      return "the seeds %s, which are silent or already in a cluster".formatted(doubtful);
    } else if (own == null || !own.member().equals(self)) {
      return "%s, the first seed, to have the same seeds and a name of its own"
          .formatted(self.name());
    } else if (applicants.size() < order) {
      return "%d founders, of which %d have applied".formatted(order, applicants.size());
    } else if (now() < notBeforeMillis || sightings.forbidFounding()) {
      return "proof that no running cluster looks for " + self.name();
    }
    return null;
  }

  private long now() {
    return environment.clock().monotonicMillis();
  }
}
