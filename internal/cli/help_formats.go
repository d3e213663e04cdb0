package cli

// These end the help of the commands whose output has more fields than a script's author could guess.
const (
	RolloutFormat = `

With --json the result has id, prefix, dry_run, aborted and these:
  outcome           stopped, or else reused, unknown or closed if any object is, or else committed;
                    it is closed too if the rollout has been aborted or reverted
  objects           the sum of committed, closed, reused and unknown
  earlier           those of committed that another run had committed, and reverted those that a revert has undone
  unsent            those of unknown for which this run sent no commit; in a dry run, those that would change
  too_old           those of unknown on which a retention or a loss keeps the ID from committing
  moved             those of closed that had changed since the plan, whose names are in moved_objects
  hotfixes          those of closed that --from leaves alone, each with its object and author in hotfix_objects
  unchanged         the objects that --from skips, which are not among objects
  contents_changed  whether the ID belongs to another plan, and difference says how
  waves             wave, of, the counts of appliances, up to five failed_objects, and why it stopped: failed, silent,
                    unproven (none of the wave has applied it), empty_wave, withdrawn (a later rollout has taken it back)
                    or unfinished (a signal or an error)
A line of --diff has object, any creates and approval, and either diff or same_as, which names an earlier object with that diff.`

	ShowFormat = `

An object may also be reused (the ID belongs to other contents), too_old (to tell) or unknown (no answer: exit code 4).
Uncompared means that the ID has committed there, perhaps with other contents: they are gone, or the profile is an operator's.

With --json, a line of --list has object, state, report, and any version, report_object, error, rolled_back and silence.
Those are of the object's worst appliance, and appliances has the counts of all.
A silence is unconfirmed, after_applying, after_hold or after_scheduling (it then lost contact), maybe_off (the nodes can't vouch that it
has been off since before its wave), cloned (two copies keep its report), unreadable, superseded (by a later version),
old_agent (it may still be on trial) or foreign_report (report_author wrote it, and not the agent).
The last line has id, prefix, aborted, no_plan, objects, a count for each state, and the plan's author, message, match,
overwrite, waves, max_failed, watch_seconds and timeout_seconds. Each of its runs has author, began, objects and those last four.
It has hotfix_objects, as in rollout, if the plan leaves any alone, and unchanged_objects if the appliances of any
hold its waves up. Those are not among objects.
rollouts abort and rollouts revert print the states and counts in the same form.`

	RevertFormat = `

It counts only the objects where the rollout committed, and changes only those that it counts as reverted. The others have
moved on, were created by the rollout, or have earlier contents that are dropped or damaged, or else NEW is closed, reused,
too_old or unknown there. An object also counts, as lost, if a loss may have taken the rollout's version, which its
appliance then keeps until you commit a new one. One that has moved on may still hold the change, unless it is deleted or
has its earlier contents again. With --json that is may_hold_change, and reverts in the last line is the rollout's ID.
It also counts unrecovered_objects: those with an appliance that rejects the earlier contents, or has never applied them and
stays silent for --timeout, and those that keep the change of an unfinished rollout which this one has carried on.`

	FleetFormat = `

With --json, the last line has the counts, and the others have these:
  object, report_object
  agent, labels          the name that owns the report; with --select or --by, the labels
  old_agent              whether it has yet to state or show that it is of release 0.6 or later
  wanted, applied        the head, and the last version that the agent applied or went back to, or 0
  state                  as above, with any error and rolled_back; with unknown, the error says why
  repaired               how its directory had been changed when the agent last put the head back
  report_author          the name that wrote the report, if that is not the agent's
  contact                online, off or unknown
  last_contact           when a node last heard from it, with its name and address; or contact_detail says why that is not known
  cloned, clones         whether two processes keep its report, or two Linux machines use its name, and where
With --by, a line for each group comes before the last, with key, value and the counts.
A clone shows within two heartbeats. A copy of a running machine's memory does not show.`

	AuditFormat = `

With --json, a finding has object, version and problem. The last line has the result (sound, broken or unfinished), objects,
versions, opened (those whose contents were checked), dropped (those that a retention has taken) and findings.
It also has unfinished if the audit ended early, whatever its result.`

	ReportFormat = `

A report, whose name may have up to 480 bytes, has format, object, version, id, hash, epoch and these:
  status                applied, failed, held, scheduled, or confirming, from before an install with --confirm-within until its trial is over
  confirm_within_s      that flag, in seconds, while the status is confirming
  step, error           what failed (unpack, approval, check, when, write, hook or confirm), and why, or what delays a trial
  repaired              how the directory had been changed when the agent last put this version back
  rolled_back, back_to  the version is rejected, and the file holds that earlier one
  earlier               the same for up to seven earlier versions
  last_applied          the last version that has succeeded, if no other field shows it
  keeps_lost            true if the file holds a version that the cluster has lost, or may have
  none_applied          true if the appliance no longer has any version that has succeeded, as after a restore`

	AdminLogFormat = `

With --admin, each event has one of these actions:
  Names      enrolled (also by renew), joined, renewed, revoked, saw_unregistered, made_token, revoked_token,
             set_grace, allowed_renewal
  Keys       rotated_keys, rotated_root_key, rotated_ca, listed_former_clients, retired_ca, made_issuer, retired_issuer
  Settings   set_retention, set_quota, finished_upgrade, and changed_map for any other
  Machines   added_node, began_removing_node, kept_node, removed_node, added_anchor, replaced_anchor, removed_anchor,
             moved, set_zone, preferred_zone, split_shard
  Disasters  resumed, restored, restored_from, confirmed_access, accepted_loss, released_shard, acknowledged_for,
             acknowledged_for_all
An event marked reported, such as a resume, happened outside the control group, and was recorded just afterwards.
One that is carried_over is from before an upgrade, and has no author.`
)
