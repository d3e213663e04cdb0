package rescue

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Five admins share nothing but the record. One revokes a name, one accepts a loss, one resumes the first cluster, and two each
// restore a backup and start their cluster. Their steps interleave freely, each may stop for good, and any cluster may lose power.
// No restore reaches an anchor, and an admin's statement is true only in this: what she calls off is off at that moment.
// The record, its rules and the restore's decision are the real ones.

const (
	revoker = iota
	acceptor
	resumer
	firstRestorer
	secondRestorer
	stopped = 99
)

var clusterTags = [3]string{"", "one", "two"}

// moment is a state of the search. A record is named by the steps that have written it.
type moment struct {
	record              string
	up                  [3]bool
	revoked, shortened  [3]bool // These are what each restored cluster was made with.
	confirmed, released bool
	step                [5]int8
	read                [5]string
}

// outcome is that of one step on the record.
type outcome struct {
	record             string
	ok                 bool
	revoked, shortened bool
	mustBeOff          [3]bool
}

type interleaver struct {
	t        *testing.T
	admin    *pki.Credentials
	past     world
	stores   map[string]blob.Store
	outcomes map[[3]string]outcome
}

func (x *interleaver) open(store blob.Store) *adminrecord.Record {
	return must.Get(adminrecord.In(func(string) (blob.Store, error) { return store, nil }, "record", x.admin))
}

// run takes a step on a copy of a record, for an admin who has read that or an earlier one.
func (x *interleaver) run(name, record, read string, step func(*adminrecord.Record, *adminrecord.State, *outcome) error) outcome {
	key, ctx := [3]string{name, record, read}, x.t.Context()
	if o, found := x.outcomes[key]; found {
		return o
	}
	store, before := memstore.New(), 0
	for object, err := range x.stores[record].List(ctx, "", "") {
		must.Do(err)
		must.Do(blob.Put(ctx, store, object.Name, must.Get(io.ReadAll(must.Get(x.stores[record].Open(ctx, object.Name))))))
		before++
	}
	o := outcome{record: record}
	o.ok = step(x.open(store), must.Get(x.open(x.stores[read]).Read(ctx)), &o) == nil
	if must.Get(x.open(store).Head(ctx)).Number > uint64(before) {
		o.record += " " + name
		if x.stores[o.record] == nil {
			x.stores[o.record] = store
		}
	}
	x.outcomes[key] = o
	return o
}

// plan decides a restore of the newer of two backups. The loss goes on from the older.
func (x *interleaver) plan(s *adminrecord.State) (*RestorePlan, error) {
	e := x.past.evidence(1, hasRecord)
	e.Record = s
	return Decide(e)
}

// next returns the moment after an admin's next step, unless that can't be taken.
func (x *interleaver) next(m moment, admin int) (_ moment, ok bool) {
	ctx, step, cluster := x.t.Context(), m.step[admin], max(admin-resumer, 0)
	tag := clusterTags[cluster]
	write := func(name, read string, do func(*adminrecord.Record, *adminrecord.State, *outcome) error) outcome {
		o := x.run(fmt.Sprint(name, cluster), m.record, read, do)
		m.record = o.record
		return o
	}
	if m.step[admin]++; admin == resumer {
		step += 3 // A resume is what a restorer does last.
	}
	switch {
	case step == stopped || step > 6:
		return m, false
	case admin < resumer && step == 0: // The first cluster makes the change.
		return m, m.up[0]
	case admin == revoker && step == 1:
		ok = write("revoke", m.record, func(r *adminrecord.Record, s *adminrecord.State, _ *outcome) error {
			encoded, end := register.Append(nil, &pb.AccessChange{Revocations: []*pb.AccessChange_Revocation{{Names: []string{"stolen"}, Number: 9}}})
			_, err := r.Append(ctx, "", &pb.RecordEntry{AccessChanges: [][]byte{encoded}, Access: end})
			return err
		}).ok
		m.confirmed = ok
	case admin == acceptor && step == 1:
		ok = write("loss", m.record, func(r *adminrecord.Record, _ *adminrecord.State, _ *outcome) error {
			lost, _ := x.past.lose(x.past.m.Shards[1], 0, false)
			_, err := r.Append(ctx, "", LossEntry(lost.m, lost.m.Shards[1], 1))
			return err
		}).ok
		m.released = ok
	case admin < resumer:
	case step == 0 || step == 3:
		m.read[admin], ok = m.record, true
	case step == 1: // The admin is shown the plan, and states that the clusters which it names are off.
		o := x.run("plan", m.read[admin], m.read[admin], func(_ *adminrecord.Record, s *adminrecord.State, o *outcome) error {
			plan, err := x.plan(s)
			for i, tag := range clusterTags {
				o.mustBeOff[i] = err == nil && len(plan.Unreached) > 0 && plan.Unreached[0].Name == machinesTagged(tag).Anchors[0].Name
			}
			return err
		})
		ok = o.ok
		for i, up := range m.up {
			ok = ok && (!up || !o.mustBeOff[i])
		}
	case step == 2:
		o := write("restore", m.read[admin], func(r *adminrecord.Record, s *adminrecord.State, o *outcome) error {
			plan := must.Get(x.plan(s))
			o.revoked, o.shortened = plan.Access.Table.Lookup("stolen").Revoked > 0, len(plan.Shortened) > 0
			restored := must.Get(plan.Map(machinesTagged(tag), [][]byte{nil}, time.Time{}))
			e := plan.Entry(restored, "")
			s.SetLog(e, plan.Access.Restore(restored, "key", pki.FirstAdminName, time.Time{}, false))
			_, err := r.Claim(ctx, s.Head, e)
			return err
		})
		m.revoked[cluster], m.shortened[cluster], m.read[admin], ok = o.revoked, o.shortened, "", o.ok
	case step == 4:
		ok = write("begin", m.read[admin], func(r *adminrecord.Record, s *adminrecord.State, _ *outcome) error {
			_, err := r.BeginStart(ctx, s, &pb.ResumePlan{Restore: tag, FirstStart: cluster > 0})
			return err
		}).ok
		m.read[admin] = ""
	case step == 5:
		m.up[cluster], ok = true, true
	case step == 6:
		ok = write("end", m.record, x.endStarts).ok
	}
	return m, ok
}

