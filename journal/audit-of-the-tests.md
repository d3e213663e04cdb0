# An audit of the changed and deleted tests

A model that had written none of these tests read their changes from release 0.3 (`a6a137e1`) to the work on 0.5.
It asked of each change whether the test is as strict as before, or its behaviour is gone. Every scene that was put back passes, so none of those had hidden a fault.

## What had become looser, and is back

| What was lost | Where it is now |
|---|---|
| Three upgrade tests stopped every machine, since 0.3 can no longer run beside this build. | `e2e/upgrade_mixed_test.go` revokes, keeps a restored cluster's date and continues a rollout while 0.4 and this build both run. |
| When "the previous release" became 0.4, two tests silently stopped running 0.3's client, which knows neither compression nor a list of clients. | `e2e/compression_test.go` and `TestReplacingALeakedCA` run both releases. So does the test of an earlier agent's record, which ran only 0.3. |
| Nothing tested a rollout's record or plan that is damaged or of a newer format. | `TestARecordOrPlanThatIsDamagedOrOfANewerFormatIsRefused` |
| A follower no longer ran on beside a damaged base in a store with room. | `TestASoundBaseStaysUntilADamagedOnesSuccessorIsOldEnough`. The scenes that replaced it are needed too: this one does not catch the broken rule "a base is dropped for one that was never read". |
| Widening a client's rights was tested only with `--open-prefix`. | `TestNarrowingIsRefusedOrTakesEffect` also widens without it. |
| A slow node's client had 8 s to move. | It has 19 election time-outs, or 5.7 s, of which the product waits 16 on purpose. 100 seeds pass. |
| Five scenes had been exchanged for others: a relay's shorter wait, one busy notice of 10 s, a token with three uses, a thief who connects before a restart, and a renewal before a restored cluster's rotation is repeated. | Each test has both scenes. The relay's passes on 300 seeds, and the thief's in 20 runs under the race detector. |
| Nothing tested that a node distrusts an earlier release's anchor which serves at level 1. | `TestANodeTrustsNoAnchorThatServesAtLevel1`, with a broken rule |
| The fault scenarios repeated a refused confirmation of access, as a precaution. | They confirm once, since a restored cluster's log must hold still. |

## What is still looser

- **Beside a broken link and a machine that loses packets, the simulator allows a call 60 s, and not 10.** That leaves [an open bug](bugs/broken-link-beside-lossy-node.md), which has a test that is expected to fail. The check was skipped there at first.
- **CI's real processes no longer meet slow syncs or starved processors by chance.** Their files are [in memory](bugs/tests-swamp-one-disk.md), and they start after the simulated tests. No test, bound or workload changed, but that chance had found [a real bug](bugs/slow-disks-block-revocations.md). The run that passed in memory also ran half as many tests at once, and the failures on the real disk were not explained one by one.
- **The restore scenarios kill `keys root use` at most twice**, and no longer at random until the key changes. The second try may take any time, but must not fail.
- **An archived shard need no longer stay dormant.** That is [the cost of a true lag](bugs/archive-lag-takes-silence-for-no-news.md). The test that is left watches one of its 40 shards for new entries.
- **Fewer seeds start at the newest feature level**, about 43% in place of 60%. About 17% start at level 2, where none did before.
- **`TestABackupOutlastsAConflictThatEndsAnUploadInParts` is skipped under the race detector.**
- **A fixture's appliance need only be told of its missed version last**, and no longer of that one alone, since a program now has no cursor.

## What is as strict, or has lost its behaviour

