# The TypeScript client could not acknowledge a loss on a read-only state directory

Status: fixed

**Found by:** independent testing of the clients.

**How it showed.** `acknowledgeLoss` threw `EROFS`, so `get` threw `LossError` for good. On a full disk, each new head also left a temporary file.

**Cause.** Removing the saved proof was the only record of an acknowledgement.

**Fix.** The client passes over a proof that it has failed to remove, and removes a temporary file after a failed save.

**Test.** "heads on a disk that takes no change leave no files, and let a loss be acknowledged", in `clients/typescript/test/vectors.test.ts`.

**Cost.** The next client on that directory is told of the loss again.
