package fleet

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// recordStore is a cluster that holds only the records of one rollout's waves.
type recordStore struct {
	Client
	objects              map[string]storedRecord
	lookupErrs, readErrs map[string]error
	beforeCreate         func(object string)
}

type storedRecord []byte

func (r storedRecord) Matches(contents []byte) bool { return bytes.Equal(r, contents) }

func newRecordStore() *recordStore {
	return &recordStore{objects: map[string]storedRecord{}, lookupErrs: map[string]error{}, readErrs: map[string]error{}, beforeCreate: func(string) {}}
}

func (s *recordStore) Lookup(_ context.Context, object string, _ proof.ID) (Answer, error) {
	if s.objects[object] == nil || s.lookupErrs[object] != nil {
		return Answer{State: Unknown}, s.lookupErrs[object]
	}
	return Answer{State: Committed, Head: 1, Verdict: s.objects[object]}, nil
}

func (s *recordStore) Read(_ context.Context, object string, _ proof.Version) ([]byte, error) {
	if err := s.readErrs[object]; err != nil {
		return nil, err
	}
	return s.objects[object], nil
}

func (s *recordStore) CreateOnce(ctx context.Context, object string, id proof.ID, contents []byte) (Answer, error) {
	if len(contents) > proof.MaxContents {
		return Answer{}, link.ErrInvalid
	}
	if s.beforeCreate(object); s.objects[object] == nil && s.lookupErrs[object] == nil {
		s.objects[object] = contents
	}
	return s.Lookup(ctx, object, id)
}

func (*recordStore) Settle(string, proof.ID) {}

// open returns what a new run knows.
func (s *recordStore) open(t *testing.T) *waveLog {
	l := Fleet{Client: s, Runtime: host.Real, Identity: pki.Identity{Role: pki.Admin}}.newWaveLog(&plan{name: "p/"})
	must.Do(l.readOn(t.Context()))
	return l
}

func (l *waveLog) mustAdd(t *testing.T, r waveRecord) {
	must.Do(l.add(t.Context(), func() (waveRecord, error) { return r, nil }))
}

func finding(agent string, a absence) waveRecord {
	return waveRecord{Agents: map[nameKey]absentee{keyOfName(agent): {Absence: a}}}
}

func TestAWaveRecordThatCannotBeReadExcusesNobody(t *testing.T) {
	const second = "p/w1"
	for name, spoil := range map[string]func(*recordStore){
		"damaged":           func(s *recordStore) { s.readErrs[second] = link.ErrDamaged },
		"dropped":           func(s *recordStore) { s.readErrs[second] = ErrDropped },
		"cut short":         func(s *recordStore) { s.objects[second] = s.objects[second][:30] },
		"too old":           func(s *recordStore) { s.lookupErrs[second] = link.ErrTooOld },
		"on a halted shard": func(s *recordStore) { s.lookupErrs[second] = link.ErrRolledBack },
	} {
		t.Run(name, func(t *testing.T) {
			s := newRecordStore()
			for _, r := range []waveRecord{finding("returned", offBefore), finding("returned", inTouch), finding("cut off", lostInWatch)} {
				s.open(t).mustAdd(t, r)
			}
			spoil(s)
			l := s.open(t)
			must.Equal(t, l.absences[keyOfName("returned")].Absence.mayExcuse(), false)
			must.Equal(t, l.absences[keyOfName("cut off")].Absence == lostInWatch, !l.unwritable)
		})
	}
}

func TestARunWhoseIDIsTooOldForTheNextRecordExcusesNobody(t *testing.T) {
	s := newRecordStore()
	l := s.open(t)
	s.beforeCreate = func(object string) { s.lookupErrs[object] = link.ErrTooOld }
	l.mustAdd(t, finding("off", offBefore))
	must.Equal(t, l.absences[keyOfName("off")].Absence, unknownBefore)
}

func TestALargeWaveRecordIsWholeThoughAnotherRunComesBetweenItsParts(t *testing.T) {
	s, large := newRecordStore(), waveRecord{Wave: 1, Agents: map[nameKey]absentee{}}
	for i := range uint32(2*maxKeys + 1) {
		large.Objects = append(large.Objects, keyOfName(fmt.Sprint("object", i)))
		large.Agents[keyOfName(fmt.Sprint("agent", i))] = absentee{offBefore, uint32(host.Random() % math.MaxUint32)}
	}
	s.beforeCreate = func(object string) {
		if object == "p/w1" {
			s.objects[object] = pack(waveRecord{Wave: 1, Watched: true})
		}
	}
	s.open(t).mustAdd(t, large)
	l := s.open(t)
	must.Equal(t, maps.Equal(l.absences, large.Agents), true)
	must.Equal(t, len(l.waveOf), len(large.Objects))
	must.Equal(t, l.watched[1], false)
}

func TestAListedReportHasItsMarkersKey(t *testing.T) {
	agent := reportOn{"site/7/status", "site/7/config"}
	must.Equal(t, listedReport{about: aboutOf(agent.object), name: agent.report}.key(), agent.key())
}