func (x *interleaver) endStarts(r *adminrecord.Record, s *adminrecord.State, _ *outcome) error {
	return r.EndStarts(x.t.Context(), s.Serving, s.OpenStarts)
}

// successors returns every moment that can follow one.
func (x *interleaver) successors(m moment) (all []moment) {
	withdrawn := m // The commands whose starts are open have ended, and an admin says so.
	for admin := range m.step {
		if after, ok := x.next(m, admin); ok {
			all = append(all, after)
		}
		if step := m.step[admin]; admin == resumer && (step == 2 || step == 3) || admin > resumer && (step == 5 || step == 6) {
			withdrawn.step[admin] = stopped
		}
	}
	if withdrawn != m {
		withdrawn.record = x.run("withdraw", m.record, m.record, x.endStarts).record
		all = append(all, withdrawn)
	}
	for cluster, up := range m.up {
		if cut := m; up {
			cut.up[cluster] = false
			all = append(all, cut)
		}
	}
	return all
}

func (m moment) wrong() string {
	switch restored := m.up[1] || m.up[2]; {
	case m.up[0] && restored, m.up[1] && m.up[2]:
		return "two clusters serve"
	case m.confirmed && (m.up[1] && !m.revoked[1] || m.up[2] && !m.revoked[2]):
		return "a confirmed revocation is undone"
	case m.released && (m.up[1] && !m.shortened[1] || m.up[2] && !m.shortened[2]):
		return "an accepted loss is undone"
	}
	return ""
}

func TestNoInterleavingOfAdminsLetsTwoClustersServeOrUndoesAChange(t *testing.T) {
	x := &interleaver{t: t, past: newWorld().then("").serve(), stores: map[string]blob.Store{"": memstore.New()}, outcomes: map[[3]string]outcome{}}
	x.admin = must.Get(testIssuer.Issue(pki.Identity{Role: pki.Admin, Name: pki.FirstAdminName}, time.Now()))
	must.Get(x.open(x.stores[""]).Begin(t.Context(), pb.RecordEntry_INIT, new(pb.RecordEntry)))
	first := moment{up: [3]bool{true}}
	seen, restoredTwice := map[moment]bool{first: true}, false
	for todo := []moment{first}; len(todo) > 0; {
		m := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if wrong := m.wrong(); wrong != "" {
			t.Fatalf("%s: %+v", wrong, m)
		}
		restoredTwice = restoredTwice || m.up[2] && m.step[firstRestorer] == 7 && m.confirmed && m.released
		for _, next := range x.successors(m) {
			if !seen[next] {
				seen[next], todo = true, append(todo, next)
			}
		}
	}
	t.Logf("%d states, and %d records", len(seen), len(x.stores))
	must.Equal(t, restoredTwice, true)
}

// Each of two admins reads a place whose record is lost, claims it, and starts its cluster. Their sources may name different series.
func TestOfTwoRestoresThatEachFindTheRecordLostOneServes(t *testing.T) {
	admin := must.Get(testIssuer.Issue(pki.Identity{Role: pki.Admin, Name: pki.FirstAdminName}, time.Now()))
	for _, series := range [][2]uint32{{1, 1}, {1, 3}, {3, 1}} {
		x := &interleaver{t: t, admin: admin}
		store := memstore.New()
		var records [2]*adminrecord.Record
		for i := range records {
			records[i] = x.open(store)
			records[i].Require(&pb.RecordMark{Series: series[i], Number: 5})
			_, err := records[i].Read(t.Context())
			must.Equal(t, errors.Is(err, adminrecord.ErrAbsent), true)
		}
		claim := func(i int) error {
			_, err := records[i].Begin(t.Context(), pb.RecordEntry_LOSS, &pb.RecordEntry{Serving: &clusterTags[1+i], Recovery: &pb.Recovery{Restore: new(pb.Recovery_Restore)}})
			return err
		}
		must.Do(claim(0))
		must.Equal(t, errors.Is(claim(1), adminrecord.ErrChanged), true)
		must.Equal(t, must.Get(x.open(store).Read(t.Context())).Serving, clusterTags[1])
	}
}
