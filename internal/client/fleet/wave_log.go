package fleet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// The nodes know only who is in touch now. So a run in waves records what it has learned from them, beside the plan's pages,
// and every run judges by those records. They are numbered, and each is created once. A run reads them all, then asks the nodes,
// and then creates the next. If another run has created that one first, it starts over. So each record is newer than all before it.

const (
	// waveRecordMark follows a plan's name in that of a record, before its number.
	waveRecordMark = proof.WaveRecordMark
	// maxKeys bounds the objects of a record, and its agents, so that it fits an object.
	maxKeys = 12 << 10
)

// absence is what the records say of an agent's contact with the cluster.
type absence uint8

// The records hold these numbers.
const (
	inTouch absence = iota
	// The agent was off just before its object was committed to, or the nodes could not say.
	offBefore
	unknownBefore
	// The agent had applied the version, and was not heard from once its wave had been watched.
	lostInWatch
	// No node had a connection of the agent just before its commit, but it was too soon to say that it was off.
	// It counts as off once the nodes do say so, if they also vouch that it has not been in touch meanwhile.
	disconnectedBefore
)

func (a absence) mayExcuse() bool { return a == offBefore || a == disconnectedBefore }

// absentee is what is recorded of one agent.
type absentee struct {
	Absence absence `json:"is,omitzero"`
	// Stamp is that of the contact of an agent that may be excused. It is excused only while the nodes give the same, which must not be 0.
	Stamp uint32 `json:"stamp,omitzero"`
}

// nameKey stands for the name of an object or a marker.
type nameKey [12]byte

func keyOfName(name string) nameKey {
	sum := sha256.Sum256([]byte(name))
	return nameKey(sum[:])
}

func compareKeys(a, b nameKey) int { return bytes.Compare(a[:], b[:]) }

func (k nameKey) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, k[:]), nil
}

func (k *nameKey) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	copy(k[:], decoded)
	return err
}

// waveRecord is one step of a rollout in waves.
type waveRecord struct {
	// Nonce lets a run tell its own record from another's that says the same.
	Nonce uint64 `json:"nonce"`
	// Wave counts the waves of all runs, from 1. Objects are about to be committed to in that wave.
	// The first record of a wave also says that those before it have passed.
	Wave    int       `json:"wave,omitzero"`
	Objects []nameKey `json:"objects,omitzero"`
	// Watched means that the wave has been watched for its time, and has passed.
	Watched bool `json:"watched,omitzero"`
	// Stopped means that a run has stopped at the gate. That holds until the next record. No run goes by it.
	Stopped bool `json:"stopped,omitzero"`
	// Terms are for the later runs of a plan that has none.
	Terms *Terms `json:"terms,omitzero"`
	// Owners has the versions of some markers whose authors own the reports in this rollout (owners.go). The first record that has a marker counts.
	Owners map[nameKey]proof.Version `json:"owners,omitzero"`
	// Agents has the markers of those whose absence differs from what earlier records say.
	Agents map[nameKey]absentee `json:"agents,omitzero"`
}

// waveLog is what a plan's records add up to.
type waveLog struct {
	Fleet
	plan *plan
	next int // This is the number of the first record that has not been read.
	// unwritable means that this run can add no record, for want of rights or because the ID is too old. It then excuses nobody.
	unwritable bool

	// open is the first wave that has not passed. All runs add their objects to it.
	open     int
	stopped  bool // The last record says so.
	terms    Terms
	waveOf   map[nameKey]int32
	watched  map[int]bool
	absences map[nameKey]absentee
	owners   map[nameKey]proof.Version
}

func (f Fleet) newWaveLog(p *plan) *waveLog {
	return &waveLog{
		Fleet: f, plan: p, open: 1, unwritable: p.name == "" || !f.Identity.CanWrite(p.name),
		waveOf: map[nameKey]int32{}, watched: map[int]bool{}, absences: map[nameKey]absentee{}, owners: map[nameKey]proof.Version{},
	}
}

func (l *waveLog) nextName() string { return l.plan.name + waveRecordMark + strconv.Itoa(l.next) }

func (l *waveLog) has(object nameKey) bool { return l.waveOf[object] != 0 }

// waveOfCommit returns the wave of an object that has committed. If no record has it, as after a run without waves, no gate has passed it.
func (l *waveLog) waveOfCommit(object string) int {
	return cmp.Or(int(l.waveOf[keyOfName(object)]), l.open)
}

