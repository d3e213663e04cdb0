# A log of over 16 MiB beside the file failed every check

Status: fixed

**Found by:** An independent tester of the fixes, on real processes. No release has it.

**How it showed.** `nginx -t` could not open its log.

**Cause.** What did not fit the copy was mounted read-only.

**Fix.** Files of over 1 MiB have their own room in the copy, and one that does not fit is mounted as it is. An overlay would copy the whole log when the check opens it.

**Test.** `agent.TestWhatTheCopyLacksIsLent`.

**Cost.** A check can write to such a file, as its program does.
