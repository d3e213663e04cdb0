# `keys ca retire` shut out connected appliances without `--force`

Status: fixed

**Found by:** Independent testing of the operator's tools.

**How it showed.** With one link between nodes down, the command retired the CA although an appliance with an old profile was connected.

**Cause.** A node that had not answered the status counted as having no clients.

**Fix.** Such a node is marked `uncounted`, and the command refuses. Calling it silent was the first idea, but `node add` goes ahead beside a silent node.

**Test.** `TestTheCAIsNotRetiredWhileANodesClientsCannotBeCounted`, in `cmd/ledgerlock`

**Cost.** None that was measured. It is on no path that a commit takes.
