package io.tallyhall.simulation.world;

/** Takes a share of a machine's time in random pieces, from now until it leaves. */
public final class Thief {
  private final World world;
  private final Machine machine;
  private final SeededRandom random;
  private final double share;
  private final long meanPieceNanos;
  private boolean gone;

  public Thief(World world, Machine machine, double share, long meanPieceNanos) {
    this.world = world;
    this.machine = machine;
    this.random = world.newRandom();
    this.share = share;
    this.meanPieceNanos = meanPieceNanos;
    take();
  }

  public void leave() {
    gone = true;
  }

  private void take() {
    if (!gone) {
      long piece = draw((double) meanPieceNanos);
      SimulatedProcess process = machine.process();
      // Another fault's pause must not end with this piece.
      if (process != null && !process.isPaused()) {
        world.after(piece, machine.pause());
      }
      world.after(piece + draw(meanPieceNanos * (1 - share) / share), this::take);
    }
  }

  private long draw(double meanNanos) {
    return 1 + (long) (meanNanos * random.random().nextExponential());
  }
}
