package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// countTables makes the tables of a node's stores take space on its disk.
// It follows Pebble's events and not its files, which are deleted in real time.
func (s *server) countTables() {
	take := func(sign int64, tables ...pebble.TableInfo) {
		for _, table := range tables {
			s.tableBytes.Add(sign * int64(table.Size))
			s.tablesWritten.Add(max(sign, 0) * int64(table.Size))
		}
	}
	s.tune = func(o *pebble.Options) {
		o.DisableAutomaticCompactions = false
		o.EventListener.FlushEnd = func(info pebble.FlushInfo) { take(1, info.Output...) }
		o.EventListener.TableIngested = func(info pebble.TableIngestInfo) {
			for _, table := range info.Tables {
				take(1, table.TableInfo)
			}
		}
		o.EventListener.CompactionEnd = func(info pebble.CompactionInfo) {
			if info.Err != nil {
				return
			}
			for _, level := range info.Input {
				take(-1, level.Tables...)
			}
			take(1, info.Output.Tables...)
		}
	}
}

// outgrow fills the disk of node c with versions of one object, and leaves it with an unfinished copy of many more.
func (c *cluster) outgrow() {
	c.c.countTables()
	c.c.restart()
	c.c.disk.Limit(2*diskSize, 2*diskSize)
	k, version := c.newClient(), 0
	put := func(count int) {
		for range count {
			version++
			c.ends(k.put(strings.Repeat("x", 250<<10)), fmt.Sprint("v", version))
		}
	}
	put(64)
	heal := c.c.part(c.a, c.b)
	put(160)
	heal()
	if !c.c.waitsForSpace() {
		c.t.Fatal("its copy does not wait:", c.c.replica(), c.c.err)
	}
}

func (c *cluster) retainContents(d time.Duration) {
	operator := c.newClientOn(adminID, c.NewDisk("state"))
	get(operator, func(ctx context.Context) (*admin.RetentionStatus, error) {
		return operator.Admin().SetRetention(ctx, func(r *admin.Retention) { r.Contents = d })
	})
}

// The retention first frees the node's own versions, so its copy goes on, with versions that its source has dropped meanwhile.
func TestACopyThatDoesNotFitStartsAgainOnceItsSourcesHaveShrunk(t *testing.T) {
	for name, meanwhile := range map[string]func(*cluster){
		"soon":            func(c *cluster) { c.RunFor(2 * time.Second) },
		"after a while":   func(c *cluster) { c.RunFor(5 * time.Minute) },
		"after a restart": func(c *cluster) { c.c.restart(); c.RunFor(2 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.outgrow()
			meanwhile(c)
			mark := "store/" + c.c.storesNamed("shard-1") + "/mark"
			must.Do(c.c.store.MkdirAll(mark, 0o700))
			c.retainContents(time.Second)
			must.Equal(t, c.c.joins(), true)
			if _, err := c.c.store.Stat(mark); err != nil {
				t.Fatal("it gave up its whole store, and not just the copy:", err)
			}
			c.b.kill()
			c.ends(c.newClient().put("last"), "v225")
		})
	}
}

func TestACopyThatDoesNotFitIsKeptWhileItsSourcesDropNothing(t *testing.T) {
	c := newCluster(t)
	c.outgrow()
	c.RunFor(time.Second)
	before := c.c.tablesWritten.Load()
	c.RunFor(time.Minute)
	if again := c.c.tablesWritten.Load() - before; again > diskSize {
		t.Errorf("it wrote %d MiB more while it waited", again>>20)
	}
}

// Rename gives back the space of a store's tables when it is deleted, of which Pebble has no event.
func (fs watchedFS) Rename(from, to string) error {
	if strings.HasSuffix(to, ".deleted") {
		for _, name := range must.Get(fs.List(from)) {
			if strings.HasSuffix(name, ".sst") {
				fs.server.tableBytes.Add(-must.Get(fs.Stat(from + "/" + name)).Size())
			}
		}
	}
	return fs.FS.Rename(from, to)
}
