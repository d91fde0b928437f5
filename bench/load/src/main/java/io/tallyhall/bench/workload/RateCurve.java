package io.tallyhall.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Arrivals a second over time: points joined by straight lines, and flat beyond the ends. */
public final class RateCurve {
  private final double[] times;
  private final double[] rates;

  /** Padded so that the points cover every instant of any run. */
  private RateCurve(List<double[]> points) {
    Checks.that(!points.isEmpty(), "rate needs at least one point");
    List<double[]> all = new ArrayList<>(points);
    all.addFirst(new double[] {0, points.getFirst()[1]});
    all.add(new double[] {Math.max(Checks.MAX_SECONDS, points.getLast()[0]), points.getLast()[1]});
    times = all.stream().mapToDouble(point -> point[0]).toArray();
    rates = all.stream().mapToDouble(point -> point[1]).toArray();
    for (int i = 1; i < times.length; i++) {
      Checks.that(times[i - 1] <= times[i], "rate's times must not go back");
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static RateCurve of(JsonNode json) {
    String rule = "rate is a number or [[time, rate], ...]";
    Checks.that(json.isNumber() || json.isArray(), rule);
    return new RateCurve(
        json.isNumber()
            ? List.of(new double[] {0, Distribution.number(json)})
            : json.valueStream().map(point -> Distribution.numbers(point, 2, rule)).toList());
  }

  /** That rate between two times, and none outside. */
  public static RateCurve burst(double fromS, double toS, double rate) {
    return new RateCurve(
        List.of(
            new double[] {fromS, 0},
            new double[] {fromS, rate},
            new double[] {toS, rate},
            new double[] {toS, 0}));
  }

  /** From nothing up to this curve's peak at that time, and flat after. */
  RateCurve rampedUp(double toS) {
    return new RateCurve(List.of(new double[] {0, 0}, new double[] {toS, peak()}));
  }

  public double at(double atS) {
    int segment = 1;
    while (segment < times.length - 1 && times[segment] <= atS) {
      segment++;
    }
    return rate(segment, atS);
  }

  public double peak() {
    return Arrays.stream(rates).max().orElse(0);
  }

  /** The expected number of arrivals between two times. */
  public double arrivals(double fromS, double toS) {
    double sum = 0;
    for (int i = 1; i < times.length; i++) {
      double start = Math.max(fromS, times[i - 1]);
      double end = Math.min(toS, times[i]);
      if (start < end) {
        sum += (end - start) * rate(i, (start + end) / 2);
      }
    }
    return sum;
  }

  /** The time by which that many more arrivals are expected, or infinity. */
  public double after(double fromS, double arrivals) {
    double left = arrivals;
    for (int i = 1; i < times.length; i++) {
      double start = Math.max(fromS, times[i - 1]);
      if (start < times[i]) {
        double rate = rate(i, start);
        double available = (times[i] - start) * (rate + rates[i]) / 2;
        if (left < available) {
          double root = Math.sqrt(Math.max(0, rate * rate + 2 * slope(i) * left));
          return left == 0 ? start : start + 2 * left / (rate + root);
        }
        left -= available;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private double rate(int segment, double atS) {
    return rates[segment - 1] + slope(segment) * (atS - times[segment - 1]);
  }

  private double slope(int segment) {
    return (rates[segment] - rates[segment - 1]) / (times[segment] - times[segment - 1]);
  }
}
