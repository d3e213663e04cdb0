# Waves did not wait for a second agent whose report named a lost version

Status: fixed

**Found by:** A reading of the code. It was then shown on real processes, and independent testing of the clients found it with a retention.

**How it showed.** Two agents followed one object. One reported on a version, and was then cut off. An accepted loss took that version, but not the report. A later rollout in waves went on as soon as the other agent had applied its change, and exited 0.

**Cause.** A report holds a wave up only if it has a hash from the object's history, so that no appliance can stop another's object. Only its newest outcome was checked, and that hash was gone. A retention has the same effect.

**Fix.** Any of the report's outcomes now counts, and failing those, the agent's marker, which only a reader of the object can make (`internal/client/fleet/tally.go`).
The markers of the second release's agents prove nothing, so an upgraded agent replaces its own. One that still has that release is passed by if every version in its report is gone, since anyone could have written both.

**Test.** `scenario.TestAWaveWaitsForAnAgentThatLastReportedALostVersion` and `e2e.TestAgentReplacesAMarkerOfTheSecondRelease`

**Cost.** Up to eight more reads for each such report, and one at each start of an agent. A retired agent whose report has not been deleted now keeps its object silent in this case too.
