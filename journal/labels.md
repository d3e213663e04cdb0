# Labels, selectors and rings

## The problem

In a trial with 300 appliances, every choice by site, model or ring was a list that awk made for `--objects`, and nothing grouped results. The cluster knew objects and names, but no fact about a name that an admin had chosen.

## The design

We built only the chosen options. The others were weighed on paper.

| Question | Option | Outcome |
|---|---|---|
| Where are labels kept? | In the certificate | A change would need a renewal, and an appliance that is off would keep the old ones. |
| | In the agent's report | An appliance could leave the canaries, or join them. |
| | In hidden objects | A million reads for each selection, and a restore would take them back to its backup. |
| | **In the access log** | Chosen. Backups, archives and the admins' record have them already. A node keeps a tree from each name to its set, which names share. |
| How does a late copy of a call undo nothing? | Entries that only grow, as for rights | Labels must change back and forth. |
| | A revision for each name | The log would hold changes without effect, and the admin log would list them. |
| | **The call names the last change that its admin saw** | Chosen. The control group already checks prefixes in that way. It refuses the call if one of its names has been labelled since. |
| Whose is an object? | The name whose rights cover it | A shared prefix has many, and an appliance that has yet to join has none. Its object would be missed in silence. |
| | The author of its report | Any reader can report on an object. |
| | Any part of it that is a name | Whoever joins as `config` or `fleet` would give all objects its labels. |
| | **The part at one place, by a template** | Chosen. The default is the part after the prefix. A selector chooses no object whose name the register lacks, so `site!=ber` with a wrong template matches nothing, and not everything. |
| Who reads labels? | Whoever reads a name's prefix | A reader would get a part of a selection, with no sign of the rest. |
| | **Admins, operators and planners, who read all** | Chosen |
| Who evaluates a selector? | The nodes | A plan needs several selectors at once, and the exporter needs every label. |
| | **The client, from a directory of all names** | Chosen. It takes 12 bytes beside each name. |
| Which parser? | Our own | About 150 lines, and a dialect. |
| | **`k8s.io/apimachinery`** | Chosen. Its packages allocate 90 kB at the start. An idle agent had 7.9 to 8.2 MB of private memory with it, and 7.6 to 7.9 MB in the build before. Its errors name no place, so we parse each term by itself first. |
| What is a wave of a selector? | An order of the objects, and a size | This was the first plan. Sizes count commits, so a canary that had moved would be replaced by an appliance of the next ring. |
| | **A ring in the plan's entry, and two rules in the gate** | Chosen. No wave spans two rings, and no run passes a ring with no commit. |
| How are such waves written? | With commas | `site=ber,ring=1,100%` would be a first wave of all of Berlin. |
| | **With semicolons** | Chosen |

## What went wrong on the way

- The random test of rings judged the reports 3 s after the last run. With another seed, a failure stopped that run while an appliance was in its trial of 7 s, and the test took the right report for a wrong one. It now waits out the trial.
- An agent's resident memory seemed to have doubled, to 39 MB. All of that was pages of a binary that had just been linked. Copies of both builds gave 18 to 22 MB, by how the page cache held the file.
- Release 0.5 can't read a plan whose waves have selectors. It runs none of it, and shows, aborts and reverts it as a plan that was lost.
- `token create --replace` dropped its secret if it could not write the record, and left the token open. A restore can't know that nobody has the secret, so it would have ended the appliance's key. The command now revokes the token, even if it was interrupted, or says how to. One that is killed still can't.

## Figures

These are from `go run ./rollouts -labels -objects 1000000`, in benchmarks/, with three nodes and the command on one machine of 32 quiet cores. It is one run, with contents of 1 KiB, and three labels for each name.

| Command | Time | Its peak memory |
|---|--:|--:|
| `label` of one name, three times | 0.1 s or less | 53 MB |
| `token create --replace` | 0.1 s | 52 MB |
| `label --list` of all, from a CSV | 27.6 s | 575 MB |
| `clients --select`, and `clients --by` | 3.7 and 3.8 s | 131 MB |
| `rollout --select` of 1,000 | 2.9 s | 95 MB |
| `rollout` of all, with no selector | 34.3 s | 295 MB |
| The same with a selector that matches all | 35.5 s | 308 MB |

That run was ended at 370 s, about 220 s after the last of these, before the reports had been set up and a rollout in rings had finished. So rings have no figure at a million.
With 150,000 objects and as many agents, on eight cores of a busy machine, `'ring=0;ring=1;100%'` took 52 s in 319 MB, and `1%,10%,100%` took 55 s in 336 MB. So rings cost nothing that shows.
But both take about 750 µs of the command's processor time for each object, where [an earlier run](large-waves.md) took 150 to 180. Labels are not the cause: with 40,000 objects, the build from before them took 35 and 37 s of it, and this one 32. [Release 0.5 takes as much](looks-for-an-abort.md#waves-have-not-become-dearer-since-05).
