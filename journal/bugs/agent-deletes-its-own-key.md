# An agent with --dir deleted its own private key

Status: fixed

**Found by:** Independent testing of the agent.

**How it showed.** The profile's `key_file` lay in the kept directory. The agent reported `applied`, and could not start again.

**Cause.** The refusal at the start listed the profile, with its links followed, and not the key.

**Fix.** It also refuses the key, the profile's path as it was given, and its own program.

**Test.** `agent.TestAnAgentRefusesADirectoryThatHoldsItsOwnFiles`.

**Cost.** None.
