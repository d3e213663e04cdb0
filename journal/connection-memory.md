# What a connection keeps

## The problem

A fleet cost the nodes about 27 KiB a connection, against a goal of 20. A connection had 9.6 KB of live heap. The collector lets the heap double, and the survivors lie scattered among the handshakes' garbage.

A heap profile of a node with 3,778 clients:

| Live bytes of one connection | |
|---|--:|
| TLS's buffer for records | 2,000 |
| Two ciphers | 1,700 |
| TLS's buffer for handshake messages, which had held the 1.5 KB `ClientHello` | 1,500 |
| The client's parsed certificate. We had cleared its fields, but not freed it. | 1,500 |
| `tls.Conn` | 900 |
| Ours, and small things | 2,000 |

## Options

| Option | Outcome |
|---|---|
| Collect more often | Not tried. Marking is already what a fleet's tail is made of. |
| Take the record layer over from `crypto/tls`, or give it to the kernel | Not tried. The first is home-made cryptography, and the second needs keys that the package does not give out. |
| Share one buffer for records among a loop's connections | Not built. It would reach into the package on every read, for 2 KB. |
| **Drop the certificate and the handshake's buffer, once** | Chosen |

The certificate needs no trick, since `ConnectionState` returns the connection's own slice. The buffer is a private field, which `transport/trim.go` empties through `reflect`.
If a release of Go renames it, nothing is dropped and a test fails. An empty `bytes.Buffer` is that field's starting value, so a later key update just grows it again.

## What it gains

A connection now has about 6.4 KB of live heap. That figure is firm. The resident memory is not, since it depends on where each node is between collections.
It is the servers' total with a fleet, less that with few connections at the same rate. Each cell is one pair of runs of 8 s, on a shared machine.

| KiB for each connection | Before | After |
|---|--:|--:|
| 60,000 clients on four nodes, at 20,000 commits/s | 22.2 | 16.8 |
| 30,000 clients on three nodes, at 10,000 | 15.6 | 15.7 |

The 27 was measured on another machine, against three nodes in place of four. The second row shows no gain, and we don't know why.
