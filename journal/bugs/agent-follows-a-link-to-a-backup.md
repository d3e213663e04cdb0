# `agent --dir` emptied the directory that a new link led to

Status: fixed

## Who found it

A test of bundles on real agents, before any release had them.

## How it showed

The agent's directory was moved aside, and its path was made a link. The agent took the link's target for its directory, and removed every file there that the bundle lacked.

## Cause

The agent follows links to a file, so that they stay links. A directory inherited that, but its replacement removes files.

## Fix

A directory's path must go through no link. The agent refuses to start otherwise, and checks again before each write.
Pinning the path at the start would not do, since a restart would follow the link.

## Test

`agent.TestADirectoryThatALinkLeadsToIsLeftAlone`
