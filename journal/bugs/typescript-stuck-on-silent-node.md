# With short time-outs, the TypeScript client never left a silent node

Status: fixed

**Found by:** Independent testing of the clients and connectors.

**How it showed.** With `timeoutMs` of 2 s or less, every call to a frozen node was `unknown`, for as long as it stayed frozen.

**Cause.** Each call began the test of liveness afresh, and ended it with its own deadline. A late `UNAVAILABLE` was ignored in the same way.

**Fix.** The connection runs the Ping, and the wait for a Hello, to their end. Any `UNAVAILABLE` that asks for another node closes it.

**Test.** In `clients/typescript/test/links.test.ts`: the two tests of "calls with short deadlines".

**Cost.** None was measured.

After this change a last try, cut short by the deadline, could replace the proxy's refusal in the error's text with "no reply came". The proxy's test showed that. Such a try now leaves the earlier cause.
