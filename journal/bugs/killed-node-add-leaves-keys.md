# A killed `node add` left a hidden copy of the keys

Status: fixed

**Found by:** A reading of the code. It was then shown on real processes.

**How it showed.** The command was killed while it wrote the new folder. Running it again added the node, but a `.new-*` directory with the root keys and a valid certificate stayed beside the admin's profile. An admin who moved the folders to their hosts would miss it.

**Cause.** Only the command that had made the directory removed it.

**Fix.** The writer locks its directory. Every later command that writes a node's or an anchor's folder, and `node remove`, deletes those that nobody has locked (`internal/operator/deploy/install.go`).

**Test.** `deploy.TestANewMachineClearsAwayWhatAKilledCommandLeft`

**Cost.** An earlier release takes no lock, so its `node add` can fail if this one runs in the same directory at that moment.
