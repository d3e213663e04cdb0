# The agent took a torn mirror for a record with no checksum

Status: fixed

**Found by:** The step `agent_power_cuts` of `.ci/long`. That one cut failed about once in 300 plays.

**How it showed.** After a power cut, the hook of a first version failed for ever, and the agent never went back to the factory's file.

**Cause.** The mirror is written in place. A tear joined the start of the new record to the end of the old one, as `"newest_epoch2":3064975479}`. That is valid JSON, with a higher serial, no epoch and no field `crc32`. Records of releases before 0.5 have no checksum, so it passed. The test's tear is counted from the end, so it took a checksum of few digits, which depends on the temporary directory's name.

**Fix.** A mirror needs its checksum. Mirrors came with 0.5, which always wrote one.

**Test.** `agent.TestAMirrorThatIsTornAtAnyByteIsNeverAMix`.

**Cost.** None.
