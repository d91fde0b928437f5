package io.tallyhall.range;

import static io.tallyhall.range.AgainstReferenceTest.assertAgrees;

import org.junit.jupiter.api.Test;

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
  void aReserveThatPassesAnExpiryPledgesWhatItWouldHaveAfterIt() {
    assertAgrees(
        """
        change to plan [tokens 790 for life]
        SPLIT
        grant g2 270 expires 00:20
        wait until 00:20, HOME_AWAY
        EARLY
        reserve k9 250 until 00:40
        record k10 580
        grant g5 340 expires 01:40
        """);
    assertAgrees(
        """
        change to plan [tokens 700/1h]
        SPLIT
        grant g1 100 expires 03:50
        put tokens 400/1h rollover 900
        change to anchor 22:40
        wait until 04:00, DOWN
        EARLY
        reserve k7 400 until 07:00
        charge k8 100
        """);
  }

  @Test
  void aSubjectsHoldGrowsOnlyIntoTheRoomOfALimitThatHasTurnedHard() {
    assertAgrees(
        """
        change to plan [users 500/1h each soft]
        reserve k 400 by bob until 00:30
        change to plan [users 700/1h each]
        report k 200 hold 701
        report k 200 hold 700
        commit k 700
        """);
  }

  @Test
  void aReplacedLimitsHoldGrowsIntoItsSuccessorsGrant() {
    assertAgrees(
        """
        change to plan [tokens 300/1h]
        reserve k1 300 until 00:20
        change to anchor 23:00
        grant g1 300 expires 00:30
        report k1 0 hold 500
        """);
  }

  @Test
  void aClaimThatMeetsAChangeOfPlanAtHomeCountsOnTheNewLimits() {
    assertAgrees(
        """
        change to plan [tokens 1400/1h]
        SPLIT
        charge k1 800 by ann
        change to plan [tokens 1400/1h] anchor 00:00
        change to plan [users 100/1h each] from 01:10
        wait until 01:20, DOWN
        EARLY
        record k5 200 by bob
        """);
  }

  @Test
  void refundedRoomThatAHoldHasPledgedIsNotYetSpent() {
    assertAgrees(
        """
        change to plan [tokens 0/1h]
        grant g1 200 expires 00:20
        charge k1 100
        reserve k2 50 until 01:40
        wait until 00:20
        refund k1
        change to plan [tokens 0/1h soft]
        report k2 10 hold 120
        wait until 01:30
        """);
  }

  @Test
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

  @Test
  void aTakeBackRightAfterAnOutageWaitsForExpiredHolds() {
    assertAgrees(
        """
        change to plan [tokens 600/1h]
        reserve k1 300 until 00:10
        report k1 800
        record k2 200
        grant g1 300
        wait until 00:20, DOWN
        EARLY
        take back g1
        """);
  }

  @Test
  void anEndedOverrideKeptTheSuccessorsSizeFromItsOverage() {
    assertAgrees(
        """
        change to plan [users 1450/1h each]
        override users for bob with 270
        record k 900 by bob
        change to anchor 23:10
        delete users
        put users 740/1h each
        """);
  }

  @Test
  void aReplacementsSizeRepaysNoOverageOfTheLimitThatComesBack() {
    assertAgrees(
        """
        change to plan [users 600 for life each soft]
        charge k6 800 by ann
        change to plan [users 200 for life each soft] from 06:00
        replace users 2000 for life each
        wait until 06:00
        """);
  }

  @Test
  void aLimitThatWentInAnEarlierPeriodSharesNothing() {
    assertAgrees(
        """
        change to plan [users 1400/1h each soft]
        delete the workspace
        wait until 02:00
        change to plan [users 1600/1h each]
        reserve k4 400 by bob until 02:50
        replace users 300/1h each soft
        """);
  }

  @Test
  void anOverrideKeepsAReturningLimitsSizesFromItsOverage() {
    assertAgrees(
        """
        change to plan [users 400 for life each]
        record k 600 by ann
        replace users 1900 for life each soft
        override users for ann with 200
        replace users 1700 for life each
        put users 1400 for life each
        """);
  }

  @Test
  void aDeletedLimitsOverrideStillSizesItsCounter() {
    assertAgrees(
        """
        change to plan [users 1600 for life each soft]
        override users for bob with 500
        record k7 600 by bob
        charge k9 300 by bob
        delete users
        change to plan [users 800 for life each]
        """);
  }

  @Test
  void anOverrideWaitsForAChangeThatIsDue() {
    assertAgrees(
        """
        change to plan [users 1300/1h each]
        SPLIT
        change to plan [tokens 600/2h] from 00:40
        wait until 01:10, HOME_AWAY
        EARLY
        override users for ann with 0
        """);
  }

  @Test
  void aSubjectsTwoCountersAreRepaidAsOne() {
    assertAgrees(
        """
        change to plan [users 800 for life each soft]
        record k1 1100 by ann
        replace users 1200 for life each
        record k2 700 by ann
        change to plan [users 1400 for life each soft]
        replace users 1000 for life each
        """);
  }

  @Test
  void anIdleSubjectIsRepaidThoughItsLimitCameBackInTheNextPeriod() {
    assertAgrees(
        """
        change to plan [users 600/1h each soft]
        record k 700 by ann
        change to plan [users 1600/1h each]
        change to plan [users 600/1h each]
        wait until 01:00
        change to plan [users 100/1h each soft]
        """);
  }

  @Test
  void aDeletedLimitsOverrideOutlastsTheNextOverride() {
    assertAgrees(
        """
        change to plan [users 1000 for life each soft]
        override users for ann with 600
        charge k 700 by ann
        replace users 1300/1h each
        override users for ann with 600
        change to plan [users 500 for life each]
        """);
  }

  @Test
  void aSizeThatEndsTwiceRollsOverAtItsSecondEnd() {
    assertAgrees(
        """
        change to plan [cap 800/1h] anchor 00:00
        change to anchor 23:10
        wait until 00:10
        change to plan [cap 1500/1h soft] anchor 00:00
        replace cap 1900/1h rollover 15000
        wait until 01:30
        """);
  }

  @Test
  void overageThatNoHoldCanRepayIsFinalAtOnce() {
    assertAgrees(
        """
        change to plan [tokens 500/1h]
        reserve k1 100 until 03:00
        change to plan [tokens 500/1h soft]
        charge k2 400
        wait until 01:10
        reserve k3 100 until 09:00
        commit k1 300
        """);
  }

  @Test
  void aGrantThatARaiseFreesPaysTheOldestDebt() {
    assertAgrees(
        """
        change to plan [tokens 300/2h]
        grant g2 100 expires never
        reserve k1 100 until 00:30
        change to plan [tokens 0/2h soft]
        charge k7 200
        grant g3 100 expires 01:00
        record k9 200
        commit k1 400
        put tokens 500/2h soft
        """);
  }

  @Test
  void whatAHoldFreesGoesToAnOlderPeriodFirst() {
    assertAgrees(
        """
        change to plan [cap 1000/1h soft]
        reserve k1 80 until 00:10
        change to plan [cap 1000/1h]
        report k1 780
        reserve k2 440 until 00:40
        grant g3 320 on cap expires never
        reserve k5 20 until 00:59:55
        commit k5 810
        wait until 01:00
        """);
  }

  @Test
  void aSoftLimitThatComesBackCutsTheSizeThatItShares() {
    assertAgrees(
        """
        change to plan [cap 440/1h soft]
        charge k1 360
        grant g1 140 on cap expires 00:20
        reserve k2 170 until 01:00
        replace cap 1450/1h
        change to plan [cap 570/1h soft]
        record k5 220
        """);
  }

  @Test
  void aSubjectsHoldsCountedAgainstAFormerHardSize() {
    assertAgrees(
        """
        change to plan [users 1300/1h each]
        record k4 300 by bob
        reserve k7 300 by bob until 02:00
        change to plan [users 500/1h each soft]
        record k9 800 by bob
        change to plan [users 1300/1h each]
        change to plan [users 1000/1h each soft]
        """);
  }

  @Test
  void aSubjectsCountersMoveOnInOrder() {
    assertAgrees(
        """
        change to plan [users 1670/1h each]
        record k1 490 by bob
        record k4 60 by bob
        replace users 610/1h each soft
        record k5 660 by bob
        change to anchor 00:00 from 00:20
        change to plan [users 1160/1h each]
        wait until 00:20
        """);
  }

  @Test
  void aReadWaitsOnlyForTheHoldThatHasExpired() {
    assertAgrees(
        """
        change to plan [tokens 500/2h]
        SPLIT
        replace users 1300/1h each soft
        reserve k2 400 by bob until 00:10
        reserve k4 100 by bob until 00:59:55
        report k4 300
        wait until 00:10, LAST_RANGE_AWAY
        """);
  }

  @Test
  void aHoldThatEndsOnTimeWaitsForAnEarlierOneOfARangeThatIsAway() {
    assertAgrees(
        """
        change to plan [tokens 0 for life soft]
        SPLIT
        grant g2 800
        grant g3 300
        reserve k5 400 by ann until 02:10
        grant g5 500 expires never
        change to plan [tokens 0 for life]
        reserve k10 500 by bob until 01:50
        wait until 01:40
        reserve k12 600 by ann until 02:30
        grant g9 300
        charge k18 300 by ann
        commit k12 800
        wait until 03:40, LAST_RANGE_AWAY
        """);
  }

  @Test
  void aSplitLosesNoRoomOfASubjectsRefund() {
    assertAgrees(
        """
        change to plan [users 1700 for life each]
        wait until 01:00
        change to anchor 23:40 from 01:50
        change to plan [users 1500/1h each]
        charge k7 700 by bob
        wait until 02:00
        SPLIT
        refund k7 100
        """);
  }

  @Test
  void whatAHoldFreesRollsOverOnceTheBalanceHasRoomAgain() {
    assertAgrees(
        """
        change to plan [tokens 400/1h]
        grant g1 300 expires 00:40
        reserve k2 100 by bob until 01:30
        reserve k3 500 by ann until 01:20
        put tokens 1100/1h rollover 100
        record k5 200 by ann
        record k7 200 by ann
        record k8 100 by bob
        change to anchor 23:10 from 01:00
        wait until 01:10
        put tokens 200/1h
        record k18 300 by ann
        release k2
        replace tokens 700/1h soft
        wait until 02:00
        """);
  }

  @Test
  void replicasAgreeOnASplitBesideASubjectsEndedPeriod() {
    assertAgrees(
        """
        change to plan [tokens 440/1h, users 460/1h each]
        wait until 01:50
        change to anchor 22:40
        wait until 02:00
        NEW_LEADERS
        SPLIT
        """);
  }

  @Test
  void aResentTakeBackWaitsForExpiredHolds() {
    assertAgrees(
        """
        change to plan [tokens 1330/1h]
        reserve k1 340 until 00:20
        record k2 780
        grant g1 500 expires never
        reserve k8 360 until 01:50
        take back g1
        wait until 02:00, LAST_RANGE_AWAY
        EARLY
        take back g1
        """);
  }

  @Test
  void aSoftSuccessorRepaysAnIdleSubjectByItsOverride() {
    assertAgrees(
        """
        change to plan [users 600/1h each]
        reserve k2 200 by ann until 00:40
        override users for ann with 400
        record k16 300 by ann
        change to plan [users 1500/1h each soft]
        change to plan [users 1700/1h each]
        """);
  }

  @Test
  void aLimitThatComesBackAgreesOnWhatItsSuccessorRolledOver() {
    assertAgrees(
        """
        change to plan [cap 800/1h rollover 300]
        change to anchor 00:00
        change to anchor 23:10
        wait until 00:10
        change to plan [cap 1500/1h soft] anchor 00:00
        replace cap 0/1h
        record k9 100
        """);
  }

  @Test
  void aRaiseRepaysAnOlderPeriodWithTheCreditThatExpiresFirst() {
    assertAgrees(
        """
        change to plan [tokens 680/1h]
        charge k1 220
        charge k3 140
        grant g1 360 expires never
        grant g3 370 expires 01:20
        record k8 180
        record k9 590
        put tokens 1230/1h
        reserve k10 300 until 01:50
        report k10 620
        wait until 01:00
        charge k11 310
        put tokens 540/1h
        record k12 380
        grant g5 270 expires 01:10
        reserve k13 230 until 02:50
        reserve k14 150 until 01:09:55
        report k10 0 final
        replace tokens 850/1h
        """);
  }
}
