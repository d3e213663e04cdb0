package ledgerlock

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/listing"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// FleetQuery chooses the objects whose appliances [Client.FleetStatus] describes.
type FleetQuery struct {
	// Prefix starts their names, and Match, if set, is a pattern of path.Match that their whole names match.
	Prefix, Match string
	// Patience ends the call once nothing has answered for this long. 0 waits until the context ends.
	Patience time.Duration
	// Progress, if set, is called about ten times a second.
	Progress func(stage string, done, total int)
	// Memory, if set, lets a later call with the same one read only what has changed. The appliances then also have their ID and Since.
	Memory *FleetMemory
	// Rate is the most appliances whose reports are read in a second. 0 is no limit.
	Rate float64
	// ListRate is the most names that are listed in a second, for up to 15 s. An appliance with an agent has three. 0 is no limit.
	ListRate float64
	// Rollouts, if set, gets the latest under the Prefix, up to MaxRollouts, as from [Client.RecentRollouts], before any appliance.
	// With a Memory it also gets up to as many older ones that are stopped. Rollouts of a wider prefix count too.
	Rollouts    func([]BegunRollout)
	MaxRollouts int
}

// FleetMemory is what calls of [Client.FleetStatus] have read. The zero value is ready, and one call at a time may use it.
type FleetMemory = fleet.Memory

// Appliance is one agent that reports on an Object, or an object that has no such agent.
//
// Wanted is the object's head, and Applied the last version that the agent has applied or gone back to, or 0.
// State is ApplianceCurrent, ApplianceBehind, ApplianceWaiting, ApplianceUnreported or ApplianceConfirming, or else RolloutFailed, RolloutHeld or RolloutScheduled.
// It is RolloutUnknown if the report can't be read, if a loss leaves it in doubt, or if another name than the agent's wrote it,
// which is then the ReportAuthor. Presence is ApplianceOnline, RolloutOff or RolloutUnknown.
// Agent is the name that owns the report. ID is that of the wanted version, and Since is when the first that it lacks was committed.
// OldAgent means that the agent has neither stated nor shown that it is of release 0.6 or later.
// LastContact is zero if it is not known, and Detail then says why. An appliance is Cloned if it runs in two places at once.
type Appliance = fleet.Appliance

// What only an appliance can be.
const (
	// ApplianceCurrent means that it has applied the head.
	ApplianceCurrent = fleet.Current
	// ApplianceBehind means that it has reported only on other versions.
	ApplianceBehind = fleet.Behind
	// ApplianceWaiting means that its object has no version yet, or is deleted while the agent is online.
	ApplianceWaiting = fleet.Waiting
	// ApplianceUnreported means that the profile can read no report on the object.
	ApplianceUnreported = fleet.Unreported
	// ApplianceConfirming means that it is trying the head, and will go back unless it then reaches the cluster.
	ApplianceConfirming = fleet.Confirming
	// ApplianceOnline means that it has a connection, on which no heartbeat is overdue.
	ApplianceOnline = fleet.Online
)

// FleetStatus passes on the appliances that the profile may read, one call at a time, in the order of their objects.
// To find the reports, it lists all that the profile may read. It changes nothing.
func (c *Client) FleetStatus(ctx context.Context, q FleetQuery, each func(Appliance)) error {
	if _, err := c.readable(q.Prefix); err != nil { // Otherwise the listing seeks the rights, within the query's patience.
		if _, err = c.seekReadable(ctx, q.Prefix); err != nil {
			return err
		}
	}
	if q.Progress == nil {
		q.Progress = func(string, int, int) {}
	}
	return c.fleet(q.Patience).Survey(ctx, fleet.Survey{
		Prefix: q.Prefix, Match: q.Match, Progress: q.Progress, Each: each, Memory: q.Memory, Rate: q.Rate, ListRate: q.ListRate,
		Rollouts: q.Rollouts, MaxRollouts: q.MaxRollouts,
	})
}

