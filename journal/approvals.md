# Approvals, and windows

## The problem

An appliance installed whatever any writer, admin or stolen node gave it. In a trial with 300 agents, CI's one profile owned the fleet. And a check that said "not now" counted as a failure, so there were no maintenance windows.

## Approvals

People sign with SSH keys, and the signatures travel inside the contents. So nodes, proofs and backups don't change, and a revert repeats an old approval for free.
Quorum receipts or a witness would catch only false verdicts, since honest replicas commit a forged request too. Signers that expire need appliances' clocks to be right.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Undoing a date from the far future | A rank is the policy's number and then the date, and the statement names its policy. | We first meant a new policy to lower the floor to its own date. A liar could then hold that policy back until after a final change, and use it to undo that. |
| When the floor rises | When a version passes its trial | At the install, a final change whose hook fails would bar its own revert. |
| One file changes among a million | `approve new` leaves out the objects that are approved already. | A tree over all of them changes every path, and so commits every object. Having `rollout` ignore approvals would keep a new policy from ever arriving. |
| What an approver's diff starts from | The head, if that is approved itself | Any head would let CI commit a line first, and so hide it. A base from CI's own directory is CI's word. |
| A secret or binary file in a review | No token without `--accept-unseen` | If it were just left out, CI could mark a hostile file as secret, or put a zero byte in it. |
| Signing | A second command with a token | `--yes` after an earlier look may sign other bytes. |
| The changeover | An agent without roots takes approvals off unread. | A flag that allows unapproved versions is one that stays on. |
| The signatures | `ssh-keygen` makes them, and `hiddeco/sshsig` verifies them. | Signing in Go needs our own code for passphrases, agents and security keys. |
| A leaf | It has a random salt. | A path has its neighbour's leaf, against which an appliance could test guesses at a password. |

Two ways past the approvers were not in our first design, which looked only at new versions:

- The agent fetches a good version again when it has lost its contents, and took whatever came under that version's hash. With roots it now takes only the SHA-256 that it has recorded.
- A liar can call a final fix lost, and then make the next trial fail. The agent would have gone back to the version before the fix. It now forgets what is below the floor.

## Windows

`--when` is one more stage of the candidate, which going back never passes through. Exit code 1 means not now, and any other is a failure, so a typing mistake can't stall a rollout unseen.

The agent can't read plans, so it knows a revert by its contents. Fetching the version before last would catch a few more, but costs a whole download for each scheduled change.
Contents alone would also let a change skip its window when it is rolled out a second time, so the record notes which versions were reverts.

A wave waits for a scheduled appliance only while that is online. Its patience starts afresh whenever the number of scheduled ones changes, so an appliance may restart in its window, hours after the last news.

## What the search found

The search has twelve more sets of bounds. With roots, its cluster forges, replays, claims losses, and answers fetches falsely. It found these:

- A replay that came while a command was running missed its chance to pass as it was, and ran the hook. It now waits until the version that it repeats has settled.
- A version that an outage had taken back, and that then waited for its window, stayed `confirming`. Its wave would have stopped at the time-out.
- A liar that withholds a good version's contents leaves the appliance only what it finds in its file to go back to. That stays: the bytes are the appliance's own.

## What it costs

`go run ./rollouts -approved` gives each object a bundle of 1 KiB in two files. These are single runs on 32 cores that other work kept at a load of 100 to 200, so **the times are upper bounds, and only the memory is a figure to keep.** The million ran with `-nodes 1 -kinds 1000`.

| Step | 1,000 objects | 100,000 | 1,000,000 |
|---|--:|--:|--:|
| For comparison: a `rollout` of one plain file | 0.5 s, 64 MB | 5.2 s, 232 MB | 161 s, 484 MB |
| `approve new`, which packs | 0.6 s, 70 MB | 11 s, 212 MB | 217 s, 361 MB |
| `approve sign`, the review | 0.5 s, 67 MB | 8.1 s, 238 MB | 154 s, 328 MB |
| `approve pack` | 0.3 s, 62 MB | 11 s, 90 MB | 87 s, 341 MB |
| `rollout --from` | 1.0 s, 73 MB | 13 s, 307 MB | 341 s, 464 MB |
| `approve new` after one edit, which leaves one object | 0.6 s, 72 MB | 12 s, 224 MB | Not run |

The first row's million takes 25 s on a quiet machine. The approved rollout took 2.1 to 2.6 times as long as that row, which suggests 53 to 65 s there.

**One run on 32 quiet cores has missed the target of 60 s, and kept to that of 500 MB.** It had three nodes, `-brief -kinds 1000` and a million objects, and was cut off before the step with one edit.

| Step | Time | The command's CPU | The servers' | Memory |
|---|--:|--:|--:|--:|
| A `rollout` of one plain file | 36.2 s | 92 s | 154 s | 474 MB |
| `approve new` | 51.1 s | 232 s | 205 s | 353 MB |
| `approve sign` | 28.9 s | 170 s | 149 s | 313 MB |
| `approve pack` | 47.0 s | 252 s | 8 s | 324 MB |
| `rollout --from` | 74.7 s | 334 s | 331 s | 451 MB |

The ratio to the first row is 2.06, and that of an unapproved `--from` was 2.1 on the machine that took 25 s. So the approvals seem to cost little here, and the miss is that of `--from` on a slower machine.
With 250,000 files of 3 kB on 8 cores, planning took about 13 s of 34, and committing the rest. The command's profile is flat: 19% for the receipts by which the plan finds unchanged objects and hotfixes, 13% for reading each file twice, and 13% for the collector.
Commits can't begin before the plan is stored, so 60 s needs a plan without a call for each object, as from a listing that has authors and digests. That is not built.
An approval with its path triples contents of 1 KiB, and `rollout --from` opens each file twice. Rolling out straight from the change's one file would spare those opens, and all of `approve pack`.

An approved edit of one line in a bundle of 200 kB cost the agent's link 2.3 to 2.6 kB, with its report. After a restart it cost 18 kB, with the handshakes.
An idle agent had 17.5 MB resident with a small file, as before this change, and 23 MB with a bundle of 960 files of 1 kB. Reading that bundle once a second took 2.6% of a core.
A binary that was just written in one piece shows 20 MB more, before this change too: the kernel then seems to map its pages in larger runs.
