# `status --strict` passed a node that could not have started again

Status: fixed

**Found by:** A test of the commands as an operator uses them, with a failing decrypt command, and a review of its cause.

**How it showed.** A running node's `root-keys` or certificates had become unusable, by a bad edit or a key that could not be decrypted. The node logged that.
But `status --strict` and `keys root status` both said that all was well, so an operator could have gone on to stop it. `keys root use` said only that the node lacked the new key.

**Cause.** A node reported the keys of its last successful reading as those in its folder.

**Fix.** It also reports why its last reading has failed, and all three commands show that.

**Tests.** `e2e.TestANodeThatCannotReadItsRootKeysIsNotCalledSafeToStop`.
