# The admin log is the access log

## The problem

Nothing listed what admins had done. The list must be written by the entry that makes each change, outlive retentions, backups and restores, and take a million enrolments.

## Where it is kept

| Option | Verdict |
|---|---|
| An object in a shard | It can't be written in the control group's entry, and a retention would drop it. |
| A second log in the control group | It would need its own copy on each node, in each backup and in the archive, and would hold each enrolment twice. |
| The access log | Chosen. It has an author, a time and a hash chain, lies outside the map, and is in every backup. It lacked only acts such as splits and rotations. |

Anchors hold the number of the log's last change, so that a restore can prove that it lacks no revocation. With acts in the log, a rotation after the backup would have made each restore wait for a confirmation.
So changes with only acts are not anchored. The price is that a restore can't tell whether it lacks some.

## What is recorded

`control.Advance` compares the state before an entry with that after it. A repeated or refused call changes nothing, and so leaves nothing. An admin's change of the map that no rule describes is still listed, by its fields' names.

Entries for the register are appended without reading the log, so a call that is sent twice is there twice. A row for each call's hash would have doubled the rows. The reader leaves copies out instead, and so always reads from the start.
A million revoked names took 200 changes, and 3.2 s to list, in one run on three cores of a busy machine.

Four things leave no trace in the control group's state: a resume, the retirement of a CA, the replacement of an anchor at its address, and an admin's acknowledgement of a loss for some names. They are reported afterwards, and marked so.
For a resume the node does that, from a file, since the command may have ended before the group serves.
