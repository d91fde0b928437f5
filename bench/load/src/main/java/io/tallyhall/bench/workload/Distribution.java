package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Whole numbers drawn at random: capped at the maximum, then rounded up. */
public final class Distribution {
  private static final int DRAWS_FOR_MEAN = 500_000;
  private static final double LARGEST = 1e15;

  private interface Shape {
    double draw(RandomGenerator random);
  }

  private final Shape shape;

  private Distribution(Shape shape) {
    this.shape = shape;
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Distribution of(JsonNode json) {
    return new Distribution(shape(json));
  }

  public long draw(RandomGenerator random) {
    return (long) Math.ceil(shape.draw(random));
  }

  /** Estimated from the same draws every time, so that all processes agree on it. */
  public double mean() {
    RandomGenerator random = new SplittableRandom(0);
    return IntStream.range(0, DRAWS_FOR_MEAN).mapToDouble(_ -> draw(random)).sum() / DRAWS_FOR_MEAN;
  }

  private static Shape shape(JsonNode json) {
    if (json.isNumber()) {
      double constant = number(json);
      return _ -> constant;
    }
    String kind = json.isObject() && json.size() == 1 ? json.fieldNames().next() : "";
    return switch (kind) {
      case "uniform" -> {
        double[] p = numbers(json.get(kind), 2, "uniform takes [low, high]");
        Checks.that(p[0] <= p[1], "uniform's low must not exceed its high");
        yield random -> p[0] + random.nextDouble() * (p[1] - p[0]);
      }
      case "lognormal" -> {
        double[] p = numbers(json.get(kind), 3, "lognormal takes [median, sigma, max]");
        yield random -> Math.min(p[2], p[0] * Math.exp(p[1] * random.nextGaussian()));
      }
      case "pareto" -> {
        double[] p = numbers(json.get(kind), 3, "pareto takes [min, alpha, max]");
        Checks.that(p[1] > 0, "pareto's alpha must be above 0");
        yield random -> Math.min(p[2], p[0] * Math.exp(random.nextExponential() / p[1]));
      }
      case "choice" -> choice(json.get(kind));
      default ->
          throw new IllegalArgumentException(
              "a distribution is a number, or one of uniform, lognormal, pareto and choice");
    };
  }

  private static Shape choice(JsonNode options) {
    String rule = "choice takes [[weight, distribution], ...] with some weight above 0";
    Checks.that(options.isArray(), rule);
    double[] weights = new double[options.size()];
    Shape[] shapes = new Shape[options.size()];
    for (int i = 0; i < options.size(); i++) {
      Checks.that(options.get(i).isArray() && options.get(i).size() == 2, rule);
      weights[i] = number(options.get(i).get(0));
      shapes[i] = shape(options.get(i).get(1));
    }
    Weights picker = new Weights(weights);
    Checks.that(picker.total() > 0, rule);
    return random -> shapes[picker.pick(random)].draw(random);
  }

  static double[] numbers(JsonNode list, int count, String rule) {
    Checks.that(list.isArray() && list.size() == count, rule);
    return list.valueStream().mapToDouble(Distribution::number).toArray();
  }

  static double number(JsonNode json) {
    Checks.that(json.isNumber(), json + " must be a number");
    Checks.within("each number", json.asDouble(), 0, LARGEST);
    return json.asDouble();
  }
}
