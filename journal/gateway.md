# The gateway

## The problem

A Python service had to start a command for each commit. A client in every language would mean a copy of the verdict logic in each.
HTTP has habits of its own, and several would turn "unknown" into a wrong answer. The options below were weighed, and only the chosen ones were built.

## Unknown

| Status | Outcome |
|---|---|
| 202 | The usual choice for "not yet". `raise_for_status`, `response.ok` and `curl --fail` take it for success. |
| 404, for a look-up | It reads as proof that nothing committed |
| **503** | Chosen. It is no success, and many clients repeat the request by themselves, which is the right thing. |

The library returns an error if a call sent nothing. Over HTTP the same request may have been sent before, to a gateway that has since died. So that answer says `unknown` too.

## The key is required

Minting an ID for a write that has none is convenient. But its caller learns the ID from the reply, which is the thing that gets lost, and the repeat would commit twice.
So IDs are minted by a request of their own. The gateway stores no keys: the ledger is the table of them, and a restart or another gateway changes nothing.

## Who may use it

A socket's mode keeps out other users, and no browser can reach one. A loopback port has neither defence.

| Option for a port | Outcome |
|---|---|
| Check `Host` and `Origin` only | It stops pages, and no other user |
| Find the peer's user in `/proc/net/tcp` | It needs no secret. But it is for Linux alone, and lets in whatever the same user's programs can be tricked into fetching. |
| A token that lasts | Whoever binds the port while the gateway is down is sent the token, and keeps the profile's rights |
| **A token that is new at each start, and those checks too** | Chosen. `--token-file` gives the lasting one to those who ask. |

Nothing on a plain port can keep such a user from making up answers, so the manual says to prefer a socket.

## Smaller traps

- `http.ServeMux` redirects `a//b` and `a/../b` to tidier paths, which are other objects. The gateway matches its few routes itself.
- An unescaped `?` cuts a name short, and a misspelt condition is no condition. Unknown parameters, and conditions that it can't enforce, are refused.
- The `ETag` has the hash as well as the number, since a number can come again after an accepted loss.
- A call goes on when its caller leaves. Cancelling it would leave an intent in the state directory for each impatient request.

## A pattern that slowed every command

The token was first checked by a regular expression that ended in `{20,1000}`. Go compiles a counted repetition by copying it, so that took 3 to 4 ms and 600 KB when the program started, whatever the command.
`ledgerlock commit` went from 19 to 22 ms to between 25 and 29, which only a run beside the first release showed. `GODEBUG=inittrace=1` named the package.
With the length checked apart, 100 runs of `ledgerlock get` took 2.3 and 2.5 s, against 2.9 before.
