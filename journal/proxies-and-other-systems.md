# Proxies, other systems and large sectors

Every test ran on Linux, on loopback, with sectors of at most 4 KiB. So nothing showed that `HTTPS_PROXY` was ignored, that nothing built for Windows,
or that a device with larger sectors would refuse the log's first direct write.

**Proxies.** Clients and admin commands follow the variables as other Go programs do, with `ALL_PROXY` as well. Nodes and anchors ignore them: many servers have them set for
package downloads, and an upgrade must not send Raft through a web proxy. Go's own parser takes a malformed URL for no proxy, which would quietly go round it, so that is an error here.

**Windows.** The library and the command are cross-built in CI, and have never been run there. The state directory opens and renames through `os.Root`, the only way in the standard library
to replace a file that is open. The agent refuses to start, since replacing a file would lose its access control list.

**Large sectors.** Turning direct I/O off on such a device would have been simplest. But the kernel would then rewrite a sector that holds earlier batches, and a torn write could damage them.
A larger block would be a new format. So the log asks `statx` for the alignment, and fills each write to whole sectors with empty batches, which the first release's format allows.
The test uses a file that refuses other writes. No real device of that kind was at hand.
