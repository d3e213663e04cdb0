# Clients resume their TLS sessions

**A client that returns to a node resumes its session, and both ends remember which certificates the CA has signed. Together that saves 27% of a connection.**

## What each part gains

This is the processor time of both ends together, for a connection and one byte, on a quiet machine with AMD EPYC cores.
The command is `go test ./internal/shared/transport -run XX -bench Handshake -cpu 1 -count 3 -benchtime 700x`.

| Remembered | µs | Garbage, kB |
|---|--:|--:|
| Nothing | 1,177, 1,178, 1,185 | 135 |
| Checked certificates | 1,028, 1,025, 1,026 | 135 |
| Tickets | 980, 1,052, 996 | 149 |
| **Both** | 855, 843, 871 | 149 |

What remains is TCP, the key schedule, and the exchange of keys, which stays X25519 with ML-KEM. `crypto/tls` always makes that exchange when it resumes, and we want it to.
A fleet that starts cold gains nothing. It pays for a ticket, which was 3.3% of the nodes' time in a profile of `fleet-return`.

## Choices

| Question | Answer |
|---|---|
| Should nodes share their ticket keys? | No. Whoever has such a key can be any client, and it would have to travel and be stored. So the keys stay in one process. |
| How does a client then come back to the same node? | In each round of an outage it dials that node 50 ms ahead of the next address. That also keeps it at its leader. At first that dial was given up when the next began. In a storm of 2,400 on a busy machine, at most 38% then came back to their nodes, and 70% once it ran on. |
| Who resumes? | Only clients. A ticket stands in for the private key, and an admin's or a node's is worth far more. The listener decides, and not the dialer. |
| What is remembered of a certificate? | Only that one CA signed it, which can't change. The set is dropped with that CA. Expiry, the former CA's list and the revocations are judged each time. |
| What if the client's certificate is renewed? | It drops its tickets, or it would go on with its old rights and its old expiry. |
| Are tickets saved in the state directory? | No. Snapshots and clones would copy them. |

Each check that a resumption repeats has its test, and its broken rule in `cmd/ledgerlock-break/rules/storms.txt`.
