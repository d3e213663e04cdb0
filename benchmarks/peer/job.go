package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

const (
	contentsSize = 1024
	// fence is the writer generation that every object has.
	fence = 7
)

// A change is the peers' form of a transaction: the contents become the object's next version only
// if the head and fence are the expected ones and the ID has no record. The record is stored with them.
type change struct {
	object   int
	expected head
	fence    int64
	id       [16]byte
	digest   [sha256.Size]byte
	contents []byte
}

type head struct {
	Version int64
	// Position is the store's own name for the version, if it doesn't compare versions.
	Position uint64
	Digest   [sha256.Size]byte
}

var errRefused = errors.New("the change was refused")

// A committer is a client of a peer.
type committer interface {
	// commit returns once the change is on two disks of three. It returns errRefused if a condition did not hold.
	commit(context.Context, *change) (position uint64, err error)
	checksFence() bool
}

// A store is a client that takes many calls at once, and can read too.
type store interface {
	committer
	get(ctx context.Context, object int) (version int64, contents []byte, err error)
	countRecords(context.Context) (int64, error)
}

// A share is the objects whose numbers are Index, modulo Of.
type share struct{ Index, Of int }

func (s share) size() int        { return (*objects + s.Of - 1 - s.Index) / s.Of }
func (s share) object(i int) int { return i*s.Of + s.Index }

// A job is one process's load. Its slices have a place for each object of its share.
type job struct {
	share
	clients    []committer
	heads      []head // These are as acknowledged.
	compressor *zstd.Encoder
}

// newJob gets a client for each object, commits once to it, and makes sure that the peer refuses what it should.
func newJob(ctx context.Context, s share, clientOf func(ctx context.Context, object int) (committer, error)) (*job, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderCRC(false))
	if err != nil {
		return nil, err
	}
	j := &job{s, make([]committer, s.size()), make([]head, s.size()), compressor}
	err = load.Each(ctx, s.size(), 1024/s.Of, func(ctx context.Context, at load.Job) (err error) {
		if j.clients[at.Object], err = clientOf(ctx, s.object(at.Object)); err != nil {
			return err
		}
		return j.commit(ctx, j.next(at))
	})
	if err != nil {
		return nil, fmt.Errorf("creating the objects: %w", err)
	}
	load.Collect()
	return j, j.checkConditions(ctx)
}

func (j *job) next(at load.Job) *change {
	c := &change{object: j.object(at.Object), expected: j.heads[at.Object], fence: fence}
	c.id = [16]byte(at.Contents(len(c.id)))
	if *useText {
		c.contents = j.compressor.EncodeAll(at.Text(contentsSize), nil)
	} else {
		c.contents = at.Contents(contentsSize)
	}
	c.digest = sha256.Sum256(c.contents)
	return c
}

func (j *job) commit(ctx context.Context, c *change) error {
	place := c.object / j.Of
	position, err := j.clients[place].commit(ctx, c)
	if err == nil {
		j.heads[place] = head{c.expected.Version + 1, position, c.digest}
	}
	return err
}

// checkConditions makes sure that the peer does the whole job.
func (j *job) checkConditions(ctx context.Context) error {
	at := load.Job{Scratch: load.NewScratch()}
	done := j.next(at)
	if err := j.commit(ctx, done); err != nil {
		return err
	}
	flaws := map[string]func(*change){
		"an old head": func(c *change) { c.expected = done.expected },
		"a used ID":   func(c *change) { c.id = done.id },
	}
	if j.clients[0].checksFence() {
		flaws["an old fence"] = func(c *change) { c.fence-- }
	}
	for flaw, spoil := range flaws {
		c := j.next(at)
		spoil(c)
		if err := j.commit(ctx, c); !errors.Is(err, errRefused) {
			return errors.Join(fmt.Errorf("a change with %s was not refused", flaw), err)
		}
	}
	return nil
}

// offer offers the job's share of the rate.
func (j *job) offer(ctx context.Context, o offer) (*load.Report, error) {
	w, rate := o.Window, o.Rate/float64(j.Of)
	cost := make(chan *load.Cost, 1)
	go func() { cost <- load.Self().Measure(ctx, w) }()
	recorder := load.NewRecorder(w)
	load.Stream{Rate: rate, Punctual: true, InFlight: *inFlight, Objects: load.NewObjects(j.size()), Call: func(ctx context.Context, at load.Job) (load.Outcome, error) {
		switch err := j.commit(ctx, j.next(at)); {
		case err == nil:
			return load.Done, nil
		case errors.Is(err, errRefused):
			return load.Wrong, err
		default:
			return load.Unknown, err
		}
	}}.Run(ctx, recorder)
	return &load.Report{
		Offered: rate, Summary: recorder.Summary(j.Of > 1), Objects: j.size(), From: w.From, Seconds: w.Duration.Seconds(),
		Parts: []int{j.Index + 1}, Of: j.Of, Load: <-cost, Cold: *cold,
	}, ctx.Err()
}

func (j *job) finish() ([]head, error) { return j.heads, nil }

// whileBusy repeats a call for as long as the peer turns it away unread.
func whileBusy[T any](busy func(error) bool, call func() (T, error)) (T, error) {
	for {
		result, err := call()
		if !busy(err) {
			return result, err
		}
		time.Sleep(time.Millisecond)
	}
}
