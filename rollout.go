package ledgerlock

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
)

// Rollout is one change to many objects, under one ID. See [Client.Rollout].
type Rollout struct {
	ID ID
	// Prefix starts the name of every object. The plan covers all objects under it, and the profile must be able to write them all.
	// The default is the top directory of Objects, such as "site/", or the widest part of that which the profile may write.
	Prefix string
	// Match, if set, is a pattern of path.Match. The plan then covers only the objects whose whole names match.
	Match string
	// Select, if set, is a selector of labels in Kubernetes' syntax, such as "site=ber". The plan then covers only the objects of the names
	// that it matches when the plan is made. It is ErrNoMatch if there are none, here or in a wave's selector.
	Select string
	// Template says where an object's name has the name whose labels count, as "fleet/*/{name}/config" does.
	// By default that is the part after the last slash of Prefix.
	Template string
	Contents []byte
	// ContentsOf, in place of Contents, gives each object its own. It is called concurrently, and more than once for an object.
	// It is called for every object of the plan, and returns an error that matches fs.ErrNotExist for one that is to get none.
	ContentsOf func(object string) ([]byte, error)
	// SkipUnchanged has the plan leave out the objects that hold their contents from ContentsOf already.
	// It keeps those whose heads are from before a loss, since their agents may have a lost version. A hotfix that it skips counts as one no longer.
	SkipUnchanged bool
	// Overwrite has the plan replace hotfixes with their contents from ContentsOf. A hotfix is a head with other contents, which another
	// name than the plan's author made outside any rollout. Otherwise every run leaves those objects alone, and closes the ID there.
	// Every run of a plan that has it must have it too.
	Overwrite bool
	// Message is stored in the plan, for people to read.
	Message string

	// Objects are those that this run takes, in order. All, in their place, takes every object of the plan.
	Objects []string
	All     bool
	// Include names further objects that the plan must have. It creates those of Objects and Include that don't exist,
	// unless OnlyExisting makes that an error. A later run can't add any.
	Include      []string
	OnlyExisting bool
	// IncludeReports has the plan change those of Objects that agents report to, which it otherwise skips.
	IncludeReports bool
	// IncludeDeleted does the same for those of Objects and Include that are deleted, and so makes them again.
	IncludeDeleted bool

	// Waves, if set, takes the objects in their order, and after each wave waits for the agents' reports on all that have
	// committed. The last wave is 100%. If Patience passes with no new report, the silent appliances count against MaxSilent, or else as failed.
	// An agent that is confirming the change adds twice the length of its trial to that.
	// Those whose agents were off before their wave, or are held, don't. A wave passes only if an appliance has applied one of its commits
	// that is still a head. The appliances of unchanged objects count too, if they have failed, or an unfinished rollout still awaits them.
	// The first run of All that has Waves records them with its limits and its Patience. A run without Waves takes those, and none waits less long.
	// A run of Objects records only its Patience, and a later run then needs Waves of its own.
	Waves []RolloutWave
	// MaxFailed is how many appliances may fail, in all waves together, before the rollout stops.
	MaxFailed int
	// MaxSilent, if set, is how many appliances may stay silent, in all waves together. They then don't count against MaxFailed.
	MaxSilent *int
	// Watch is how long each wave is watched once its reports are in. An agent that fails in that time counts, and so does one
	// that has applied the change and is not heard from after it. 0 takes the time of the plan.
	Watch time.Duration
	// Rate is the most commits to start in a second. 0 is no limit.
	Rate float64
	// DryRun changes nothing, and stores no plan. PlanOnly stores the plan, and commits to none of its objects.
	DryRun, PlanOnly bool
	// Patience ends the rollout once no object has answered for this long. 0 waits until the context ends.
	Patience time.Duration

	// Progress, if set, is called about ten times a second.
	Progress func(RolloutCounts)
	// WaveEnds, if set, gets the number of objects at which each wave would end if none had moved, once the plan is known.
	WaveEnds func(objects []int)
	// Each, if set, gets every object's verdict, Unknown ones too, one call at a time.
	Each func(Verdict)
	// Moved, if set, gets the name of every object that counts as moved, just before Each gets its verdict.
	Moved func(object string)
	// Hotfix, if set, does the same for every object whose hotfix is left alone, with the name that made it.
	// The name is empty if a salvage has lost the last version, which may have been a hotfix.
	Hotfix func(object, author string)
	// Reported, if set, gets the last known report on each of the objects whose appliances are counted, when a rollout in waves ends.
	Reported func(RolloutStatus)
	// Compare, if set with DryRun or PlanOnly, gets each object that would change, in order. Before is nil for one that would be created.
	Compare func(object string, before, after []byte)
}

