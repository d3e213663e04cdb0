# A first bundle can't open up a file with 0644 or 0755, even if the modes file says so

Status: open

**Found by:** The developers, while they fixed [first-bundle-opens-closed-file](first-bundle-opens-closed-file.md).

**How it shows.** The appliance keeps a file closed, and the modes file has the line `0644` for it. The first version fails at the step `write`.

**Cause.** A bundle has each file's mode, and not where that came from.

**Fix.** None yet. A mark in the bundle would make agents of 0.6 refuse every bundle whose modes file has such a line, as those that are packed on Windows do. Their parser takes only one encoding of a set of files, so no mark can pass them but an extra file, which they would install. Either would also change the digest of a directory that has been approved already. A new word in the modes file would break nothing, but would leave the line `0644` as it is. Give another mode, such as 0444 or 0555, for the first version.

**Test.** `agent.TestTheModesFileMayOpenUpAFileWithTheDefaultMode`, which is expected to fail.

**Cost.** The version fails, which is safe, and the report names the remedy.
