# A fleet that can page someone

In a trial with 300 agents, 83 had failed and 50 were off. No alert fired, and the page said "Healthy". The only profile that could count them could also read every appliance's keys.

## What an operator may read

Reports and plans are ordinary sealed objects, and a report quotes the output of a failed check, which may quote the configuration.

| Option | For | Against |
|---|---|---|
| Give operators the keys of reports and plans | No new code on the node | A report can have any name, so no right can tell it from a configuration. It shows the output. A marker can be checked only with the secret of the configuration, which confirms guesses at that. |
| Agents write a second report, without text | It would have proofs | Twice the commits, nothing from agents of 0.5, and the marker's problem stays |
| The node runs the survey, and returns counts | One call | Hundreds of megabytes and minutes of work on a node, and a second copy of `show` and `abort` |
| **The node opens each read, and redacts it** | `fleet status`, `show`, `list` and `abort` stay one piece of code | Redacted contents have no proof |

The last was built. Two parts guard it. `access` takes keys and sealed contents out of every reply to an operator, whatever made that reply, and `redact` adds back a list of known fields. A test keeps that list equal to a report's fields, since a missing one could make an appliance look better.

Three things were not obvious:

- A plan has the unsalted SHA-256 of each object's contents. With the template, that gives away a short password. All digests get one value, and not zero, which a plan reads as another kind of change.
- A marker's digest would let anyone forge a report, so the node checks it, and says only whether it is genuine.
- **The first version would have been stuck after an accepted loss.** The exporter's state directory may have proofs of lost versions, and an operator has no command to acknowledge those. It has acted on none, so it now forgets them, and is told of no loss. The survey's own rules for losses still make those appliances `unknown`.

An abort closes an ID on every target, so an operator may close any ID that it knows. To allow only rollouts' IDs, the node would have to read a plan's root for each of a million closures. A closure is never a wrong verdict, so that was left.

A verdict that an operator downloads has no salt. `verify --contents` then said that it was "not about these contents", which was wrong. It now says that it can't tell.

## Counting again and again

A survey takes three calls for each appliance, which is far too much to repeat every few seconds.

| Option | |
|---|---|
| Follow the records | Work only for changes. But contacts are in no record, and gaps, losses and markers would each need a rule of their own. |
| **List all heads, and read only what has changed** | A row depends on three heads, so equal heads give an equal row. Nothing can be missed, and the waves already count in this way. |

The random lives of a rollout now also run such a survey, as an operator with a memory, and require that no harmed appliance is `current`.

**Once a count fails,** dropping the series would end the alert for failed appliances, and keeping them would report health. So troubles stand, and all else becomes `unknown`.

**To bound the series,** the first idea was to keep the largest values of each label. With a thousand equal sites, that loses the one that fails. Values with trouble come first.

**What the failures share** is in an annotation, since a label that changes would page again. With real agents, a lost site showed as `model=x100 (13). site=s3 (17)`, where the model was only the most common one. So each now gives its size too, as in `site=s3 (17 of its 17)`.

## The state of a rollout

`rollouts show` asks every object, which a list can't afford. Runs now record their ends, with a mark or a record of the waves. Nothing can record that a run has died, so there is `unfinished`, and no `running`.

## A limit for silence

Making `--max-silent` an allowance, beyond which the silent count as failed, would have needed no unset value. But `--max-failed 5 --max-silent 0` would then pass five silent appliances. So each has its own limit, and without the flag they share one, as in 0.5.

## Figures

With 120 real agents and Prometheus at the shipped settings, on a busy machine, `LedgerlockAppliancesFailed` fired 33 s after a bad rollout had begun, in one run. It named the model and the ring of the ten failures.
The dashboard's queries have run against that Prometheus. Its panels of the cluster had no data there, and Grafana itself has not drawn it.

`go run ./rollouts -objects 1000000 -exporter 12s` ran once, with three nodes on 32 cores, 60,000 agents connected, and 2,000 commits a second. The host took 600 core-seconds from that run, at times that are not known, and its first rollout took 63 s and 550 MB.

