# A node with many replicas admitted more clients than it had files for, and exited

Status: fixed

## Who found it

Independent testing with the faults that other systems have met in the field.

## How it showed

With 96 shards, a limit of 1,024 open files and 1,500 clients, nodes exited with "too many open files".

## Cause

A node set aside a fixed number of files, at most 1,024. But each replica's store keeps eight open.

## Fix

The reserve follows the map: 320 files, 12 for each replica and 4 for each node, if that is more than before. When it grows, the newest clients that no longer have room are closed. A node always keeps 48 sockets, 16 of them for clients, and warns if the limit leaves less.

With that alone the case above still reached 1,024 files, since the cache of open tables could take 192. That cache now shrinks with a low limit, and the peak is 939.

Refusing to start was rejected, since a node that served before an upgrade would then stay down. A limit below what the stores alone need still stops a node.

## Test

`TestClientsMakeWayForTheFilesOfMoreReplicas` in `internal/shared/transport`. On real processes, the case above now ends with no node exiting.

## Cost

A node with over about 55 replicas, or a limit under about 2,000 files, may have room for fewer clients. Nothing else was measured.