| Change | Judgement |
|---|---|
| The simulator checks an unborn child's quarantined store against its parent's log. | That store holds the parent's entries, and is still checked. The change would be blind if a child could commit before the simulator saw its birth. A temporary assertion found no such offer in 360 seeds. |
| The simulator excuses lost contents. | It now must find the bytes on a disk before its own fault, and on none after it. That is stricter than the quota of one run in 1,000. |
| `TestAMoveThatStallsCostsNoRedundancy` | The paused node is back in the profile. |
| The recovered fixture has spacers, and acknowledges for its new names. | `TestAHoleOverAnObjectWhoseHistoryWasDroppedKeepsItsHead` has the scene that the spacers avoid. The acknowledgement comes before the loss that the fixture is about, of which "untold" must still be told. |
| Tests of waves after a restart of the nodes | They required an appliance to be excused without evidence. They now require the wave to stop. |
| Tests of compression | None is deleted. One is renamed, since the default has changed, and the others ask for compression. |
| Tests of the anchors' budget, marks and suspicion | No anchor serves under that rule any more. The tests of restored and copied disks now run on warm anchors. |
| `rollouts/model.go` and `rollouts/waves.go` | Neither was edited between its first commit and 0.4. The model requires no progress, and learns a plan's limit a step late, so a hotfix in that step is left to `TestNoPlanReplacesALaterVersionWhateverTheClocksSay`. |
| The fault scenarios | No bound grew. An anchor's full disk now counts as its loss of data, since it ends the memory, so a round has fewer faults beside one. `site-loss` pauses the site, where it had also cut its links and power. `disaster` takes a new token only if the loss has not begun. `fleet-return` has its 2,000 commits a second again. |
| The agent's tests wait longer. | A change must now settle for 5 s, and none of the four times grew by more. |
| `TestARepeatNeverPlansAgainAfterALoss` waits for a node to join. | That only sets the scene. Without the wait, 24 seeds pass. |
| The simulator's admin tells an old anchor of a move back to it. | No command does that. It stands in for the new folder that `anchor replace` writes, so the simulator shows nothing about an old process that nobody tells. |
| The restore scenarios repeat a killed restore. | They call off the first try's cluster only if that try had finished, and no longer as soon as it was recorded. That is stricter. |
| A broken rule's test has 15 minutes in place of 5. | A time-out was never a catch, and is none now. |
| The simulator compares an archive with a store without the clients' growth. | Those rows are new, and [no archive follows them](bugs/usual-seeds-fail-two-checks.md). |

Release 0.4 deleted 156 tests. Of those, 51 went with the rollouts' records, which plans replaced, and 45 with the guess whether a command is a repeat.
Most others served the first two releases' programs, the anchors' counter, the repeated dating of a restored cluster, or a salvage that ended at a hole.
About 45 older entries in `bugs/` still name only such tests.

## Tests deleted since 0.4

Thirty tests of release 0.4 (`bdfd0c5a`) are gone. Each was read. Only the first had left a behaviour untested.

