package io.tallyhall.simulation.world;

import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded choices, in the shapes that the simulation needs. */
public record SeededRandom(SplittableRandom random) {
  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Uniform, with both ends included. */
  public long between(long low, long high) {
    return random.nextLong(low, high + 1);
  }

  /** As likely to fall in one power of ten as in another. */
  public long scaleBetween(long low, long high) {
    return (long) (low * StrictMath.pow((double) high / low, random.nextDouble()));
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  public int pickInt(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** Each choice with the given probability, in their order. */
  public <T> List<T> some(Collection<T> choices, double probability) {
    return choices.stream().filter(_ -> chance(probability)).toList();
  }
}
