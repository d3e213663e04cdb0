package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func putEvery(pause time.Duration) wayOfWriting {
	return func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, pause)
		return byPut(ctx, k)
	}
}

// writesWithin runs a write for at most so long, and returns its error.
func (k *client) writesWithin(timeout time.Duration, write wayOfWriting) error {
	err, done := errors.New("the write has not ended"), false
	k.process.Go(func() { err, done = k.within(timeout, true, write), true })
	k.cluster.RunUntil(timeout+time.Second, func() bool { return done })
	return err
}

func TestLargeCommitLeavesADeadConnection(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	k.Delay, k.DialTime = 1200*time.Millisecond, 1200*time.Millisecond
	c.ends(k.put("v1"), "v1")
	for range 3 { // Each loss takes no longer than the first.
		k.holdRequests()
		k.holdReplies()
		must.Equal(t, k.writesWithin(30*time.Second, putOfSize(proof.MaxContents)), nil)
	}
}

// The client has only seen short round trips, so it expects the upload to take a small part of the time that it does.
func TestSlowUploadIsMadeOnce(t *testing.T) {
	const size = 512 << 10
	c := newCluster(t)
	k := c.newClient()
	c.ends(k.put("v1"), "v1")
	k.limitRate(size / 10)
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
	must.Equal(t, k.writesWithin(11*time.Second, putOfSize(size)), nil)
	c.RunFor(time.Second)
	must.Equal(t, *sent < size+size/8, true)
}

func TestLargeContentsCrossASlowLink(t *testing.T) {
	k := newCluster(t).newClient()
	k.limitRate(32 << 10) // 256 kbit/s, with the round trip of a LAN
	for range 2 {
		must.Equal(t, k.writesWithin(3*time.Minute, putOfSize(proof.MaxContents)), nil)
	}
}

// slowWriter returns a client that needs 7 s to upload so many bytes, which is longer than any turn.
func (c *cluster) slowWriter(size int, node string) *client {
	k := c.newClientOf([]string{node}, applianceID, c.NewDisk("state"))
	k.Delay = 100 * time.Millisecond
	k.limitRate(size / 7)
	must.Equal(c.t, k.writesWithin(30*time.Second, putOfSize(size)), nil)
	return k
}

func TestPutOnASlowLinkGetsItsTurn(t *testing.T) {
	const size = 128 << 10
	for _, node := range []string{"a", "b"} { // The second forwards.
		c := newCluster(t)
		k := c.slowWriter(size, node)
		near := c.contend("near", 0, putEvery(2*time.Second))
		sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
		contents := bytes.Repeat([]byte("x"), size)
		var version ledgerlock.Version
		must.Equal(t, k.writesWithin(10*time.Second, func(ctx context.Context, k *client) error {
			v, err := k.Put(ctx, object, contents)
			if err = committed(v, err); err == nil {
				version = v.Receipt.Version
			}
			return err
		}), nil)
		must.Equal(t, *sent < size+size/8, true)
		c.nobodyStarves([]*contender{near}, 2*time.Second)
		reader := c.newClient()
		value := get(reader, func(ctx context.Context) (ledgerlock.Value, error) { return reader.GetVersion(ctx, object, version) })
		must.Equal(t, bytes.Equal(value.Contents, contents), true)
	}
}

func TestAttemptIsSentWholeIfItsCiphertextIsNoLongerKept(t *testing.T) {
	const size = 128 << 10
	c := newCluster(t)
	k := c.slowWriter(size, "a")
	c.ends(c.newClient().put("rival"), "v2")
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
	c.After(time.Second, func() { k.disk.SyncTime, k.disk.Steady = 12*time.Second, true }) // The second attempt is saved late.
	must.Equal(t, k.writesWithin(30*time.Second, putOfSize(size)), nil)
	must.Equal(t, *sent/size, 2)
}

// A near writer changes each of the objects every second, and the link takes 14 s or more for all the contents.
func TestSeveralPutsOnASlowLinkGetTheirTurns(t *testing.T) {
	for _, test := range []slowPuts{
		{3, 128 << 10, 18 << 10, 1},
		{5, proof.MaxContents, 80 << 10, 1},
		{20, 8 << 10, 10 << 10, 3}, // These may be too quick to count as slow until they have lost their turns.
	} {
		t.Run(fmt.Sprint(test.puts, " of ", test.size), test.run)
	}
}

type slowPuts struct{ puts, size, rate, uploads int }

func (test slowPuts) run(t *testing.T) {
	c := newCluster(t)
	writer := func(name string) *client {
		return c.newClientOf([]string{"a"}, pki.Identity{Role: pki.Client, Name: name, Write: []string{"slow/"}}, c.NewDisk("state"))
	}
	k, near := writer("slow"), writer("near")
	k.Delay = 100 * time.Millisecond
	k.limitRate(test.rate)
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, "slow/0") })
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
	done := 0
	for i := range test.puts {
		name := fmt.Sprint("slow/", i)
		near.process.Go(func() {
			for ctx := near.process.Context(); host.Sleep(ctx, near.process, time.Second); {
				_, _ = near.Put(ctx, name, nil)
			}
		})
		k.process.Go(func() {
			if committed(k.Put(k.process.Context(), name, make([]byte, test.size))) == nil {
				done++
			}
		})
	}
	most := test.puts * (test.uploads*test.size + 8<<10)
	c.RunUntil(time.Duration(most/test.rate+10)*time.Second, func() bool { return done == test.puts })
	must.Equal(t, done, test.puts)
	must.Equal(t, *sent <= most, true)
}

// The link delivers 16 KiB at a time, as a buffering proxy does. So the node's reports of progress are far apart, and twice as far between two requests.
func TestUploadsThatArriveInBurstsKeepTheirConnection(t *testing.T) {
	defer func(given uint64) { *seed = given }(*seed)
	for _, *seed = range []uint64{4, 9, 16, 31, 105} {
		t.Run(fmt.Sprint(*seed), slowPuts{3, 128 << 10, 18 << 10, 1}.run)
	}
}
