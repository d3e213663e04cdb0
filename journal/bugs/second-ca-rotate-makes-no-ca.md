# A second `keys ca rotate` exited 0 with no new CA

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** One probe broke after its TLS handshake. The command said that every machine had the new CA, and the leaked admin.toml went on working.

**Cause.** Any failed greeting counted as a machine that lacks the CA, which made the last replacement seem unfinished. A failed survey did the same.

**Fix.** Only a TLS alert means that a machine lacks the CA. And if no CA was made, while no node serves the former one, the command fails and says to run it again. Going by the file `admin.toml.former` was considered, but a copied profile lacks it, and `retire --force` can leave it.

**Test.** `deploy.TestABrokenConnectionIsNoSignThatAMachineLacksTheCA` covers the probe. The last check has no test of its own.

**Cost.** None that was measured. It is on no path that a commit takes.
