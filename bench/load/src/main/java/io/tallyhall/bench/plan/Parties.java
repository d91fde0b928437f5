package io.tallyhall.bench.plan;

import io.tallyhall.api.Party;
import io.tallyhall.api.SubjectKey;
import io.tallyhall.bench.workload.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The subjects and members that make a group's requests. Subject 0 is the busiest. */
public final class Parties {
  private final Group.@Nullable Subjects subjects;

  Parties(Group.@Nullable Subjects subjects) {
    this.subjects = subjects;
  }

  public Party pick(RandomGenerator random) {
    if (subjects == null) {
      return Party.NONE;
    }
    // The inverse of a power law's integral, since a table of millions of weights misses every
    // cache.
    double power = 1 - subjects.zipf();
    double span = Math.log1p(subjects.count());
    double share = random.nextDouble();
    double logRank =
        power == 0 ? share * span : Math.log1p(share * Math.expm1(power * span)) / power;
    int rank = (int) Math.min(Math.expm1(logRank), subjects.count() - 1);
    return party(rank, subjects.members() == 0 ? -1 : random.nextInt(subjects.members()));
  }

  public String keyOf(Party party, String id) {
    return subjects != null && subjects.ownKeys() ? SubjectKey.of(party, id) : id;
  }

  /** Those whose counters are audited: some of every degree of popularity. */
  public List<Party> followed() {
    List<Party> followed = new ArrayList<>();
    for (long rank = 0; subjects != null && rank < subjects.count(); rank = 2 * rank + 1) {
      followed.add(party(rank, subjects.members() == 0 ? -1 : 0));
    }
    return followed;
  }

  private static Party party(long subject, int member) {
    return Party.of("user_" + subject, member < 0 ? null : "key_" + member);
  }
}