| Commits | p50 | p99 | The servers' cores |
|---|--:|--:|--:|
| Without the exporter | 5.1 ms | 9.4 ms | 3.8 |
| During its first count, at 5,000 appliances a second | 7.8 ms | 28.5 ms | 5.7 |
| While it is paused, in three turns | 4.4, 5.1, 5.6 ms | 6.8, 8.7, 10.0 ms | 3.4 to 3.7 |
| While it counts again, in the turns between | 5.3, 4.5, 7.1 ms | 13.7, 9.8, 17.0 ms | 3.6 to 4.2 |

The slowest of 696 scrapes took 0.1 s. A first count with no limit on its rate took 51 s, and a later one 11 s. A failure showed, with its site, after 23 s. The exporter peaked at 820 MiB.

**The aim that the exporter leave p99 alone is missed,** by 1 to 7 ms in each turn. The guess was that half a core for the listing would not show. Which part costs that was not measured: three million listed names, the contacts, or a million labels, which are all fetched in each count.
[Spreading a count](#spreading-a-count) has since ended most of that.

The run was cut off before `fleet status --select --by`. With 300,000 appliances on 8 busy cores, that took 33 s and 243 MB. It reads every report, whatever it selects.

## Spreading a count

In a profile at 100,000 appliances, a count cost the nodes about 0.25 s for the listing, 0.27 s for the contacts, and 0.03 s for the labels. So the labels, our first suspect, were the least of it.

| Change | Why |
|---|---|
| A page of labels has an edition, and a call that names the current one gets no names. | We first meant to go by the access log's number. But a million appliances renew every few seconds, and a restore uses numbers again. The edition is the hash of the last change that added, labelled, revoked or readmitted a name. |
| A node gives a long page of a listing its room at once, and does not copy it if no object is in memory. | Less garbage for each name |
| The exporter has four threads. | Its collections took every idle core of a host that it shared with the nodes. |
| It lists 200,000 names a second, for up to 15 s. | A failure may wait for two counts, a pause of 10 s, and 45 s of Prometheus. Counts of 20 s make that 95 s, by arithmetic. Without the 15 s, a larger cluster would page late. |

One exporter took each setting in turn, in a build that read those from a file. It counted with no pause, at a million appliances, three nodes on 32 quiet cores, tmpfs, and 2,000 commits a second. The host took 3 core-seconds.
Each figure is for 6 s. Every row has the first two changes, which were not timed by themselves. This host was faster than that of the figures above, so compare only within the table.

| Threads | Listing | Commits' p99 in ms | Then, with it paused | The servers' cores | A count |
|--:|---|--:|--:|--:|--:|
| 32 | At full speed | 6.3, 6.3, 6.3 | 3.1 | 3.9 to 4.0 | 8 s |
| 2 | At full speed | 6.1, 5.5, 4.8 | 3.3 | 3.8 to 4.0 | 9 s |
| 2 | Paced | 4.3, 4.2, 4.2 | 3.3 | 3.2 to 3.4 | Not seen |
| **4** | **Paced** | 4.1, 3.9, 4.4 | 3.6 | 3.2 to 3.6 | 26.5 s, of which it was stopped for 6 |

**So the exporter still moves p99,** by under 1 ms where it was 3. The rest needs counts whose cost follows the changes, and not the fleet's size.
The first count is as dear as before, since it makes three calls for each appliance. Scrapes, memory and the time to a page were not measured again at this size.

## Decommissioned appliances paged

This had two causes. A revoked appliance was `off`, since the exporter knew nothing of revocations. The page of labels now says who is revoked.
And the rule took any fall of the online for appliances that had gone off, so deleting 5% of a fleet fired it if just one other was off. It now needs the off to have risen too.
Subtracting the fall of the total was the other option. Deleting appliances that had long been off would then have hidden a real outage for half an hour.
