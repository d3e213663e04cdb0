package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// sealedVersions is commitSealed, and then waits for a checkpoint.
func (c *cluster) sealedVersions(count, size int) [][]byte {
	defer c.RunFor(30 * time.Second)
	return c.commitSealed(count, size)
}

// commitSealed commits versions of one size, and returns a piece of each one's ciphertext.
func (c *cluster) commitSealed(count, size int) (pieces [][]byte) {
	k := c.newClient()
	for version := range uint64(count) {
		c.ends(k.put(strings.Repeat("x", size)), fmt.Sprint("v", version+1))
		read := readRequest()
		read.GetRead().From, read.GetRead().Limit, read.GetRead().Contents = version+1, 1, true
		pieces = append(pieces, c.send(applianceID, c.a, read).wait().Contents[0].Transaction.Ciphertext[100:132])
		c.recordCommits()
	}
	k.process.Kill()
	return pieces
}

func flipping(piece []byte, flipped *bool) func([]byte) []byte {
	return flippingBits(piece, 1, flipped)
}

func flippingBits(piece []byte, bits byte, flipped *bool) func([]byte) []byte {
	return func(b []byte) []byte {
		if at := bytes.Index(b, piece); at >= 0 {
			b[at], *flipped = b[at]^bits, true
		}
		return b
	}
}

// rotInLog flips a bit of some contents in a node's log.
func (s *server) rotInLog(piece []byte) {
	flipped := false
	for _, name := range s.disk.Names() {
		s.disk.Damage(name, flipping(piece, &flipped))
	}
	must.Equal(s.cluster.t, flipped, true)
}

// rotInStore damages a row in a stopped node's Pebble, by more than a checksum can undo.
func (s *server) rotInStore(piece []byte) { s.flipInStore(piece, 0b11) }

func (s *server) flipInStore(piece []byte, bits byte) { s.flipIn("store/shard-1", piece, bits) }

func (s *server) flipIn(dir string, piece []byte, bits byte) {
	flipped := false
	for _, name := range must.Get(s.store.List(dir)) {
		if path := dir + "/" + name; strings.HasSuffix(name, ".sst") {
			data := flippingBits(piece, bits, &flipped)(must.Get(io.ReadAll(must.Get(s.store.Open(path)))))
			must.Get(must.Get(s.store.Create(path, vfs.WriteCategoryUnspecified)).Write(data))
		}
	}
	must.Equal(s.cluster.t, flipped, true)
}

// eachHasAll checks that every node by itself can give a wiped peer all versions.
func (c *cluster) eachHasAll(versions int) {
	c.t.Helper()
	saved := map[*server]data{}
	each(c.servers(), func(s *server) { saved[s] = s.save() })
	for _, intact := range c.nodes {
		each(c.anchors, func(s *server) { s.restore(saved[s]) })
		for _, s := range c.nodes {
			if s == intact {
				s.restore(saved[s])
			} else {
				s.restore(c.empty())
			}
		}
		c.giveWord()
		each(c.nodes, func(s *server) { must.Equal(c.t, s.joins(), true) })
		k := c.newClient()
		for version := range ledgerlock.Version(versions) {
			get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) })
		}
	}
}

func TestAScrubMendsDifferentDamageOnEveryReplica(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10) // large enough to stay in the log's segments
	for i, s := range c.nodes {
		s.rotInLog(pieces[2+i])
		s.rotInLog(pieces[3+i]) // which only one peer has
	}
	each(c.nodes, (*server).restart) // a scrub starts soon after
	for _, s := range c.nodes {
		must.Equal(t, c.eventually(func() bool { return s.replica().GetStore().GetMended() == 2 }), true)
	}
	c.fill(13, 13)
	c.RunFor(30 * time.Second)
	c.eachHasAll(12)
}

func TestContentsThatNoReplicaHasAreReportedAndNeverMadeUp(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	k := c.newClient()
	_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, 4) }).wait()
	must.Equal(t, err != nil, true)
	must.Equal(t, c.a.replica().Store.Unmended, 1)
	c.fill(13, 13)
	get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, 5) })
}

func TestAStoreIsPutTogetherFromPeersThatAreBothDamaged(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(40, 1500) // small enough to be copied into Pebble
	each(c.nodes, (*server).kill)
	for i, s := range c.nodes {
		s.rotInStore(pieces[5+12*i])
	}
	each(c.nodes, (*server).start)
	c.RunFor(5 * time.Minute)
	c.eachHasAll(40)
}

// The shard is idle, so no checkpoint follows the mending. Then the node loses power, and its peers their disks.
func TestMendedContentsOutlastAPowerCut(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	c.b.rotInLog(pieces[3])
	c.b.restart()
	must.Equal(t, c.eventually(func() bool { return c.b.replica().GetStore().GetMended() == 1 }), true)
	c.b.losePower()
	each([]*server{c.a, c.c}, func(s *server) { s.restore(c.empty()) })
	must.Equal(t, c.unreadable(12), 0)
}