| Deleted | Successor |
|---|---|
| `TestANodeOfLevel2TrustsNoAnchorOfLevel1` | It had none for the node's side. That is now `TestANodeTrustsNoAnchorThatServesAtLevel1`. |
| `TestDisksFromLevel1GiveNoAnswerAfterTheUpgrade`, `TestAnUpgradedFolderHasLevel2OnAnyDisk`, `TestAtLevel1TheWordConfirmsOneMove` | `TestDisksOfLevel1ServeOnlyAfterAWordEachTime` |
| `TestOnlyTheMapsLevelEndsLevel1`, `TestAnUpgradeNeedsEveryAnchorReady`, `TestFinishingAnUpgradeMakesTheAnchorsWarm`, `TestAnAnchorThatCannotRecordTheUpgradeIsNamed`, `TestAnAnchorThatLooksLikeLevel1IsReadyOnlyOnceANodeHasWritten` | None is needed, since finishing an upgrade no longer changes the anchors' rule. `TestSnapshotsGiveNoAnswerBeforeAnUpgradeIsFinished` shows that. |
| `TestMoreCopiesThanTheBudgetMakeANodeWait`, `TestEmptyAnchorsCountAgainstTheBudget`, `TestBeyondTheBudgetOnlyAnchorsThatNeverRestartedCount` | `TestAFillNeedsEnoughWarmPeers`, `TestTheWordAllowsForAsManyAnchorsAsItsBudget` |
| `TestANodesWriteClearsItsMark`, `TestAnotherNodesWriteLeavesTheMark` | `TestEvidenceOfACopyLastsUntilALifeIsWarm` |
| `TestAnUnreadableWitnessCountsAsACopy` | `TestAWitnessIsUnreadableOnlyIfTheErrorLasts` |
| `TestTheBudgetHoldsWhileANodeStaysDown`, `TestOnlyAtLevel1DoesAReplacementThatHasYetToStartSpendTheBudget` | `TestEveryAnchorIsReplacedWhileANodeStaysDown`, `TestAnAnchorIsReplacedOnlyIfAMajorityIsLeft` |
| `TestRoundSuffices` | `TestARoundNeedsAMajority` |
| `TestRunningNodeRefillsWipedAnchors` | `TestAnchorsThatAreEmptiedInTurnBesideARunningNodeKeepItsRecord` |
| `TestRestartedSpareIsNotLeftSuspect` | `TestARestartedSpareIsWrittenToAgain` |
| `TestAnchorThatGetsItsOldAddressBackIsSuspect` | `TestAnchorThatGetsItsOldAddressBackFillsItselfFirst` |
| `TestAPeerKeepsARestoredNodeFromJoiningReplacedAnchors` | `TestARestoredNodeDoesNotJoinReplacedAnchors` |
| `TestEntriesOfAnEarlierTermDoNotFollowAStore` | `TestEntriesFollowAStoreOnlyIfTheirLogHadItsEntry` |

In the other seven, a fix has changed the behaviour on purpose.

| Deleted | Successor |
|---|---|
| `TestSixAnchorsWithAutoResumeSurviveASiteAndThenAReboot` | `TestHalfOfSixAnchorsFillNoneEvenWithAutoResume` |
| `TestARestartOfTheNodesMakesNoAbsentApplianceSilent` | `TestAfterARestartAWaveExcusesAnApplianceOnceTheNodesSayThatItIsOff` |
| `TestAnIdleClusterStaysDormantWhileItIsArchived` | `TestArchivingAnIdleClusterAddsNoEntryAndOneSegmentAMinute` |
| `TestEachCommandCompressesUnlessItIsToldNotTo` | `TestEachCommandCompressesOnlyIfItIsToldTo` |
| `TestTheCursorOfAnEarlierReleaseIsKept` | `TestOnlyTheCommandsCursorOfAnEarlierReleaseIsKept` |
| `TestTheFactorysFileIsNotKeptAgainstEdits` | `TestTheFactorysFileIsKeptAgainstEditsOnceAFirstVersionHasFailed` |
| `TestWatchPastAConnectionsLimitIsRefused` | `TestOneConnectionMayHaveAllOfItsNamesWatchesAndNoMore` |

## The second round of claims is redundant

Within the fault model, the ranks make `heldTogether` unnecessary. It stays as a second guard, and costs a start one round trip.

A claim is counted as a write is, so any later life of a place that counted has copied it. A copy's claim and its original's write each have a majority, and those share a place.
If the write came first there, or in an earlier life, the claim's answer has it. Otherwise the write is refused.