type (
	// RolloutWave is how many objects have the change when the wave ends: a Percent, or a number of Objects.
	// Or it adds just the objects that a Selector matched when the plan was made. Only the run that makes the plan can give new selectors.
	RolloutWave = fleet.Wave
	// RolloutStop is why a rollout in waves has stopped. Running it again takes it up where it was.
	RolloutStop = fleet.Stop
)

// The reasons for a stop.
const (
	// StoppedFailed means that more than MaxFailed appliances have failed.
	StoppedFailed = fleet.StopFailed
	// StoppedSilent means that the failed and the silent together are more than that, or that some of the wave
	// are silent and none has applied the change.
	StoppedSilent = fleet.StopSilent
	// StoppedUnproven means that none of the wave has applied the change, though none is silent. They may all be off.
	StoppedUnproven = fleet.StopUnproven
	// StoppedEmptyWave means that no object has committed in a wave that is a selector, as when all of them have moved.
	StoppedEmptyWave = fleet.StopEmptyWave
	// StoppedWithdrawn means that a later rollout has given some object its earlier contents back. The change then needs a new ID.
	StoppedWithdrawn = fleet.StopWithdrawn
	// StoppedUnfinished means that the context ended, or that a call failed.
	StoppedUnfinished = fleet.StopUnfinished
)

// RolloutCounts are a rollout's objects by outcome. Committed, Closed, Reused and Unknown always add up to Objects.
type RolloutCounts struct {
	Objects   int `json:"objects"`
	Committed int `json:"committed"`
	Closed    int `json:"closed"`
	Reused    int `json:"reused"`
	Unknown   int `json:"unknown"`
	// Earlier is those of Committed that another run had committed.
	Earlier int `json:"earlier"`
	// Unsent is those of Unknown for which this run has sent no commit. In a dry run, it is those that would change.
	Unsent int `json:"unsent"`
	// Moved is those of Closed that had changed since the plan was made. A dry run adds those that it would close for that.
	Moved int `json:"moved"`
	// Hotfixes is those of Closed whose hotfixes the plan leaves alone. A dry run adds to it in the same way.
	Hotfixes int `json:"hotfixes"`
	// Reverted is those of Earlier that a revert has undone since. They can take the change again only under a new ID.
	Reverted int `json:"reverted"`
	// TooOld is those of Unknown on which the ID can't commit, since it is older than the history that is kept.
	TooOld int `json:"too_old"`
	// Unchanged is the objects that held their contents already when the plan was made, and still do. They are not among Objects.
	Unchanged int `json:"unchanged"`
	// ContentsChanged means that the ID belongs to another plan, so this run committed nowhere. Difference says how that differs.
	ContentsChanged bool   `json:"contents_changed"`
	Difference      string `json:"difference,omitzero"`
	// Aborted means that the whole rollout has been aborted, before this run or during it.
	Aborted bool `json:"aborted"`
	// Planned is the objects that have been planned, or compared with the plan. It is set only while Objects is still 0.
	Planned int `json:"-"`
	// Asked is the objects that are known to have a verdict or none. No commit is sent until that is all of them.
	Asked int `json:"-"`
	// Reports, Deleted and NoContents are the agents' reports, the deleted objects and those for which ContentsOf had nothing.
	// The plan skips them, and they are not among Objects.
	Reports    int `json:"-"`
	Deleted    int `json:"-"`
	NoContents int `json:"-"`
	// Halted is those of Unknown whose shard has been rolled back, and refuses service.
	Halted int `json:"-"`

	// Wave is the one that a rollout in waves has come to, from 1. The fields below are set only for such a rollout.
	Wave int `json:"-"`
	// Waves, MaxFailed and MaxSilent are those that the run goes by: its own, or else the plan's.
	Waves     int  `json:"-"`
	MaxFailed int  `json:"-"`
	MaxSilent *int `json:"-"`
	// Applied, Failed, Silent, Off, Held and Scheduled divide the appliances of the committed objects by what they had reported at the last count.
	// They include those that only the rollout's other runs name, and those of the unchanged objects that hold the rollout up.
	Applied   int `json:"-"`
	Failed    int `json:"-"`
	Silent    int `json:"-"`
	Off       int `json:"-"`
	Held      int `json:"-"`
	Scheduled int `json:"-"`
	// RolledBack is those of Failed whose agents have gone back to their last good version.
	RolledBack int `json:"-"`
	// Waiting means that the wave has committed, and that its reports are awaited.
	Waiting bool `json:"-"`
	// Watching means that those are in. Watch is then how long the wave is to be watched, and Watched how long it has been.
	Watching bool          `json:"-"`
	Watch    time.Duration `json:"-"`
	Watched  time.Duration `json:"-"`
	// Timeout is how long a wave waits for the silent: the run's Patience, or that of the rollout's first run if it is longer.
	Timeout time.Duration `json:"-"`
	// Stopped is empty unless the rollout has stopped. Check it beside Outcome: it can be set after the last wave too.
	Stopped RolloutStop `json:"-"`
}

