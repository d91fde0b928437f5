package io.tallyhall.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BeatTest {
  private static final long STEP_NANOS = 1_000_000;

  private double decisionShare;
  private double ioShare;
  private int paceMicros;
  private boolean singleCalls;
  private long decisionNanos;
  private long ioNanos;
  private long now;
  private Beat beat = beat(Beat.AUTOMATIC, 4);

  @Test
  void aLoneCallerIsNeverKeptWaiting() {
    decisionShare = 0.4;
    long gap = -1;
    for (int step = 0; step < 500; step++) {
      for (int call = 0; call < 20; call++) {
        beat.requestStarted();
        beat.requestAnswered();
      }
      gap = turn();
    }
    assertThat(gap).isZero();
    assertThat(beat.syncWaitNanos()).isZero();
    assertThat(beat.roundGapNanos()).isZero();
  }

  @Test
  void aBacklogOrAFullThreadOnAnyLanePressesTheNodeUntilItHasPassed() {
    Beat other = beat.ofAnotherLane();
    decisionShare = 0.6;
    gapAt(0);
    assertThat(other.isPressed(now)).isFalse();

    decisionShare = 1;
    gapAt(0);
    assertThat(other.isPressed(now)).isTrue();
    assertThat(other.isPressed(now + 1_000 * STEP_NANOS)).as("without another turn").isFalse();

    beat = beat(Beat.AUTOMATIC, 4);
    decisionShare = 0.2;
    for (int call = 0; call < 1_000; call++) {
      beat.requestStarted();
    }
    gapAt(0);
    assertThat(beat.isPressed(now)).isTrue();
  }

  @Test
  void theBeatLengthensAsTheMachineFills() {
    assertThat(gapAt(2)).as("too few requests to gather another").isZero();
    assertThat(gapAt(20)).isEqualTo(150_000);
    decisionShare = 0.4;
    ioShare = 0.4;
    assertThat(gapAt(20)).isBetween(500_000L, 600_000L);

    beat = beat(Beat.AUTOMATIC, 32);
    assertThat(gapAt(20)).isBetween(150_000L, 200_000L);
    beat = beat(Beat.AUTOMATIC, 1);
    assertThat(gapAt(20)).isEqualTo(1_000_000);
  }

  @Test
  void aFullDecisionThreadLengthensItOnAnyMachineAndEvenIfItOnlyFollows() {
    beat = beat(Beat.AUTOMATIC, 32);
    decisionShare = 0.75;
    assertThat(gapAt(0)).isBetween(500_000L, 600_000L);
    decisionShare = 1;
    assertThat(gapAt(0)).isBetween(1_950_000L, 2_000_000L);
    decisionShare = 0.1;
    assertThat(gapAt(0)).isZero();
  }

  @Test
  void idleCoresEndTheBeatUntilTheNodeOrItsMachineFills() {
    beat.machineUsed(0.3);
    decisionShare = 0.6;
    ioShare = 0.3;
    assertThat(gapAt(20)).isZero();

    ioShare = 0.9;
    assertThat(gapAt(20)).isPositive();
    ioShare = 0.3;
    assertThat(gapAt(20)).as("the beat itself may have made this room").isPositive();
    gapAt(20);
    assertThat(gapAt(20)).isZero();

    paceMicros = 8_000;
    assertThat(gapAt(20)).isPositive();
    paceMicros = 0;
    assertThat(gapAt(20)).isZero();

    beat.machineUsed(0.6);
    assertThat(gapAt(20)).isPositive();
  }

  @Test
  void manyPeersKeepABeatThoughCoresAreIdleButNotForAFewCalls() {
    beat.machineUsed(0.3);
    beat.setPeers(2);
    assertThat(gapAt(20)).isZero();
    beat.setPeers(4);
    assertThat(gapAt(20)).isEqualTo(300_000);
    beat.setPeers(30);
    assertThat(gapAt(20)).isEqualTo(600_000);
    assertThat(gapAt(1)).isZero();
  }

  @Test
  void singleHttpCallsGetABeatOnlyOnceTheMachineIsNearlyFull() {
    beat = beat(Beat.AUTOMATIC, 4);
    beat.machineUsed(0.7);
    decisionShare = 0.8;
    ioShare = 0.9;
    assertThat(gapAt(20)).isEqualTo(1_000_000);

    singleCalls = true;
    for (int i = 0; i < 5; i++) {
      gapAt(20);
    }
    assertThat(gapAt(20)).isZero();

    beat.machineUsed(0.9);
    assertThat(gapAt(20)).isBetween(150_000L, 990_000L);
  }

  @Test
  void callsThatWaitedForAPaceGetALongerBeat() {
    paceMicros = 8_000;
    assertThat(gapAt(20)).isBetween(990_000L, 1_010_000L);
    paceMicros = 0;
    assertThat(gapAt(20)).isEqualTo(150_000);
  }

  @Test
  void aTurnWaitsOnlyForASyncThatFitsWellIntoIt() {
    beat = beat(2_000, 4);
    assertThat(gapAt(20)).isEqualTo(2_000_000);
    syncsTake(300_000, 300_000, 50_000_000);
    assertThat(beat.syncWaitNanos()).isEqualTo(1_500_000);
    syncsTake(2_000_000);
    assertThat(beat.syncWaitNanos()).isZero();
  }

  @Test
  void anIoThreadReadsBetweenTurnsOnlyIfTheyAreFarApart() {
    assertThat(roundGapAt(200)).as("woken by each packet").isZero();
    assertThat(roundGapAt(500)).as("fewer rounds than turns").isGreaterThan(500_000);
    assertThat(roundGapAt(700)).as("and no more on a longer beat").isEqualTo(roundGapAt(500));
    assertThat(roundGapAt(2_000)).isBetween(1_000_001L, 1_999_999L);
  }

  private long roundGapAt(int turnMicros) {
    beat = beat(turnMicros, 4);
    gapAt(20);
    return beat.roundGapNanos();
  }

  private Beat beat(int turnMicros, int cores) {
    Beat made = new Beat(turnMicros, cores);
    made.watchDecisionThread(() -> decisionNanos);
    made.watchIoThread(() -> ioNanos);
    return made;
  }

  private void syncsTake(long... nanos) {
    for (int i = 0; i < 300; i++) {
      beat.syncTook(nanos[i % nanos.length]);
    }
  }

  private long gapAt(int requestsPerStep) {
    long gap = -1;
    for (int step = 0; step < 1_000; step++) {
      beat.requestsPaced(requestsPerStep, paceMicros);
      for (int call = 0; call < requestsPerStep; call++) {
        beat.requestStarted();
        if (singleCalls) {
          beat.httpRequestRead();
        }
      }
      gap = turn();
    }
    return gap;
  }

  private long turn() {
    now += STEP_NANOS;
    decisionNanos += (long) (decisionShare * STEP_NANOS);
    ioNanos += (long) (ioShare * STEP_NANOS);
    return beat.endTurn(now, now) - now;
  }
}
