# An emergency rotation costs every client a handshake

Status: open

**Found by:** a drill on 22 machines, with 28,000 appliances and 9,333 calls a second, at `6f58867e`.

**How it showed.** For 10 s after an emergency rotation, calls took 350 ms at the median and 6.5 s at p99. That was 1.3 s for clients whose machines were not starved. In release 0.4's drill, on other machines, p99 was 137 ms. No answer was wrong.
In [the drill on 500 machines](../thousand-machines.md#the-run), with as many appliances for each node but few on each machine, p99 was 92 ms, and the slowest call took 0.8 s.
Independent testing saw the same after `node remove --folder-destroyed`, which also drops the ticket key. With 8,000 clients on one core, p99 rose to 4.9 to 9.1 s after an emergency, and to 4.3 to 10 s after a removal.

**Cause.** An emergency rotation drops the ticket key, since its thief could act as any client. So each client's next call waits for a handshake. A fleet over TLS keeps its connections, and pays nothing.
One server core [completes about 600 handshakes a second](../starved-fleets.md#the-causes).

With 900,000 clients, those that had no call to make dialed too, within 28 s, and the cluster did not recover. They now [wait for a time that the cluster states](../handshakes-after-an-emergency.md).

**Why it is open.** Spreading the callers' handshakes out would only make the calls wait longer, and no call may use the old ticket meanwhile. A fix needs a cheaper proof of a client's own key than a handshake.
A removal [no longer drops the key](planned-removal-drops-tickets.md) if the admin confirms from the start that the folder is destroyed.

**Test.** `scenario.TestAnEmergencyRotationLeavesNoCallWaitingForAHandshake` is expected to fail. It imposes the queue of handshakes, and shows only the emergency.