// Outcome sums the counts up, by what needs attention first: Reused, Unknown, Closed. Committed means every object.
// A rollout that has been aborted, or reverted anywhere, is Closed at best.
func (c RolloutCounts) Outcome() Outcome {
	switch {
	case c.Reused > 0 || c.ContentsChanged:
		return Reused
	case c.Unknown > 0:
		return Unknown
	case c.Closed > 0 || c.Reverted > 0 || c.Aborted:
		return Closed
	}
	return Committed
}

// Rollout makes the ID's plan if it has none, and then runs it. The plan is stored in the cluster, has the head of each
// object, and never changes. A run commits the contents to every object that still has that head, and closes the ID on the
// others. So running it again, from any machine, finishes the job, repeats nothing and overwrites no later change.
//
// If the ID belongs to another plan, it commits nowhere. Like any write, it returns an error only if it sent no commit to
// any of the objects. That matches ErrTooOld if the ID can get no plan: it is from before a loss, or before feature level 2.
func (c *Client) Rollout(ctx context.Context, plan Rollout) (RolloutCounts, error) {
	return withFleet(ctx, c, plan.Patience, func(f fleet.Fleet) (RolloutCounts, error) { return runRollout(ctx, f, plan) })
}

func runRollout(ctx context.Context, f fleet.Fleet, plan Rollout) (RolloutCounts, error) {
	if plan.Prefix == "" && plan.All {
		return RolloutCounts{}, errors.New("a rollout of All needs a Prefix")
	} else if plan.Prefix == "" {
		plan.Prefix = f.DefaultPrefix(plan.Objects)
	}
	counts, err := f.Run(ctx, fleet.Rollout{
		ID: plan.ID, Prefix: plan.Prefix, Match: plan.Match, Message: plan.Message, Objects: plan.Objects, All: plan.All, Include: plan.Include,
		Select: plan.Select, Template: plan.Template, WaveEnds: plan.WaveEnds,
		Contents: plan.Contents, ContentsOf: plan.ContentsOf, SkipUnchanged: plan.SkipUnchanged, OnlyExisting: plan.OnlyExisting,
		Overwrite: plan.Overwrite, Rate: plan.Rate, DryRun: plan.DryRun, PlanOnly: plan.PlanOnly, Compare: plan.Compare,
		Waves: plan.Waves, MaxFailed: plan.MaxFailed, MaxSilent: plan.MaxSilent, Watch: plan.Watch, Timeout: plan.Patience,
		IncludeReports: plan.IncludeReports, IncludeDeleted: plan.IncludeDeleted,
		Reported: func(status RolloutStatus) {
			if plan.Reported != nil {
				plan.Reported(status)
			}
		},
		Hotfix: func(object, author string) {
			if plan.Hotfix != nil {
				plan.Hotfix(object, author)
			}
		},
		Progress: func(counts fleet.Counts) {
			if plan.Progress != nil {
				plan.Progress(RolloutCounts(counts))
			}
		},
		Each: func(object string, a fleet.Answer, moved bool) {
			if moved && plan.Moved != nil {
				plan.Moved(object)
			}
			if plan.Each != nil {
				plan.Each(verdictOf(a, object, plan.ID))
			}
		},
	})
	return RolloutCounts(counts), err
}

