package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

func TestMain(m *testing.M) {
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
