package deploy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A node judges the evidence of the machines and the clients. The admin's command adds what no node can reach: the record and the archives.
// It records a start's beginning before it sends the word, and its end once the word can have no further effect.

// Resumer gives an admin's word to anchors that wait for it.
type Resumer struct {
	Admin *profile.Profile
	// Proofs are the admin's own, or nil.
	Proofs link.Proofs
	// Record is where the record is, if not where the cluster says. Archive is read beside those that the cluster names. Either may be empty.
	Record, Archive string
	// Timeout is for each answer of the cluster, and each wait for the record or an archive gets a third of it. It may be 0.
	Timeout time.Duration
}

// Resumption is a node's plan for anchors that wait for an admin's word, with the vetoes of the record and the archives.
type Resumption struct {
	*pb.ResumePlan
	// Recorded says that the record, or the file of release 0.5, knows this cluster, and so would know of a restore.
	Recorded bool
	// CaughtUp says that the disks have all that the record has. A node of release 0.6 does not tell enough for that.
	CaughtUp bool
	// Unconfirmed says what the record has and the machines that answer lack, if a silent set of anchors may have it.
	Unconfirmed error
	// Replaced says that one of those, or the anchors, know of a restore that has ended the cluster.
	Replaced bool
	// Archives are the places that have been read, and Reach is how far they go. It is nil if there are none.
	Archives []string
	Reach    *pb.ArchiveReach
	// RecordUnread and ArchivesUnread say why those could not be read. The token then confirms that too.
	RecordUnread   error
	ArchivesUnread []error
	// Unended says why the end of the start is not recorded. A restore refuses until it is.
	Unended error

	record *adminrecord.Record
	state  *adminrecord.State // This is nil unless the record has been read.
}

// These follow a node's token in one that also confirms going on without some evidence.
const withoutArchive, withoutRecord = "-without-archive", "-without-record"

// Resume is that of a Resumer with the defaults.
func Resume(ctx context.Context, admin *profile.Profile, proofs link.Proofs, call *pb.Resume) (*Resumption, error) {
	return Resumer{Admin: admin, Proofs: proofs}.Resume(ctx, call)
}

// Resume returns the evidence. If the call confirms that, and nothing refuses, it gives the word.
func (m Resumer) Resume(ctx context.Context, call *pb.Resume) (*Resumption, error) {
	pool := connect(m.Admin)
	defer pool.Close()
	pool.Proofs = m.Proofs
	ask := &pb.Resume{Without: call.Without, Moved: call.Moved, AnchorsNotRestored: call.AnchorsNotRestored, WithinMs: m.Timeout.Milliseconds()}
	r, err := m.survey(ctx, pool, ask)
	if err != nil {
		return nil, err
	}
	// An admin who can read the record, but not write it, may confirm that too.
	unrecorded := r.state != nil && !r.FirstStart && call.Confirm == r.Token+withoutRecord
	if r.Token == "" || r.Token != call.Confirm && !unrecorded {
		r.endStarts(ctx)
		return r, nil
	}
	if unrecorded {
		r.state = nil
	} else if err := m.beginStart(ctx, r); err != nil {
		return nil, err
	}
	ask.Confirm = strings.TrimSuffix(strings.TrimSuffix(r.Token, withoutRecord), withoutArchive)
	confirmed := r.ResumePlan
	if r.ResumePlan, err = m.askPlan(ctx, pool, ask); err != nil {
		return nil, err
	}
	if !r.Given && hasTakenEffect(confirmed, r.ResumePlan) {
		for i, a := range r.Anchors {
			a.NeedsWord = confirmed.Anchors[i].NeedsWord
		}
		r.Given, r.Token = true, ask.Confirm
	}
	if r.Token == ask.Confirm {
		r.Token = call.Confirm
	}
	r.endStarts(ctx)
	return r, nil
}

// hasTakenEffect reports whether a later plan shows that the lives which needed the word have it, and that no other needs it.
// A call whose answer is late is sent again, and then finds nothing left to do.
func hasTakenEffect(confirmed, later *pb.ResumePlan) bool {
	return len(later.Vetoes) == 0 && slices.EqualFunc(confirmed.Anchors, later.Anchors, func(was, is *pb.ResumePlan_Anchor) bool {
		if !was.NeedsWord {
			return !is.NeedsWord
		}
		return is.Life == was.Life && (is.State == pb.StateWarm || is.State == pb.StateAttested && was.State == pb.StateCold)
	})
}

func (m Resumer) askPlan(ctx context.Context, pool *link.Pool, call *pb.Resume) (*pb.ResumePlan, error) {
	if m.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, m.Timeout, link.Timeoutf("timed out after %s", m.Timeout))
		defer cancel()
	}
	plan, err := manage.Resume(ctx, pool, call)
	if err == nil && plan == nil {
		err = transport.ErrProtocol
	}
	return plan, err
}

