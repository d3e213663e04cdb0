# A prefix without a separator still covered its neighbours

Status: fixed

## Who found it

The project's own review of its warnings admitted it.

## How it showed

`enroll gateway --write fleet/alpha` passed, and gave rights to another client's `fleet/alphabet/`. A rollout with `site/2` changed `site/20` and `site/21` if no `site/2/` existed. `rollouts abort` checked nothing.

## Cause

`enroll` compared only numbers with the other clients' prefixes, and `rollout` refused only a prefix that was also a whole word in some name.

## Fix

Without `--open-prefix`, all four commands now refuse a prefix that ends within a number or a run of letters: of an object's name, or for `enroll` of another client's prefix. For a rollout, `fleet/a` may still cover `fleet/a17`. For `enroll`, see [what remains](prefix-covers-later-neighbour.md).
An abort under the prefix of one of its rollout's own runs always passes, since it is often urgent.

Two things stay as they were, since no default can tell them from what was meant. `enroll` can't know of a neighbour that nobody has enrolled yet, and `fleet/alpha` may be an object's whole name. And the empty prefix is the documented way to give rights to every object.

## Test

`e2e.TestAnAbortRefusesAPrefixThatReachesLongerNames` and `TestEnrollRefusesAPrefixThatEndsWithinAnotherClientsWord`. `TestRolloutRefusesAPrefixThatReachesLongerNames` now expects `site/2` to be refused.

## Cost

A script that means such a prefix needs `--open-prefix`. An abort whose prefix ends in a letter or a digit makes one more listing.