// pass ends the open wave, which then has only commits that the gate has judged. Its other objects move to the next,
// since a run may yet commit to them. It reports false if another run has ended the wave first.
func (l *waveLog) pass(ctx context.Context, judged []commit) (passed bool, err error) {
	wave, members := l.open, make([]nameKey, len(judged))
	for i, c := range judged {
		members[i] = keyOfName(c.object)
	}
	slices.SortFunc(members, compareKeys)
	addIfOpen := func(number int, objects func() []nameKey) error {
		return l.add(ctx, func() (waveRecord, error) {
			if passed = l.open == wave; !passed {
				return waveRecord{}, nil
			}
			return waveRecord{Wave: number, Objects: objects()}, nil
		})
	}
	if err = addIfOpen(wave, func() []nameKey { return slices.DeleteFunc(slices.Clone(members), l.has) }); err != nil {
		return false, err
	}
	err = addIfOpen(wave+1, func() []nameKey {
		return slices.SortedFunc(filter(maps.Keys(l.waveOf), func(object nameKey) bool {
			_, isMember := slices.BinarySearchFunc(members, object, compareKeys)
			return !isMember
		}), compareKeys)
	})
	return passed, err
}

func (l *waveLog) apply(r waveRecord) {
	l.open, l.stopped = max(l.open, r.Wave), r.Stopped
	if r.Terms != nil && r.Terms.check() == nil {
		l.terms = *r.Terms
	}
	for _, object := range r.Objects {
		l.waveOf[object] = int32(r.Wave)
	}
	if r.Watched || len(r.Objects) > 0 {
		l.watched[r.Wave] = r.Watched
	}
	for agent, version := range r.Owners {
		l.owners[agent] = cmp.Or(l.owners[agent], version)
	}
	for agent, absent := range r.Agents {
		if l.absences[agent] = absent; absent.Absence == inTouch {
			delete(l.absences, agent)
		}
	}
}

// readOn reads the records that have been added since it last did.
func (l *waveLog) readOn(ctx context.Context) error {
	for ; l.plan.name != ""; l.next++ {
		a, err := l.ask(ctx, l.Client.Lookup, l.nextName(), l.plan.id)
		if err == nil && a.Head > 0 {
			err = l.readNext(ctx)
		}
		switch {
		case errors.Is(err, link.ErrTooOld), errors.Is(err, link.ErrRolledBack):
			l.unwritable = true
			excuseNobody(l.absences) // A loss may have taken later records.
			return nil
		case err != nil:
			return fmt.Errorf("reading the record of the waves: %w", err)
		case a.State == Unknown && a.Head == 0: // A number on which the ID has been closed is passed over.
			return nil
		}
		l.Client.Settle(l.nextName(), l.plan.id) // A run that was killed may have left this intent.
	}
	return nil
}

func (l *waveLog) readNext(ctx context.Context) error {
	data, err := call(ctx, l.Fleet, func(ctx context.Context) ([]byte, error) { return l.Client.Read(ctx, l.nextName(), 1) })
	if err != nil && !isGone(err) && !errors.Is(err, ErrDeleted) {
		return err
	}
	if r, unreadable := unpack[waveRecord](data); unreadable == nil {
		l.apply(r)
	} else { // It may have said that any of those who were off had returned.
		excuseNobody(l.absences)
	}
	return nil
}

func excuseNobody(absences map[nameKey]absentee) {
	for agent, absent := range absences {
		if absent.Absence.mayExcuse() {
			absences[agent] = absentee{Absence: unknownBefore}
		}
	}
}

// add records what observe finds, which it calls again whenever another run has added a record first.
func (l *waveLog) add(ctx context.Context, observe func() (waveRecord, error)) error {
	for stored := false; !stored; {
		if err := l.readOn(ctx); err != nil {
			return err
		}
		r, err := observe()
		if err != nil {
			return err
		}
		if l.unwritable {
			excuseNobody(r.Agents)
			l.apply(r)
			return nil
		}
		if stored, err = l.store(ctx, r); fatal(err) != nil {
			return fmt.Errorf("recording the wave: %w", err)
		}
		l.unwritable = err != nil
	}
	return nil
}

// store creates as many records as one takes. It reports false if another run has taken one of their numbers.
func (l *waveLog) store(ctx context.Context, r waveRecord) (bool, error) {
	agents := slices.SortedFunc(maps.Keys(r.Agents), compareKeys)
	for len(r.Objects)+len(agents)+len(r.Owners) > 0 || r.Watched || r.Terms != nil || r.Wave > l.open || r.Stopped && !l.stopped {
		part := r
		part.Nonce, part.Objects, part.Agents = host.Random(), r.Objects[:min(len(r.Objects), maxKeys)], map[nameKey]absentee{}
		for _, agent := range agents[:min(len(agents), maxKeys)] {
			part.Agents[agent] = r.Agents[agent]
		}
		data := pack(part)
		if a, err := l.createOnce(ctx, l.nextName(), l.plan.id, data); err != nil || a.State != Committed || !a.Verdict.Matches(data) {
			return false, err
		}
		l.apply(part)
		l.next++
		r.Objects, agents = r.Objects[len(part.Objects):], agents[len(part.Agents):]
		r.Watched, r.Terms, r.Owners = false, nil, nil
	}
	return true, nil
}