// RolloutQuery names a rollout that has begun, and the part of it that a call is about.
type RolloutQuery struct {
	ID ID
	// Prefix, if set, narrows the call to the objects whose names start with it. Only a rollout with neither a plan nor a record needs one.
	Prefix string
	// Message is stored in the plan of a revert.
	Message string
	// Each, if set, gets the states in order, one call at a time. The report then has no Objects, which spares their memory.
	Each func(RolloutStatus)
	// Patience ends the call once no object has answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(stage string, done, total int)
}

type (
	// RolloutReport has a RolloutStatus for each of its Objects, in order, and says whether the rollout is Aborted, or has NoPlan.
	// It has the Prefix that the call covered, and from ShowRollout the plan's Author, Message, Match, Select, Waves, MaxFailed, MaxSilent, Watch and Overwrite,
	// its Timeout, the Hotfixes, the Runs, and the Unchanged objects whose appliances hold it up.
	// From RevertRollout it has the Unrecovered objects, which are reverted, though an appliance may go on running the change,
	// or which were ChangedBy an earlier rollout that the reverted one has carried on.
	// One that comes with an error says how far the call came, and may be empty.
	RolloutReport = fleet.Report
	// RolloutHotfix is an Object that the plan leaves alone, and the Author of its head, if that is known.
	RolloutHotfix = fleet.Hotfix
	// RolloutRun is the Author of some runs, when the first Began, how many Objects they took, and their Waves, MaxFailed, MaxSilent and Watch.
	RolloutRun = fleet.Run
	// RolloutStatus is an Object and its State, with the Version that the ID committed or the Cause of an unknown state.
	// RevertRollout sets MayHoldChange on a moved object, unless that is deleted or has its earlier contents again.
	// ShowRollout adds the Report of a committed object's agent, with its ReportObject, any Error, whether it has RolledBack,
	// and any kind of Silence: "unconfirmed", "after_applying", "after_hold", "maybe_off", "cloned", "unreadable", "superseded", "old_agent" or "foreign_report",
	// which comes with the ReportAuthor. If several agents follow the object, those fields are of the worst, and Appliances counts them all.
	RolloutStatus = fleet.Status
	// RolloutState is what has become of a rollout, or of its revert, on one object.
	RolloutState = fleet.State
)

// The states of an object.
const (
	// RolloutCommitted means that the rollout has committed there.
	RolloutCommitted = fleet.Committed
	// RolloutUncompared means that the ID has committed the planned version there, whose contents can't be compared with the rollout's:
	// they are dropped or damaged, or the caller is an operator.
	RolloutUncompared = fleet.Uncompared
	// RolloutPending means that a run would commit there.
	RolloutPending = fleet.Pending
	// RolloutMoved means that another change came first, so the ID is closed there, or will be.
	RolloutMoved = fleet.Moved
	// RolloutClosed means that the ID is closed there for another reason, such as an abort.
	RolloutClosed = fleet.Closed
	// RolloutReused means that the ID belongs to other contents there.
	RolloutReused = fleet.Reused
	// RolloutTooOld means that the ID can't commit there, and is older than the history that would say whether it did.
	RolloutTooOld = fleet.TooOld
	// RolloutUnknown means that the object gave no answer.
	RolloutUnknown = fleet.Unknown
	// RolloutUnchanged means that the object held its contents already, so the rollout has no commit to make there.
	RolloutUnchanged = fleet.Unchanged
	// RolloutReverted means that a revert has put the earlier contents back.
	RolloutReverted = fleet.Reverted
	// RolloutCreated means that a revert left the object alone, since the rollout made it, or made it again after a deletion.
	RolloutCreated = fleet.Created
	// RolloutDropped means that a revert left the object alone, since a retention has dropped the earlier contents.
	RolloutDropped = fleet.Dropped
	// RolloutDamaged means that a revert left the object alone, since the earlier contents are damaged on every replica, or a salvage may have lost them.
	RolloutDamaged = fleet.Damaged
	// RolloutLost means that a revert left the object alone, since an accepted loss or a restore may have taken the rollout's version.
	// An agent that has that version keeps it until a new one is committed.
	RolloutLost = fleet.Lost
)

