# A full map left a stolen appliance in

Status: fixed

**Found by:** Independent testing with a growing fleet.

**How it showed.** At 85,561 revocations beside a full register, `revoke` failed and the appliance went on committing, while `status --strict` exited 0. The manual promised 100,000. The error said that 4,825 names were left, when 14,825 were.

**Cause.** Revocations were values of the map, which every node gets whole, and which has a limit of 4 MiB. The command passed a list on in parts of 10,000, and the error counted only within one.

**Fix.** They are changes in the [access log](../access-log.md), which has no limit. Until an upgrade is finished the limit stays, and the error says to finish it. Only the command counts.

**Tests.** `scenario.TestFinishingTheUpgradeMakesRoomForALoss` and `e2e.TestTheRegisterOutgrowsTheMap`.