func (r *Resumption) waits() bool {
	return slices.ContainsFunc(r.Anchors, (*pb.ResumePlan_Anchor).GetNeedsWord)
}

// survey gathers all the evidence. It leaves the archives' reach in the call.
func (m Resumer) survey(ctx context.Context, pool *link.Pool, ask *pb.Resume) (r *Resumption, err error) {
	r = new(Resumption)
	if r.ResumePlan, err = m.askPlan(ctx, pool, ask); err != nil {
		return nil, err
	}
	readers := host.NewGroup(host.Real)
	readers.Go(func() { m.readRecord(ctx, r) })
	err = m.readArchives(ctx, r)
	if readers.Wait(); err != nil {
		return nil, err
	}
	// Only a plan that was made after the reading can end an open start, or show a rollback, since a part of the cluster may serve.
	ask.Archive = r.Reach
	if r.Reach != nil || r.state != nil && (len(r.state.OpenStarts) > 0 || r.behindRecord() != nil) {
		if r.ResumePlan, err = m.askPlan(ctx, pool, ask); err != nil {
			return nil, err
		}
	}
	veto, err := m.veto(r)
	if veto != nil {
		r.Vetoes = append(r.Vetoes, veto.Error())
	}
	r.Replaced = errors.Is(veto, errReplaced) || slices.ContainsFunc(r.Anchors, func(a *pb.ResumePlan_Anchor) bool { return a.State == pb.StateRetired })
	if len(r.Vetoes) > 0 || r.Token == "" {
		r.Token = ""
		return r, err
	}
	if len(r.ArchivesUnread) > 0 {
		r.Token += withoutArchive
	}
	if r.RecordUnread != nil {
		r.Token += withoutRecord
	}
	return r, err
}

// timeout is for each wait for a place. Nothing limits a whole reading, since the record and the archives grow.
func (m Resumer) timeout() time.Duration { return cmp.Or(m.Timeout, adminrecord.DefaultTimeout) / 3 }

func (m Resumer) readRecord(ctx context.Context, r *Resumption) {
	var err error
	if r.record, err = adminrecord.For(m.Admin, r.Map, m.Record, m.timeout()); err == nil {
		r.state, err = r.record.Read(ctx)
	}
	if r.namesRecord() || m.Record != "" {
		r.RecordUnread = err
	}
}

func (r *Resumption) namesRecord() bool { return r.Map != nil && r.Map.RecordPlace() != "" }

// readArchives fails only for the one that the admin has named.
func (m Resumer) readArchives(ctx context.Context, r *Resumption) error {
	var places []string
	if r.Map != nil && r.waits() && !r.FirstStart {
		places = r.Map.ArchivePlaces()
	}
	if m.Archive != "" {
		given, err := ArchivePlace(m.Archive)
		if err != nil {
			return err
		}
		places = append(without(places, given), given)
	}
	reaches, failures := make([]*pb.ArchiveReach, len(places)), make([]error, len(places))
	host.Each(host.Real, pb.MaxArchives+1, len(places), func(i int) {
		store, err := place.OpenWithTimeout(places[i], m.timeout())
		if failures[i] = err; err == nil {
			reaches[i], failures[i] = archive.Reach(ctx, store, m.Admin.Credentials.CA)
		}
	})
	for i, reach := range reaches {
		switch given := m.Archive != "" && i == len(places)-1; {
		case failures[i] != nil && given:
			return failures[i]
		case failures[i] != nil:
			r.ArchivesUnread = append(r.ArchivesUnread, fmt.Errorf("the archive at %s: %w", places[i], failures[i]))
		case !given && reach.Epoch < r.Map.Settings.GetFirstEpoch(): // Its archiver has yet to write anything of this cluster.
		default:
			r.Archives = append(r.Archives, places[i])
			r.Reach = &pb.ArchiveReach{Epoch: max(r.Reach.GetEpoch(), reach.Epoch), Logs: append(r.Reach.GetLogs(), reach.Logs...)}
		}
	}
	return nil
}

// ArchivePlace returns an archive's place as a map names it.
func ArchivePlace(where string) (string, error) {
	if place.IsBucket(where) {
		return strings.TrimRight(where, "/"), nil
	}
	return host.Abs(where)
}

var errReplaced = errors.New("a restore replaced this cluster")

