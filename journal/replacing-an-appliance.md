# Replacing an appliance without the CA's key

## The problem

A re-imaged or exchanged appliance could not have its name back. `join` said "in use", and after `revoke`, "revoked". The only way was `enroll --readmit`, which needs the first admin and `ca.key`.

## The design

We built only the chosen options. The others were weighed on paper.

| Question | Option | Outcome |
|---|---|---|
| When does the old key end? | When the token is made | A restore is then simple, but a failing appliance is cut off for the days that its successor is in the post. `revoke` and then the token gives that anyway. |
| | **When the token is used** | Chosen |
| What ends it? | Deleting the key's record | Enrolled keys have none, and connections, tickets and the shards' fence go by revocations. |
| | **A revocation in the join's own change** | Chosen. The token has its number, and the new certificate carries it, as after a readmission. No check of a caller is new. |
| When is `join` answered? | At once | A node with an old map would serve both keys for a moment. |
| | **Once every shard has the revocation** | Chosen, as for `revoke`. A shard that is down delays a replacement. |
| How does a restore know of the join? | The node writes the record | No node has access to it. |
| | The admin runs a command afterwards | Nobody would. |
| | **It doesn't, and ends the old key unless the log rules the join out** | Chosen. The token stays valid, so the new appliance joins again. |
| What about a token that expired unused a year ago? | End the old key all the same | A restore would cut off a healthy appliance. |
| | Compare its expiry with the clock | The lost changes may be from before the expiry. |
| | **It counts as unused once the log has a change dated after its expiry** | Chosen. That is a fact, since the issuer and the control group both refuse a use after such a change, whatever their clocks say. |
| Does `revoke` end the name's token? | By comparing the two numbers | Both come from the time, so within one second it would not. |
| | **By the order in the log** | Chosen. A revocation that a replacement or a restore makes is marked, and ends no token. |
| Where is a factory's list? | In the token's change | About 8,000 names would fit. |
| | **In changes of its own, after the token** | Chosen. The secret is printed only after the last. |

`join` reuses the key of a profile that is already at `--out`, so that a repeat is safe. With a replacing token that would certify the old key again, and a thief with a copy could then renew, since the online issuer goes by the key's record. So the issuer refuses the key with which the name last joined. It can't know an enrolled key, or one from before that, so `join` itself [takes only a key that it has made](bugs/replacement-keeps-the-old-key.md).

## What is left

If every disk goes back to a snapshot from between the token and its use, and an admin confirms `resume` all the same, nothing shows that a change is missing, and the old key works again. The record helps only if an admin's command has followed the join, and only from the next `record check` or change of access. That word is false, so this is outside the fault model.

## The checks

The simulator's storms replace joined appliances, with two rivals for each token: 9 replacements in 240 new seeds. `TestNoRestoreRevivesAReplacedKey` adds restores from a record that ends anywhere after the token, lost replies and repeated joins.
