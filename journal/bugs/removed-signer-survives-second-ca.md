# A leaked node's signer survived a second replacement of the CA

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** After any earlier replacement, removing a node and replacing the CA still left its signer listed, so its proofs verified.

**Cause.** `CA.Successor` carried over every listed signer, and the first replacement lists every live node's.

**Fix.** A signer is dropped if its node has gone since the last replacement, unless `--keep` names it. `--drop NAME` ends one that was kept. Carrying none over would have been simpler, but would silently end old proofs that an admin chose to keep.

**Test.** `e2e.TestASecondCADropsTheSignerOfARemovedNode`

**Cost.** Old proofs from a node that was removed since the last replacement need `--keep`, as they do at the first.
