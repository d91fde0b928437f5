package io.tallyhall.ledger.wallet;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Picks steps that a shop can take. Amounts are small, so that sources often run out. */
record RandomSteps(Shop shop, SplittableRandom random, List<String> grants) {
  String next(String newKey) {
    long amount = random.nextInt(10);
    long soonMs = shop.nowMs + pick(List.of(10, 50, 1 + random.nextInt(150)));
    List<String> steps = new ArrayList<>();
    steps.add("at " + (shop.nowMs + pick(List.of(10, 10, 40, 120))));
    steps.add(change(soonMs));
    if (shop.hasLimit()) {
      steps.add("record %s %d".formatted(newKey, amount));
      steps.add(
          "grant %s %d %s"
              .formatted(newKey, amount + 1, pick(List.of("", "" + soonMs, "plain=1"))));
    }
    if (shop.fits(amount)) {
      String reserve = "reserve %s %d %d".formatted(newKey, amount, 10 * (1 + random.nextInt(30)));
      steps.addAll(List.of("charge %s %d".formatted(newKey, amount), reserve, reserve));
    }
    if (!shop.openHolds().isEmpty()) {
      String key = pick(shop.openHolds());
      steps.add(pick(List.of("commit ", "report ", "release ")) + key + " " + amount);
      steps.add((shop.mayGrow(key, amount) ? "grow " : "commit ") + key + " " + amount);
    }
    if (!shop.billedKeys().isEmpty()) {
      String key = pick(shop.billedKeys().reversed().stream().limit(4).toList());
      String late = shop.hasLimit() ? "report " + key + " " + amount : "forget";
      steps.add(
          pick(
              List.of(
                  "refund " + key, "refund " + key + " " + amount, pick(List.of(late, "forget")))));
    }
    if (!grants.isEmpty() && amount < 4) {
      steps.add("take " + pick(grants));
    }
    String step = pick(steps);
    if (step.startsWith("grant")) {
      grants.add(newKey);
    }
    return step;
  }

  private String change(long soonMs) {
    String terms =
        "%d rollover=%d soft=%d"
            .formatted(
                pick(List.of(0, 3, 10, 20)), pick(List.of(0, 8, 99)), pick(List.of(0, 0, 1)));
    String put = "put " + terms;
    String anchor = " anchor=" + pick(List.of(0, 30, 70));
    List<String> rare =
        List.of(
            put + anchor,
            put + " from=" + soonMs,
            put + " lifetime=1",
            "replace " + terms + anchor,
            pick(List.of("delete", "delete", "cancel")));
    return random.nextBoolean() ? put : pick(rare);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
