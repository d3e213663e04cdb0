# A full node ended live connections that could not answer its test

Status: fixed

## Who found it

A test of real processes, with a download of 1 MiB at 20 KB/s through nginx's stream proxy. Reading the code gave the second case.

## How it showed

The node closed the agent's connection during the download, and gave its place to another client. The agent installed the version, and could not report it.

## Cause

A node that turns clients away [tests its quiet connections](../dead-connections.md), and closes those whose notice was delivered and not answered. In two cases a live client can't be heard in time:

- A proxy has acknowledged the notice, and holds it behind the replies that it has yet to pass on.
- The connection waits for its byte budget, so the node itself does not read the answer.

## Fix

Both libraries ping while replies go on arriving and they have nothing else to send. The node expects no answer on a connection that it has paused.

## Test

`scenario.TestAFullNodeKeepsASlowDownloadThroughAProxy`, `scenario.TestAFullNodeKeepsAConnectionThatItDoesNotRead`, and the TypeScript client's "a node goes on hearing from a client during a long download".

## Cost

A ping and its answer every 5 s of a long download, or every 6 s from TypeScript.
