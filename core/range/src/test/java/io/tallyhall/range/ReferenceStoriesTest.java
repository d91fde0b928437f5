package io.tallyhall.range;

import static io.tallyhall.range.AgainstReferenceTest.assertAgrees;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shrunk stories in which the ledger has differed from the reference. */
class ReferenceStoriesTest {
  @Test
  void sizeThatAHoldCallsBackAndFreesRollsOverAgain() {
    assertAgrees(
        """
        change to plan [tokens 670/1h rollover 510]
        reserve k 10 until 02:20
        wait until 01:10
        report k 40 hold 670
        report k 170 final
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aSplitWorkspacesHoldsEndInOrderAfterAnOutage() {
    assertAgrees(
        """
        change to plan [tokens 1000/1h]
        reserve k1 200 until 00:30
        reserve k3 100 until 00:29:55
        report k3 300
        SPLIT
        grant g4 800 expires never
        reserve k11 800 until 00:39:55
        grant g5 300 expires never
        wait until 00:30, DOWN
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aChargeRightAfterAnOutageWaitsForExpiredHolds() {
    assertAgrees(
        """
        change to plan [tokens 490/1h]
        reserve k3 80 until 00:30
        report k3 580
        wait until 00:40, DOWN
        EARLY
        charge k8 50
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void aRefundFindsALimitThatWasReplacedInItsKeysMillisecond() {
    assertAgrees(
        """
        change to plan [tokens 400/1h soft]
        record k 600
        AT_ONCE
        replace tokens 1000/1h
        refund k
        """);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void takingBackAGrantThatIsUsedUpChangesNoOtherGrant() {
    assertAgrees(
        """
        change to plan [tokens 0/1h]
        grant g1 180
        record k4 740
        wait until 01:10
        grant g2 160
        grant g3 260 expires never
        reserve k7 390 until 03:00
        take back g1
        record k10 170
        """);
  }
}
