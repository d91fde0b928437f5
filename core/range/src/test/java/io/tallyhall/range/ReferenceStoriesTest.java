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

  @Test
  void aRefundFindsALimitThatWasPutInItsKeysMillisecond() {
    assertAgrees(
        """
        change to plan [tokens 200/2h]
        change to plan [tokens 700/2h, cap 1600 for life]
        AT_ONCE
        charge k 500
        refund k
        """);
  }

  @Test
  void aPutBehindADueAnchorGetsThatAnchorsPeriod() {
    assertAgrees(
        """
        change to plan [tokens 0/1h]
        change to anchor 23:40 from 01:00
        wait until 01:00, HOME_AWAY
        EARLY
        replace tokens 400/1h soft
        reserve k 200 until 01:40
        """);
  }

  @Test
  void aRefundTellsWorkBeforeADueCutFromOverageAfterIt() {
    assertAgrees(
        """
        change to plan [tokens 330 for life]
        SPLIT
        change to plan [tokens 0 for life] from 00:10
        charge k1 290
        wait until 00:10, LAST_RANGE_AWAY
        EARLY
        record k2 630
        refund k1
        """);
  }

  @Test
  void aSuccessorSharesAPeriodThatNobodyHasRead() {
    assertAgrees(
        """
        change to plan [tokens 870/1h]
        wait until 02:10
        change to plan [tokens 870/1h soft]
        reserve k 200 until 04:30
        replace tokens 870/1h
        """);
  }

  @Test
  void aRefundLeavesNoCutSizeToASoftHold() {
    assertAgrees(
        """
        change to plan [tokens 700/1h soft]
        grant g5 200 expires 02:50
        reserve k9 300 until 02:49:55
        record k11 100
        put tokens 0/1h soft
        grant g6 200 expires never
        refund k11
        """);
  }

  @Test
  void aDeletionBeforeTheWalletOpensClosesNoSpan() {
    assertAgrees(
        """
        change to plan [cap 900/1h soft]
        reserve k9 700 until 03:50
        delete cap
        put cap 500/1h soft rollover 40000
        reserve k12 600 until 03:40
        change to anchor 23:40
        put cap 400/1h soft
        commit k12 700
        """);
  }

  @Test
  void aHoldAcrossTwoPeriodsAddsNothingToAFullBalance() {
    assertAgrees(
        """
        change to plan [tokens 200/1h rollover 200]
        charge k1 100
        reserve k2 50 until 03:00
        wait until 02:10
        charge k3 300
        release k2
        """);
  }

  @Test
  void whatSoftHoldsYieldGoesStraightToTheDebt() {
    assertAgrees(
        """
        change to plan [tokens 400/1h soft rollover 600]
        grant g1 200 expires never
        record k1 100
        grant g2 200 expires never
        wait until 01:00
        reserve k4 600 until 03:00
        take back g1
        reserve k7 200 until 01:40
        grant g3 200 expires 02:00
        charge k9 400
        report k7 400 final
        refund k7
        """);
  }
}