// fleetClient gives package fleet its calls on single objects. The interface fleet.Client describes them.
type fleetClient struct {
	client  *Client
	sawLoss *atomic.Bool
	// A pipeline seals and verifies in one goroutine, which would bound a large rollout. So the objects are divided among several.
	pipelines [4]*Pipeline
}

func (c *Client) fleet(idleTimeout time.Duration) fleet.Fleet {
	labels := func(ctx context.Context, prefix string, answered func()) (*label.Directory, error) {
		return manage.Labels(ctx, c.pool, prefix, answered)
	}
	return fleet.Fleet{Client: c.fleetCalls(), Runtime: c.rt, Identity: *c.newestRights(), Labels: labels, IdleTimeout: idleTimeout}
}

func (c *Client) fleetCalls() fleetClient {
	f := fleetClient{client: c, sawLoss: new(atomic.Bool)}
	for i := range f.pipelines {
		f.pipelines[i] = c.Pipeline(PipelineLimits{Bytes: fleet.MaxBytes / len(f.pipelines)})
	}
	return f
}

func (f fleetClient) List(ctx context.Context, prefix string) iter.Seq2[fleet.Head, error] {
	return func(yield func(fleet.Head, error) bool) {
		prefixes, err := f.client.seekReadable(ctx, prefix)
		for more := true; more && err == nil && len(prefixes) > 0; prefixes = prefixes[1:] {
			more, err = f.shards().Each(ctx, &pb.List{Prefix: []byte(prefixes[0]), RolloutRecords: true, Deleted: true}, func(e *pb.Listing_Entry) bool {
				return yield(fleet.Head{Object: strings.Clone(e.Object), Version: Version(e.Version), Hash: proof.HashOf(e.Hash), Deleted: e.Deleted, Damaged: e.Damaged}, nil)
			})
		}
		if err != nil {
			yield(fleet.Head{}, err)
		}
	}
}

func (f fleetClient) MayHaveLost() bool { return f.sawLoss.Load() }

// shards is the source of a listing that also notes any shard's loss.
func (f fleetClient) shards() listing.Source {
	c := f.client
	return listing.Source{Runtime: c.rt, Pool: c.pool, Refusal: func(reply *pb.Reply) error {
		if !reply.Listing.GetNoLoss() {
			f.sawLoss.Store(true)
		}
		return (&call{Client: c}).refusal(reply)
	}}
}

func (f fleetClient) Ban(ctx context.Context, prefix string, id ID) error {
	_, err := f.shards().Each(ctx, &pb.List{Prefix: []byte(prefix), Ban: id[:]}, func(*pb.Listing_Entry) bool { return true })
	return err
}

func (f fleetClient) Read(ctx context.Context, object string, version Version) ([]byte, error) {
	if f.client.identity.Role == pki.Operator {
		redacted, err := f.ReadAuthored(ctx, object, version)
		return redacted.Contents, err
	}
	value, err := f.client.GetVersion(ctx, object, version)
	return value.Contents, fleetReadError(err)
}

func fleetReadError(err error) error {
	switch {
	case errors.Is(err, ErrDeleted):
		return fleet.ErrDeleted
	case errors.Is(err, ErrNotFound):
		return fleet.ErrNotFound
	case errors.Is(err, ErrDropped):
		return fleet.ErrDropped
	}
	return err
}

func (f fleetClient) ReadAuthored(ctx context.Context, object string, version Version) (fleet.Authored, error) {
	k, err := f.client.begin(ctx, object)
	if err != nil {
		return fleet.Authored{}, err
	}
	p, err := k.read(ctx, &pb.Read{From: uint64(version), Limit: 1, Contents: true, Authors: true})
	if err != nil {
		return fleet.Authored{}, fleetReadError(err)
	}
	value, err := k.firstValue(p, version)
	if errors.Is(err, ErrDenied) {
		value.Contents, err = redactedContents(p.sealed[0])
	}
	if err != nil {
		return fleet.Authored{}, fleetReadError(err)
	}
	receipt := &p.receipts[0]
	return fleet.Authored{Contents: value.Contents, Head: receipt.Head, Author: receipt.Author, Time: time.UnixMilli(receipt.TimeMillis).UTC()}, nil
}