// veto says why the record forbids the word, if it does. A cluster that names no record has the file of release 0.5 in its place.
func (m Resumer) veto(r *Resumption) (veto, failure error) {
	switch {
	case r.state != nil:
		r.Recorded, veto = true, r.state.CheckStart(r.ResumePlan)
		if errors.Is(veto, adminrecord.ErrReplaced) {
			return fmt.Errorf("%w, according to the record at %s. It must never serve again", errReplaced, r.record.Place()), nil
		}
		veto = cmp.Or(veto, r.judgeReach())
	case errors.Is(r.RecordUnread, adminrecord.ErrRevoked), r.RecordUnread != nil && r.FirstStart:
		veto = r.RecordUnread
	case !r.namesRecord() && m.Admin.Credentials.CA.Rehearsal() == "":
		known, err := lineageOf(m.Admin).Read()
		if err != nil {
			return nil, err
		}
		r.Recorded, veto = known.Find(r.Restore) != nil, checkOldStart(known, r.ResumePlan)
	}
	if r.FirstStart && !m.Admin.Credentials.Identity.FirstAdmin() && !errors.Is(veto, errReplaced) {
		veto = errors.New("these machines hold no history, and a cluster's first start takes " + profile.AdminFile)
	}
	return veto, nil
}

// judgeReach returns a veto if the record proves a rollback. A change gets into the record once any one set has anchored it,
// so its absence proves nothing unless every set answers.
func (r *Resumption) judgeReach() error {
	switch lack := r.behindRecord(); {
	case lack == nil:
		r.CaughtUp = r.Known != nil
	case r.Known.Partial:
		r.Unconfirmed = lack
	default:
		return fmt.Errorf("the cluster has gone back: %w", lack)
	}
	return nil
}

// behindRecord says what the record, which has been read, has and the waiting machines lack.
func (r *Resumption) behindRecord() error {
	if r.Known == nil || !r.waits() || r.state.Serving != r.Restore {
		return nil
	}
	if lack := r.state.CheckReach(r.Known); lack != nil {
		return fmt.Errorf("the record at %s %w", r.record.Place(), lack)
	}
	return nil
}

func lineageOf(admin *profile.Profile) lineage.File {
	return lineage.File{Dir: filepath.Dir(admin.Path), CA: admin.Credentials.CA}
}

// checkOldStart is State.CheckStart for the file of release 0.5.
func checkOldStart(known *lineage.Lineage, plan *pb.ResumePlan) error {
	switch c := known.Find(plan.Restore); {
	case c != nil && !c.Ended.IsZero():
		return fmt.Errorf("%w at %s, according to %s. It must never serve again", errReplaced, c.Ended.UTC().Format(time.RFC3339), profile.RegisterDir)
	case !plan.FirstStart:
	case c == nil:
		return errors.New("these machines hold no history, and no " + profile.RegisterDir + " beside the profile says that the cluster is new. " +
			"For its first start, use the profile in the directory that init or restore has made")
	case !(&adminrecord.Cluster{Unstarted: c.Unstarted, FirstLives: c.FirstLives}).MayStartFirst(plan.Anchors):
		return adminrecord.ErrStartedBefore
	}
	return nil
}

// beginStart comes before the word, since the cluster may serve even if the answer is lost.
func (m Resumer) beginStart(ctx context.Context, r *Resumption) (err error) {
	switch {
	case r.state != nil:
		r.state, err = r.record.BeginStart(ctx, r.state, r.ResumePlan)
		if errors.Is(err, adminrecord.ErrUnreachable) && !r.FirstStart {
			return fmt.Errorf("cannot record the start: %w. If you are sure that no restore is under way, go on without that: --confirm %s", err, r.Token+withoutRecord)
		}
	case r.FirstStart && r.Recorded:
		_, err = lineageOf(m.Admin).Change(ctx, func(l *lineage.Lineage) error {
			if err := checkOldStart(l, r.ResumePlan); err != nil {
				return err
			}
			if c := l.Find(r.Restore); c.Unstarted {
				c.Unstarted, c.FirstLives = false, adminrecord.LivesOf(r.ResumePlan)
			}
			return nil
		})
	}
	if err != nil {
		return fmt.Errorf("cannot record the start: %w", err)
	}
	return nil
}

// endStarts ends those that were open before the plan was made, if that shows that no anchor is left to take their words.
// A word is only good for the lives that it names, and does nothing to one that has it already.
func (r *Resumption) endStarts(ctx context.Context) {
	if r.state != nil && len(r.Vetoes)+len(r.Obstacles) == 0 && (r.Given || !r.waits()) {
		r.Unended = r.record.EndStarts(ctx, r.Restore, r.state.OpenStarts)
	}
}

// Withdraw ends every open start, and returns those. The admin states that the commands which began them have ended.
func (m Resumer) Withdraw(ctx context.Context) ([]adminrecord.OpenStart, error) {
	record, err := adminrecord.For(m.Admin, nil, m.Record, m.timeout())
	if err != nil {
		return nil, err
	}
	s, err := record.Read(ctx)
	if err != nil {
		return nil, err
	}
	return s.OpenStarts, record.EndStarts(ctx, s.Serving, s.OpenStarts)
}