// What an object's agent has reported about the rollout's version.
const (
	// RolloutApplied means that the file holds the version, and that the hook has succeeded.
	RolloutApplied = fleet.Applied
	// RolloutFailed means that the check, the write or the hook has failed.
	RolloutFailed = fleet.Failed
	// RolloutSilent means that no report that the profile may read speaks of the version.
	RolloutSilent = fleet.Silent
	// RolloutOff means that the agent was off before its wave, and that every node vouches that it has not returned.
	RolloutOff = fleet.Off
	// RolloutHeld means that a technician holds the file, and that the agent is online.
	RolloutHeld = fleet.Held
	// RolloutScheduled means that the agent is online, and waits for its window. A wave waits for it, however long that takes.
	RolloutScheduled = fleet.Scheduled
)

// Errors of the calls about a rollout.
var (
	// ErrNoRollout means that nothing shows that a rollout with the ID ever began.
	ErrNoRollout = fleet.ErrNoRollout
	// ErrNoObject means that a rollout has no object to change, or lacks one that it may not create.
	ErrNoObject = fleet.ErrNoObject
	// ErrOldAgent means that a write or a rollout has not sent a bundle or an approved change, since an agent may be too old to understand it.
	ErrOldAgent = fleet.ErrOldAgent
	// ErrIDInUse means that the ID that was given for a revert belongs to another rollout.
	ErrIDInUse = fleet.ErrIDInUse
	// ErrPartial comes with the report of an abort or a revert that has covered only the objects that it could find. The plan may
	// have been lost, so that a revert can't name the lost objects that it created, or so that commits under way may create others where
	// the shards can't ban the ID.
	ErrPartial = fleet.ErrPartial
)

// BegunRollout is the ID and the Prefix of a rollout, its plan's Author, Message and Time, and the ID that it Reverts if it is a revert.
// Its State is "planned", "unfinished", "stopped", "finished", "aborted", "reverted" or "unknown".
type BegunRollout = fleet.Begun

// RecentRollouts returns up to limit rollouts under a prefix, by when their plans were stored, newest first.
func (c *Client) RecentRollouts(ctx context.Context, prefix string, limit int) ([]BegunRollout, error) {
	return withFleet(ctx, c, 0, func(f fleet.Fleet) ([]BegunRollout, error) { return f.Recent(ctx, prefix, limit) })
}

// ShowRollout reports the state of each object that a rollout is meant for, and what its agent has reported.
// To find the reports, it lists all that the profile may read. It changes nothing.
func (c *Client) ShowRollout(ctx context.Context, q RolloutQuery) (RolloutReport, error) {
	return withFleet(ctx, c, q.Patience, func(f fleet.Fleet) (RolloutReport, error) { return f.Show(ctx, q.query()) })
}

// AbortRollout closes the ID on every object of the plan where it has not committed, so that no run ever commits there.
// An ID that has no plan yet can't get one afterwards.
func (c *Client) AbortRollout(ctx context.Context, q RolloutQuery) (RolloutReport, error) {
	return withFleet(ctx, c, q.Patience, func(f fleet.Fleet) (RolloutReport, error) { return f.Abort(ctx, q.query()) })
}

// RevertRollout aborts a rollout, and then puts back each object's own earlier contents wherever the rollout's version is
// still the head. It starts at most rate commits a second, unless that is 0, and reports on the objects where the rollout
// had committed, or may have before a loss. The revert is a rollout under the new ID: it can be run again, shown, aborted and reverted.
// It then reads the reports, and waits up to the Patience for the appliances that are online, or have never applied the earlier contents.
func (c *Client) RevertRollout(ctx context.Context, q RolloutQuery, id ID, rate float64) (RolloutReport, error) {
	return withFleet(ctx, c, q.Patience, func(f fleet.Fleet) (RolloutReport, error) { return f.Revert(ctx, q.query(), id, rate) })
}

func (q RolloutQuery) query() fleet.Query {
	return fleet.Query{ID: q.ID, Prefix: q.Prefix, Message: q.Message, Progress: q.Progress, Each: q.Each}
}
