# A salvage dropped an intact log, if the node had set its store aside

Status: fixed

## Who found it

Independent testing of the core.

## How it showed

The last replica of a shard met a damaged head, and set its store aside. A salvage then gave up 15 confirmed commits that the log had, and that needed nothing damaged. With `serve --salvage` it kept them.

## Cause

A replica listed only the entries that follow the store in place, which was now empty.

## Fix

It lists all of its tail. Each entry comes with the term of the one before, so the receiver can tell which store it follows.

## Test

`scenario.TestASalvageKeepsTheLogOfAStoreThatIsAside`.

## Cost

None.
