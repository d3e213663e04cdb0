# After a late answer, `resume --confirm` did not say that it had given the word

Status: fixed

**Found by** `e2e.TestAClusterThatIsPutBackFromCopiesRefuses`, once, on an overloaded machine.

**How it showed.** The logs show that a node passed the word on, and that all anchors got warm. The command exited 0, but printed "No anchor waits for an admin", and `resumed` would have been false. `up` would have said that the word was not given.

**Cause.** A call whose answer is late is sent again. The second found no anchor that needed the word, and its answer was the one that counted.

**Fix.** The command compares that answer with the plan that was confirmed. If the same lives now have the word, and no other needs it, the word has been given, and the command waits for the anchors to fill as usual.

**Test.** `deploy.TestARepeatedWordCountsOnlyIfTheSameLivesHaveIt`.

**Cost.** None.
