# After going back from a lost version, the agent did not take the surviving head

Status: fixed

## Who found it

The agent's seeded test, seed 1246.

## How it showed

A loss took a version during its trial. The version failed, and the agent went back to one from before the head. It stayed there, though the file no longer held anything lost.

## Cause

The head was judged once, while the file held the lost version.

## Fix

Going back has the head judged again.

## Test

`agent.TestTheHeadIsInstalledOnceTheAgentHasGoneBackFromALostVersion`

## Cost

None.