// redactedContents returns what an operator has been sent in place of contents. That has no proof.
// Contents of which it may see nothing are as good as dropped.
func redactedContents(sealed *pb.Sealed) ([]byte, error) {
	if string(sealed.Redacted) == proof.NothingShown {
		return nil, ErrDropped
	}
	return bytes.Clone(sealed.Redacted), nil
}

func (f fleetClient) ReadPair(ctx context.Context, object string, first Version) fleet.Pair {
	k, err := f.client.begin(ctx, object)
	if err != nil {
		return fleet.Pair{}
	}
	p, err := k.read(ctx, &pb.Read{From: uint64(first), Limit: 2, Contents: true})
	if err != nil || p.horizon != nil || len(p.receipts) < 2 || p.receipts[1].Previous != p.receipts[0].Head.Hash {
		return fleet.Pair{}
	}
	before, noBefore := k.value(p, 0)
	after, noAfter := k.value(p, 1)
	if noBefore != nil || noAfter != nil {
		return fleet.Pair{}
	}
	return fleet.Pair{Before: before.Contents, After: after.Contents, ID: after.Verdict.ID}
}

func (f fleetClient) Receipt(ctx context.Context, object string, version Version) (fleet.Receipt, error) {
	k, err := f.client.begin(ctx, object)
	if err != nil {
		return fleet.Receipt{}, err
	}
	switch p, err := k.read(ctx, &pb.Read{From: uint64(version), Limit: 1, Authors: true}); {
	case err != nil:
		return fleet.Receipt{}, err
	case p.horizon != nil:
		return fleet.Receipt{}, fleet.ErrDropped
	case len(p.receipts) == 0:
		return fleet.Receipt{BeforeLoss: p.state.Epoch > 0}, fleet.ErrNotFound
	default:
		r := &p.receipts[0]
		return fleet.Receipt{Statement: r.Statement, Matches: Verdict{fact: r}.Matches, BeforeLoss: p.state.Epoch > r.Epoch}, nil
	}
}

func (f fleetClient) Contacts(ctx context.Context, call *pb.ContactsCall) (*pb.Contacts, error) {
	reply, err := f.client.pool.Ask(ctx, &pb.Request{Call: &pb.Request_Contacts{Contacts: call}})
	return reply.GetContacts(), err
}

func (f fleetClient) Lookup(ctx context.Context, object string, id ID) (fleet.Answer, error) {
	var found *fact
	k, err := f.client.begin(ctx, object)
	if err == nil {
		found, err = k.lookup(ctx, id)
	}
	if found == nil {
		return k.answerOf(Verdict{Object: object, ID: id, Cause: cmp.Or(err, ErrNoVerdict)}, err)
	}
	return k.answerOf(found.verdict(), nil)
}

func (f fleetClient) Check(ctx context.Context, object string, id ID, contents []byte, settle bool) (fleet.Answer, error) {
	w := f.client.newWrite(ctx, object, contents, []WriteOption{WithID(id)})
	if w.err != nil {
		return answerOf(w.failed(w.err))
	}
	found, err := w.lookup(ctx, id)
	if err != nil {
		return answerOf(w.failed(fmt.Errorf("asking %q: %w", object, err)))
	}
	if found != nil {
		v := found.verdictOn(w.identify(found.secret))
		if v.Earlier = true; settle {
			w.intents.Settle(object, id) // A run that was killed left this intent.
		}
		return w.answerOf(v, nil)
	}
	// PutAt would send that request again, and commit its contents beside these.
	saved, err := w.saved(ctx, id)
	if saved != nil && saved.contents != w.identify(w.view.keys.Secret) {
		err = fmt.Errorf("an earlier run sent other contents to %q under this ID, and has no verdict yet: use those contents, or a new ID", object)
	}
	return w.answerOf(w.failed(err))
}

