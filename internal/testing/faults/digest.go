package faults

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// digest is what one machine hands on from a drill: about four bytes for each commit, where its record has a few hundred.
// The record has been checked, and stays on the machine for whoever has a violation to look into.
type digest struct {
	Start          int64 // of the drill
	First, Clients int   // the appliances; the admin has none
	Failure        string
	Part           *check.Part
	Tally          Tally
	Comeback       comeback
	Sightings      sightings
	// Efforts has the totals of a fleet's process at each step that it reached.
	Efforts []Effort

	// The spans, by their ends, in columns so that they compress.
	Gaps     []int64 // since the end of the one before, in endUnit
	Waits    []int64 // in waitUnit, rounded up
	Numbers  []int   // of the appliances, less First
	Closures []int   // which of the spans
	TooOld   []int   // the same
	Findings map[uint32][]check.Event
	Shards   map[uint32]uint32
}

const audited = "versions that the audit read"

const endUnit, waitUnit = int64(time.Millisecond), int64(100 * time.Microsecond)

// digest checks a record, adds it to a digest, and writes that. It returns the failure that it was given, and what the check found.
func (d *Drill) digest(config FleetConfig, path string, g *digest, failure error) error {
	records := []string{config.Record}
	var history check.History
	read := 0
	if err := check.Scan(records, func(e check.Event) {
		if history.Record(e); e.Client == auditorNumber && e.Op == check.Learn && e.Kind == check.Receipt && e.Contents == 0 {
			read++
		}
	}); err != nil {
		return errors.Join(failure, err)
	}
	g.Start, g.First, g.Clients, g.Part = d.Start.UnixNano(), config.First, config.Clients, history.Part(d.strictness())
	if read > 0 {
		g.Tally[audited] = read
	}
	if failure != nil {
		g.Failure = failure.Error()
	}
	t, err := readTimeline(records)
	if err != nil {
		return errors.Join(failure, err)
	}
	if !slices.ContainsFunc(d.Steps, func(s Step) bool { return acts[s.Act].forgets }) {
		t.findings = nil // No figure needs them, and they are most of a large fleet's digest.
	}
	g.pack(t)
	return errors.Join(failure, g.Part.Err(), g.write(path))
}

func (d *Drill) strictness() check.Options { return check.Options{Bound: d.Bound, Skew: d.Skew} }

func (g *digest) pack(t *timeline) {
	slices.SortFunc(t.spans, func(a, b span) int { return cmp.Compare(a.end, b.end) })
	var last int64
	for i, s := range t.spans {
		end := (s.end - g.Start) / endUnit
		g.Gaps, g.Waits = append(g.Gaps, end-last), append(g.Waits, (s.end-s.start+waitUnit-1)/waitUnit)
		if g.Numbers, last = append(g.Numbers, int(s.client)-g.First), end; s.closed {
			g.Closures = append(g.Closures, i)
		} else if s.tooOld {
			g.TooOld = append(g.TooOld, i)
		}
	}
	g.Shards, g.Findings = t.shards, map[uint32][]check.Event{}
	for client, events := range t.findings {
		for i, e := range events {
			// Of a run of versions that were read, the figures need only the last.
			if len(events) > 1 && (e.Op != check.Learn || i+1 == len(events) || events[i+1].Op != check.Learn) {
				kept := check.Event{Op: e.Op, Start: e.Start, End: e.End, Statement: check.Statement{Writer: e.Writer}}
				g.Findings[client] = append(g.Findings[client], kept)
			}
		}
	}
}

func (g *digest) unpack(t *timeline) {
	end := g.Start
	for i, gap := range g.Gaps {
		end += gap * endUnit
		_, closed := slices.BinarySearch(g.Closures, i)
		_, tooOld := slices.BinarySearch(g.TooOld, i)
		t.spans = append(t.spans, span{uint32(g.First + g.Numbers[i]), closed, tooOld, end - g.Waits[i]*waitUnit, end})
	}
	maps.Copy(t.findings, g.Findings)
	maps.Copy(t.shards, g.Shards)
}

func (g *digest) write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	return errors.Join(gob.NewEncoder(packed).Encode(g), packed.Close(), file.Close())
}

func readDigest(path string) (*digest, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	g := new(digest)
	packed, err := gzip.NewReader(file)
	if err == nil {
		err = gob.NewDecoder(packed).Decode(g)
	}
	if err != nil || g.Part == nil || len(g.Waits) != len(g.Gaps) || len(g.Numbers) != len(g.Gaps) {
		return nil, errors.Join(fmt.Errorf("%q is not a drill's digest", path), err)
	}
	return g, nil
}
