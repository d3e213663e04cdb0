package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

func TestMain(m *testing.M) {
	// Each of these takes minutes under the race detector.
	spread.StartEarly(
		"TestAPipelinesResultsAreTrueOfItsAppliances",
		"TestNoPlanReplacesALaterVersionWhateverTheClocksSay",
		"TestAnApplianceIsNotOffIfANodeMayHaveSeenItReturn",
		"TestTwoReplicasWithoutRoomGetPastAnEntryThatNeitherCanApply",
		"TestRationedWritesAreAnsweredRightlyAndGoOnAfterwards",
		"TestRolloutKilledAtAnyMomentRepeatsNothing",
		"TestAHistoryRetentionFreesAFullNode",
		"TestNodesFetchTheirShardsThroughKillsAndNameWhatIsAltered",
		"TestAnIDFromBeforeTheUpgradeGetsNoPlan",
		"TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain",
		"TestContentsStayDroppedOnlyIfTheClusterHadDroppedThem",
		"TestNodesOnSlowLinksElectALeaderAndKeepIt",
	)
	spread.Main(m,
		"TestAFollowerHoldsLittleWhileItsStoreIsAwayForAnHour",
		"TestAShardRefusesWhileRestoresHaveTakenEveryCopyOfSomeContents",
		"TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork",
		"TestABusyClientSeldomTriesAgainAPathThatDropsLargePackets",
		"TestTheLossOfAnUnbornChildGivesUpNothingThatItsParentHas",
		"TestLeaderDoesNotWaitForADeadOrReallySlowFollower",
		"TestNobodyGivesWayWhenAllAreSlow",
		"TestNoWavePassesHarmWhateverTheAppliancesAndNodesDo",
		"TestACopyThatDoesNotFitStartsAgainOnceItsSourcesHaveShrunk",
		"TestOverloadedLeaderKeepsItsFollowerWithSeedsThatFailed",
		"TestOverloadedLeaderKeepsAFollowerThatIsALittleSlower",
		"TestDifferentDamageInEveryNewestSegmentLosesNothing",
		"TestANodeThatIsPausedUnderLoadStaysInItsGroup",
		"TestAShardWithoutALeaderStillMakesRoom",
		"TestCallersThatCannotUseATurnTakeNone",
		"TestCallersWaitLittleAfterAPowerCutAmidARepairASplitAndABackup",
		"TestAnAnchorWithFewFsyncsASecondIsAlwaysNamedWithinFourSeconds",
		"TestCallersSoonStopSeeingASlowNode",
		"TestFollowerOutlastsOneSlowWriteAsAnOverloadBegins",
		"TestUpdatesOfALargeObjectDoNotStallTheirClient",
		"TestAnUnfinishedCopyDoesNotKeepAFollowerFullForEver",
		"TestLeaderWithTimeToSpareNeverWaitsForAFollower",
		"TestCommitsKeepTheirShareOfTheDiskBesideARepairASplitAndABackup",
	)
}
