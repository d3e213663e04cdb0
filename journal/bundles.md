# Bundles, and the check's copy

## The problem

An appliance had one file, and real ones have twenty that must change together. In a trial with 300 agents we wrote a tar packer, a check and a swap of links by hand. `--diff` then gave 300 pairs of hashes, and a deleted unpacked file went unnoticed.

## The design

A directory is one object, so one commit and one receipt cover it, and nodes don't change. To the agent's machine it is a file whose contents are the tree's encoding. The machine gained only a refusal, and a text for the report.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The encoding | A line and the data for each file. A set of files has one encoding, which the fuzzer checks. | Tar has many encodings of one set, and links and devices to refuse. It pads each file to 1 KiB or more, which a million objects pay for. |
| Telling it from a plain file | A zero byte and two words. Whatever begins so is never installed as a file. | Taking what does not parse for a plain file would install a damaged bundle, or a later format. |
| Modes | Git's one bit, and a file that states the rest | The modes on the disk differ with the umask, so CI and an approver would get other bytes. |
| What is secret | What other users can't read | A separate mark is not on the appliance's disk, so the tree's SHA-256 would not be the bundle's. |
| A key that nobody marked | Packing refuses it, and names the line to add. | It would arrive with mode 0644, and show in CI's diffs. |
| The switch | `renameat2` exchanges two real directories. | A link to numbered directories also works off Linux. But the first version must still replace a real directory, packages replace links, and old trees stay where programs walk. |
| Copies for going back | Real trees | An encoded copy needs room to unpack, and going back must work on a full disk. |
| Bundles under `--from` | The directories that fit `--match` | A marker file in each is one more thing to forget. |

The factory's directory may have links, as Debian's `/etc/nginx` does, and a failed first version must bring those back. So the agent has a second encoding for trees that are no bundle. No version can have it.

## The check

At first the check got its file alone, and [relative includes failed](bugs/check-cannot-find-includes.md). It then got links to the real neighbours, and a check that rendered its own `nginx.conf` beside `$1` emptied the real one.

| Option | Why not |
|---|---|
| Links, and a warning in the manual | A warning is no fix. |
| Hard links | A write goes through those too. |
| Landlock | It lists where writes are allowed, and `nginx -t` writes logs wherever its configuration says. |
| An overlay over the real directory | It needs the right to mount, which many agents lack. |
| Swapping the new directory in, and back if the check fails | A program that restarts meanwhile would load what has not passed. |
| Copies of the directories above too | For `/etc/nginx/nginx.conf` that is all of `/etc`. |

So the check gets copies of the file's own directory. Includes that begin with `../` no longer work, as in 0.5. A link to the file from a neighbour, as from `sites-enabled`, now leads to the new contents.
A bundle's copy alone would miss absolute includes, which Debian's `nginx.conf` has. Where the agent may mount, the copy therefore also lies over the real directory, for the check alone.

Trying an agent that was not root found one fault that no test had: root added a directory, the repair moved the old tree aside and could not delete it, and its temporary name then blocked every later change. Such a tree now gets another name.

## The checks

`TestADirectoryIsNeverAMixWheneverThePowerIsCut` cuts the power at each step of four changes, on real trees, and loses whatever was not synced. The search has two more sets of bounds, with edits and with envelopes that must be refused.
