package io.tallyhall.api;

import java.util.List;

/** The alerts that came with cluster format 8. A node of 0.7.0 cannot even decode them. */
public final class NewAlerts {
  public static final int FORMAT = 8;
  public static final String AWAIT_UPGRADE =
      "busy: these alerts need every node of the cluster to run release 0.8.0 or later";

  private NewAlerts() {}

  public static boolean areIn(Request request) {
    if (request instanceof Request.PutLimit put) {
      return areIn(List.of(put.terms()));
    }
    return request instanceof PlanChange change
        && change.action() instanceof PlanChange.Put put
        && areIn(put.content().limits());
  }

  private static boolean areIn(List<PlanLimit> limits) {
    return limits.stream().anyMatch(it -> !it.spec().equals(it.spec().asFormat7()));
  }
}
