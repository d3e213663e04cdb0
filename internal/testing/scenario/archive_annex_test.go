package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestEveryAnnexThatIsMissingAlteredOrMisplacedIsFound(t *testing.T) {
	c := newChronicle(t, withShards(4))
	v := c.newVault()
	a := v.follow(smallPages)
	for range 3 {
		c.put(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)
		c.RunFor(shortLag)
	}
	a.Kill()
	names := v.annexes("")
	must.Equal(t, len(names) > 4, true)
	for i, name := range names {
		sound := v.object(name)
		altered := bytes.Clone(sound)
		altered[len(sound)/2]++
		for _, data := range [][]byte{nil, {}, sound[:len(sound)-1], append(bytes.Clone(sound), 0), altered, v.object(names[(i+1)%len(names)])} {
			v.replace(name, data)
			_, err := v.readAt("")
			must.Equal(t, errors.As(err, new(*archive.DamagedError)), true)
			must.Fail(t, err, name)
		}
		v.replace(name, sound)
	}
	must.Get(v.readAt(""))

	v.replace(names[len(names)-1], nil)
	v.follow(archive.Config{Keep: time.Second})
	c.RunFor(5 * time.Minute)
	must.Equal(t, v.bases(), "0/2") // The follower has noticed, and the old annexes have gone with their base.
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAFollowerThatLosesARaceLeavesNoAnnex(t *testing.T) {
	c := newCluster(t)
	c.commitSealed(20, 5<<10)
	v := c.newVault()
	v.Delay = 4 * time.Second
	v.follow(smallPages)
	loser := v.follow(smallPages)
	c.RunFor(3 * time.Minute)
	must.Equal(t, loser.Status().Segments > 0, true)
	v.needsEveryAnnex(t)
}

func TestAFollowerThatGetsNoSealLeavesNoAnnex(t *testing.T) {
	c := newCluster(t)
	c.commitSealed(300, 5<<10)
	v := c.newVault()
	v.Delay = 4 * time.Second
	for v.follow(smallPages); len(v.annexes("")) == 0; {
		c.RunFor(time.Millisecond)
	}
	each(c.nodes, (*server).kill)
	c.RunFor(3 * time.Minute)
	each(c.nodes, (*server).start)
	c.RunFor(5 * time.Minute)
	v.Delay = 0
	v.needsEveryAnnex(t)
}

func (v *vault) needsEveryAnnex(t *testing.T) {
	for _, name := range v.annexes("") {
		sound := v.object(name)
		v.replace(name, nil)
		_, err := v.readAt("")
		must.Fail(t, err, name)
		v.replace(name, sound)
	}
}

// watchedStore notes the size of each object that is offered to it.
type watchedStore struct {
	backup.Store
	offered map[string]int
	away    bool
}

func (s *watchedStore) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	if !s.away {
		return s.Store.Create(ctx, name, fill)
	}
	var data bytes.Buffer
	must.Do(fill(&data))
	s.offered[name] = data.Len()
	return errors.New("the store is away")
}

// What a follower has read, and not written, is in its memory.
func TestAFollowerHoldsLittleWhileItsStoreIsAwayForAnHour(t *testing.T) {
	const size = 4 << 10
	c := newCluster(t)
	v := c.newVault()
	store := &watchedStore{Store: v.store, offered: map[string]int{}}
	v.store = store
	k, versions := c.newClient(), 0
	put := func(count int) {
		for range count {
			versions++
			c.ends(k.put(strings.Repeat("x", size)), fmt.Sprint("v", versions))
		}
	}
	v.follow(smallPages).Kill()
	put(600) // The follower has a backlog, and so reads as fast as it can.
	store.away = true
	received := 0
	c.OnConnect = func(p *machine.Pipe) {
		if p.From.Identity.Name == followerID.Name {
			p.Back.OnWrite = func(b []byte) { received += len(b) }
		}
	}
	a := v.follow(smallPages)
	for range 60 {
		put(4)
		c.RunFor(time.Minute)
		must.Equal(t, len(store.offered) < 16, true)
	}
	must.Equal(t, a.Status().Lag > time.Hour, true)
	must.Equal(t, len(store.offered) > 1, true)
	must.Equal(t, received > 1<<20 && received < versions*size/2, true) // Its first page has 1 MiB, whatever it wants.

	store.away = false
	c.RunFor(patience)
	must.Equal(t, a.Status().Lag < shortLag, true)
	must.Equal(t, v.bases(), "0/1")
	c.restoreFrom(v.read())
	must.Equal(t, int(must.Get(c.newClient().head()).Version), versions)
}

func TestAFollowerRefusesAnArchiveWithALaterEpoch(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	v, old := c.newVault(), folders{layout: c.layout, nodes: c.nodes, anchors: c.anchors}
	v.follow(keepAll).Kill()
	c.restoreFrom(v.read())
	c.fill(2, 2)
	a := v.follow(keepAll)
	c.RunFor(patience)
	a.Kill()
	before := len(v.names())

	c.switchTo(old)
	a = v.follow(archive.Config{Keep: time.Second})
	c.RunFor(2 * patience)
	must.Fail(t, a.err, "from a later epoch")
	must.Equal(t, len(v.names()), before)
}

// annexesOnly is a store that takes no segment.
type annexesOnly struct{ backup.Store }

func (s annexesOnly) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	parts := strings.Split(name, ".")
	if len(parts) == 1 {
		return errors.New("the store is away")
	}
	parts[1] = strings.Repeat("0", 16) // With this ID they are listed before any other follower's.
	return s.Store.Create(ctx, strings.Join(parts, "."), fill)
}

func TestTheAnnexesOfAKilledFollowerDoNotStandInForMissingOnes(t *testing.T) {
	c := newCluster(t)
	c.commitSealed(300, 5<<10)
	v := c.newVault()
	followFor := func(store backup.Store, d time.Duration) {
		v.store = store
		defer v.follow(smallPages).Kill()
		c.RunFor(d)
	}
	sound := v.store
	followFor(annexesOnly{sound}, shortLag)
	followFor(sound, time.Minute)
	must.Equal(t, v.bases(), "0/1")

	twins := slices.DeleteFunc(v.annexes(""), func(name string) bool { return path.Ext(name) != ".000000005" })
	must.Equal(t, len(twins), 2)
	v.replace(twins[1], nil)
	followFor(sound, shortLag) // It must notice by the listing, before it has read the base again.
	must.Equal(t, v.bases(), "0/1 0/2")
	followFor(sound, time.Minute)
	must.Equal(t, v.bases(), "0/1 0/2")
	must.Get(v.readAt(""))
}