The exhaustive search agrees: its processes join after a single round, and [no state within its bounds](anchors-fill-themselves.md#what-the-search-found) loses a promise. It leaves out addresses and memory on tmpfs.
`TestAClaimThatARestoreForgetsHidesNoRecord` passes with either guard switched off, and fails without both. Its broken rule therefore breaks both.

## The simulator's checks that could not fire

We measured which of the simulator's own code 200 seeds run, and searched for fields that nothing sets.

| Check | What was wrong |
|---|---|
| No client compresses at level 1. | No seed set `neverFinished`. One in seven now does. |
| Each test of a disaster reaches its scenes, such as an accepted loss. | That takes 30 seeds, and both scripts ran 8. All five pass with 30, and `.ci/long` now gives them 100. |
| The seeds reach "a replaced anchor forgets". | [They did so only by luck.](bugs/usual-seeds-fail-two-checks.md) |
| Thirteen more checks and scenes, such as the comparison of archives | They ran, but nothing would have shown if they had stopped. `TestSeeds` now requires them. |

Two scenes stay rare. A replica failed without its node once in 360 seeds, and 200 seeds never took the last copy of any contents.

## Earlier bugs whose first reproductions no longer run

Those used commands or defaults that 0.4 changed. Each bug has a test. Three had lost a test, and got one again: a full register, an offline commit of other contents, and a repeat after a program's `Open`.
In the last, a repeat without an ID is now a new change, as the manual says.

| Bug | Tests |
|---|---|
| [loss-names-wrong-kept](bugs/loss-names-wrong-kept.md) | `TestAnEarlierRestoreStartsAfterALaterOneHasServed`, `TestALossNamesNoKeptVersionOfAnotherHistory` |
| [restore-plan-hides-damage](bugs/restore-plan-hides-damage.md) | `TestThePlanOfARestoreRepeatsItsBackupsGaps` |
| [salvage-drops-confirmed-commits](bugs/salvage-drops-confirmed-commits.md) | `TestARestoreGivesNoVerdictForASalvagesUnprovenEntries`, `TestASalvageNamesTheEntriesThatOneDiskCannotVouchFor` |
| [salvage-omits-serving-child](bugs/salvage-omits-serving-child.md) | `TestASalvageTakesAChildThatTheMapCallsUnborn` |
| [salvage-skips-silent-node-unflagged](bugs/salvage-skips-silent-node-unflagged.md) | `TestASalvageNamesANodeThatDoesNotAnswer`, `TestASalvageNamesAStoreThatIsAsideAndNeverOpens` |
| [salvage-stops-at-log-damage-unflagged](bugs/salvage-stops-at-log-damage-unflagged.md) | `TestASalvagePiecesDamagedLogsTogether`, `TestASalvageNamesWhatFollowsAnEntryThatIsDamagedEverywhere` |
| [second-restore-gives-up-root-key](bugs/second-restore-gives-up-root-key.md) | `TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted` |
| [agent-installs-lost-version](bugs/agent-installs-lost-version.md) | `TestAgentDropsAVersionThatIsLostBeforeItPassesTheCheck` |
| [gateway-reads-stay-lost](bugs/gateway-reads-stay-lost.md) | `TestARunningClientHearsOfAnotherProcessesAcknowledgement` |
| [marker-lost-with-shard](bugs/marker-lost-with-shard.md) | `TestAgentMakesItsMarkerAndItsReportAgainAfterALoss` |
| [abort-refused-when-short-of-space](bugs/abort-refused-when-short-of-space.md) | `TestARolloutThatHasFilledTheDisksCanBeAborted` |
| [One node can't dial another](partial-partitions.md) | `TestAFollowerServesItsClientsThoughItsLinkToTheLeaderIsBroken` |
| [status-blames-healthy-nodes](bugs/status-blames-healthy-nodes.md) | `TestStatusIsNotTheViewOfANodeThatIsCutOff`, `TestReplicasOfANodeThatIsShutOutHaveNotJoined` |
| [rollback-cannot-be-acknowledged](bugs/rollback-cannot-be-acknowledged.md) | `TestAProofWithoutItsCertificateStillTellsALossFromARollback`, `TestASessionWithNothingToReportStillNoticesALoss` |
| [damaged-header-commits-twice](bugs/damaged-header-commits-twice.md) | `TestADamagedHeaderLosesNoIntentAndRevivesNone`, `TestALogThatIsPutBackUnderARunningProcessIsReadAgain` |
| [offline-commit-takes-other-contents-id](bugs/offline-commit-takes-other-contents-id.md) | `TestInDoubtNamesNoIDThatMayBeOfOtherContents`, `TestACommandWithoutAnIDSendsNothingWhileAnIntentIsUnsettled` |
| [program-open-makes-repeat-commit-twice](bugs/program-open-makes-repeat-commit-twice.md) | `TestARepeatWithAnIDFileCommitsOnceThoughAProgramHasSettledItsIntent` |
| [full-revocations-block-anchor-replace](bugs/full-revocations-block-anchor-replace.md) | `TestTheRegisterOutgrowsTheMap` |
| [interrupted-root-use-leaves-no-note](bugs/interrupted-root-use-leaves-no-note.md) | `TestEveryRestoreFollowsAChangeOfRootKeyThatWasInterrupted`, `TestWhichRootKeyFollowsABackups` |
| [idle-client-stranded](bugs/idle-client-stranded.md) | `TestIdleClientReplacesADeadConnection`, `TestIdleClientFollowsNodesThatAreReplacedSoonAfterItsOwnHasDied` |
| [clients-shows-live-name-as-revoked](bugs/clients-shows-live-name-as-revoked.md) | `TestARevocationByTheFirstReleaseIsInDoubtUntilTheNameIsRevokedOrEnrolledAgain` |
| [downgraded-node-applies-differently](bugs/downgraded-node-applies-differently.md) | `TestConnectionsFromBeforeTheLevelWasInUseAreClosed`, `TestANodeTakesNoEntriesOfALevelThatItsMapLacks` |
| [list-rerun-revives-narrowed-profile](bugs/list-rerun-revives-narrowed-profile.md) | `TestEnrollingAListAgainRevivesNoNarrowedProfile` |
| [new-node-cannot-start-after-revocations](bugs/new-node-cannot-start-after-revocations.md) | `TestAFolderWithAFullMapCanBeRead` |
| [removed-signer-survives-second-ca](bugs/removed-signer-survives-second-ca.md) | `TestASecondCADropsTheSignerOfARemovedNode` |
| [dead-calls-clog-the-uplink](bugs/dead-calls-clog-the-uplink.md) | `TestCallsThatEndInTheQueueAreNotSent` |
| [short-deadlines-never-fail-over](bugs/short-deadlines-never-fail-over.md) | `TestImpatientClientLeavesANodeThatCannotReachTheLeader` |
| [backup-of-restored-cluster-refused](bugs/backup-of-restored-cluster-refused.md) | `TestARestoredClusterGoesOnFromItsOwnBackupOrTheOneItCameFrom` |
| [backup-with-fast-clock-cannot-be-restored](bugs/backup-with-fast-clock-cannot-be-restored.md) | `TestABackupTakenOnAFastClockIsRestored` |
| [retention-hides-lost-version](bugs/retention-hides-lost-version.md) | `TestALossShowsAnUnnoticedRollbackWhateverARetentionHasDropped`, `TestARetentionHidesNoLossAndInventsNone` |
| [unverified-evidence-after-ca-rotate](bugs/unverified-evidence-after-ca-rotate.md) | `TestOnlyEvidenceThatVerifiesGetsADefiniteLossAfterAChangeOfCA` |
| [salvage-fails-when-control-nodes-are-gone](bugs/salvage-fails-when-control-nodes-are-gone.md) | `TestASalvageGoesOnWithoutAShardAndAnotherBackupFillsTheGap` |
| [salvage-restores-given-up-root-key](bugs/salvage-restores-given-up-root-key.md) | `TestASalvageOfOldDisksDoesNotOutdateANote`, `TestWhichRootKeyFollowsABackups` |
| [heads-and-values-damaged](bugs/heads-and-values-damaged.md) | `TestDamagedHeadsAndDamagedValuesLoseNothing` |

## What was not read

- Most of the 156 deleted tests were judged by their names, their commits and their successors. About 15 were read.
- Most tests in the last table were only found to exist. They were not seen to fail without their fixes.
- Of the changes before 0.4, those to the tests of storage, the library and the TypeScript client, the drills' new files, and rewrites of whole functions in `e2e`.
