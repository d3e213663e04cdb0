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

## What is still looser

- **The simulator does not check progress beside a broken link while a machine loses packets.** That hides [an open bug](bugs/broken-link-beside-lossy-node.md), which has a test that is expected to fail. With the loss forced and the bound raised from 10 s to 30 s, one of about 45 scenes in 400 seeds still failed, so the skip stays.
- **No test of package `anchor` needs a starting node's second round of claims** (`heldTogether`), and its broken rule is deleted. [The ranks close the same hole](bugs/late-claim-loses-commit.md).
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

Release 0.4 deleted 156 tests. Of those, 51 went with the rollouts' records, which plans replaced, and 45 with the guess whether a command is a repeat.
Most others served the first two releases' programs, the anchors' counter, the repeated dating of a restored cluster, or a salvage that ended at a hole.
About 45 older entries in `bugs/` still name only such tests.

## Earlier bugs whose first reproductions no longer run

Those used commands or defaults that 0.4 changed. Each bug has a test. Three had lost a test, and got one again: a full register, an offline commit of other contents, and a repeat after a program's `Open`.
In the last, a repeat without an ID is now a new change, as the manual says.

| Bug | Tests |
|---|---|
| [loss-names-wrong-kept](bugs/loss-names-wrong-kept.md) | `TestAnEarlierRestoreStartsAfterALaterOneHasServed`, `TestALossNamesNoKeptVersionOfAnotherHistory` |
| [restore-plan-hides-damage](bugs/restore-plan-hides-damage.md) | `TestThePlanOfARestoreRepeatsItsBackupsGaps` |
| [salvage-drops-confirmed-commits](bugs/salvage-drops-confirmed-commits.md) | `TestASalvageKeepsTheLastCommitBeforeAPowerCut`, `TestASalvageNamesTheEntriesThatOneDiskCannotVouchFor` |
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