// CreateOnce is an Update, since that is known by its description, and not by its contents.
func (f fleetClient) CreateOnce(ctx context.Context, object string, id ID, contents []byte) (fleet.Answer, error) {
	exists := errors.New("the object exists")
	v, err := f.client.Update(ctx, object, []byte("create"), func(current Value) ([]byte, error) {
		if current.Head().Version > 0 {
			return nil, exists
		}
		return contents, nil
	}, WithID(id))
	if errors.Is(err, exists) { // Another call has committed since this one looked the ID up.
		return f.Lookup(ctx, object, id)
	}
	return answerOf(v, err)
}

// PutAt makes attempts, as Put does, so that a session which opens meanwhile, or a rotation, does not close the ID.
func (f fleetClient) PutAt(ctx context.Context, object string, id ID, expected Version, contents []byte, done func(fleet.Answer, error)) {
	e := newEntry(func(v Verdict, err error) { done(answerOf(v, err)) })
	e.write.begin(ctx, f.client, object, contents, []WriteOption{WithID(id)})
	e.write.kind, e.write.expected = kindPutAt, Head{Version: expected}
	if err := f.pipelines[proof.Locate(object)%uint64(len(f.pipelines))].loop.start(ctx, e); err != nil {
		e.done(Verdict{Object: object, ID: id, Cause: err}, err)
	}
}

func (f fleetClient) Delete(ctx context.Context, object string) error {
	v, err := f.client.Delete(ctx, object)
	return cmp.Or(err, v.Cause)
}

func (f fleetClient) Resolve(ctx context.Context, object string, id ID) (fleet.Answer, error) {
	k, err := f.client.begin(ctx, object) // The node judges the rights, since a mark may lie outside the profile's own.
	if err != nil {
		return answerOf(Verdict{Object: object, ID: id, Cause: err}, err)
	}
	v := k.settle(ctx, id, nil)
	if v.Earlier = v.Outcome == Committed; v.Outcome != Unknown || errors.Is(v.Cause, ErrTooOld) {
		f.Settle(object, id)
	}
	return k.answerOf(v, nil)
}

func (f fleetClient) Settle(object string, id ID) { f.client.intents.Settle(object, id) }

// MarkerContents uses the object's secret, which its readers have even before it has a version.
// An operator has none. Its node checks each marker, and gives a genuine one the zero digest.
func (f fleetClient) MarkerContents(ctx context.Context, report, object string) ([]byte, error) {
	if f.client.identity.Role == pki.Operator {
		return proof.MarkerContents(object, Hash{}), nil
	}
	k, err := f.client.begin(ctx, object)
	if err == nil && k.view.keys.Active == 0 {
		err = k.prepare(ctx)
	}
	if err != nil {
		return nil, err
	}
	return k.view.keys.Secret.MarkerContents(report, object), nil
}

// answerOf adds the head that the call's last reply has given.
func (k *call) answerOf(v Verdict, err error) (fleet.Answer, error) {
	a, err := answerOf(v, err)
	a.Head = k.view.head.Version
	return a, err
}

func answerOf(v Verdict, err error) (fleet.Answer, error) {
	a := fleet.Answer{State: fleet.State(v.Outcome.String()), Version: v.Receipt.Head().Version, Hash: v.Receipt.Head().Hash, Earlier: v.Earlier, Verdict: v}
	if a.Deletes = v.Receipt != nil && v.Receipt.Deleted; v.Closure != nil {
		a.Version = v.Closure.Head.Version
	}
	if !errors.Is(v.Cause, ErrNoVerdict) {
		a.Cause = v.Cause
	}
	return a, err
}

func verdictOf(a fleet.Answer, object string, id ID) Verdict {
	if v, ok := a.Verdict.(Verdict); ok {
		return v
	}
	return Verdict{Object: object, ID: id, Cause: cmp.Or(a.Cause, ErrNoVerdict)}
}
