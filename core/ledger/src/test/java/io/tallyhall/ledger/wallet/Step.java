package io.tallyhall.ledger.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One step of a story, such as {@code charge a 500} or {@code put 1000 rollover=5000}. The verbs
 * {@code left}, {@code row}, {@code bills} and {@code take} assert. {@code row} is about the latest
 * period, unless it gives an index.
 */
record Step(List<String> words, Map<String, Long> named) {
  static final String LIMIT = "tokens";

  static Step of(String text) {
    List<String> all = List.of(text.strip().split(" +", -1));
    return new Step(
        all.stream().filter(word -> !word.contains("=")).toList(),
        all.stream()
            .map(word -> word.split("=", -1))
            .filter(pair -> pair.length == 2)
            .collect(Collectors.toMap(pair -> pair[0], pair -> Long.valueOf(pair[1]))));
  }

  void playIn(Shop shop) {
    Till till = shop.till(LIMIT);
    switch (words.getFirst()) {
      case "at" -> shop.passTo(number(1));
      case "put", "replace" -> put(shop);
      case "delete" -> shop.delete();
      case "cancel" -> {
        shop.delete();
        till.gathered().endAllCredit(shop.nextSpan());
      }
      case "grant" -> {
        Long expiresAtMs = named("plain") == 1 ? null : numberOr(3, Answer.NEVER);
        till.gathered().grant(new Grant(key(), number(2), expiresAtMs, 0), shop.nextSpan());
      }
      case "take" -> {
        long unspent = till.gathered().takeBack(key(), shop.nextSpan());
        assertThat(unspent).isEqualTo(numberOr(2, unspent));
      }
      case "charge" -> {
        assertThat(shop.fits(number(2))).as("fits").isTrue();
        shop.record(key(), number(2));
      }
      case "record" -> shop.record(key(), number(2));
      case "reserve" -> shop.reserve(key(), number(2), numberOr(3, 1_000));
      case "grow" -> shop.grow(key(), number(2));
      case "report" -> shop.report(key(), number(2));
      case "commit" -> shop.commit(key(), number(2));
      case "release" -> shop.end(key(), 0);
      case "refund" -> shop.refund(key(), numberOr(2, Long.MAX_VALUE));
      case "forget" -> shop.forgetKeys();
      case "left" -> assertThat(till.left()).isEqualTo(named);
      case "row" ->
          assertThat(figures(till.rows().get((int) numberOr(1, till.periods.size() - 1))))
              .containsAllEntriesOf(named);
      case "bills" ->
          named.forEach(
              (name, bill) ->
                  assertThat(shop.till(name).billed() - shop.till(name).refunded).isEqualTo(bill));
      default -> throw new IllegalArgumentException(toString());
    }
    shop.endStep();
  }

  private void put(Shop shop) {
    String name = words.size() > 2 ? words.get(2) : LIMIT;
    var spec =
        new Shop.Spec(
            name, number(1), named("lifetime") == 1, named("soft") == 1, named("rollover"));
    shop.anchorMs = named.getOrDefault("anchor", shop.anchorMs);
    if (named("from") > 0) {
      shop.putAt(spec, named("from"));
    } else if (words.getFirst().equals("replace")) {
      shop.replace(spec);
    } else {
      shop.put(spec);
    }
  }

  private static Map<String, Long> figures(Reading row) {
    return Map.of(
        "limit", row.limit(),
        "used", row.used(),
        "held", row.held(),
        "overage", row.overage(),
        "remaining", Math.max(0, row.limit() - row.used() - row.held() - row.overage()),
        "final", row.isFinal() ? 1L : 0L);
  }

  private String key() {
    return words.get(1);
  }

  private long named(String name) {
    return named.getOrDefault(name, 0L);
  }

  private long number(int index) {
    return Long.parseLong(words.get(index));
  }

  private long numberOr(int index, long otherwise) {
    return index < words.size() ? number(index) : otherwise;
  }
}
