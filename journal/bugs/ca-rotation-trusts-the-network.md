# A new CA can list a thief's key

Status: open

**Found by:** A reading of the project's own journal.

**How it shows.** A thief who holds `admin.toml` answers under a machine's name. If that machine's folder is not at hand, `keys ca rotate` lists the thief's key. Until `keys ca retire`, the thief can also pose as any client.

**Cause.** The command learns keys from the machines themselves. Serving the old CA's clients is what keeps appliances working during the replacement.

**What was considered.** Requiring a copy of every machine's certificates would close the first hole, and would end the documented replacement from a machine that has none. It has not been built. The second can't be closed while old profiles are served, since nothing tells theirs from the thief's.

**Test.** `e2e.TestARotationListsNoKeyOnTheNetworksWord`, which is expected to fail.

Known issue: `keys ca rotate` takes a machine's keys on the network's word if its folder is not at hand, so a thief can get a key listed. Give it every folder, or `--keep`. The thief can also pose as any client until `keys ca retire`.
