package e2e

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// smallDisk is a file system under a machine's data directory. It lasts through the machine's restarts.
type smallDisk struct {
	cluster
	name   string
	holder string // the process in whose namespaces it is mounted
}

// moveToSmallDisk starts a machine again, with its data on a file system of some size.
func (c cluster) moveToSmallDisk(name, size string) smallDisk {
	c.t.Helper()
	if _, err := exec.LookPath("nsenter"); err != nil {
		c.t.Skip("a small disk that outlasts a restart needs nsenter")
	}
	wrapper := onSmallDisk(c.t, c.DataDir(name), "size="+size)
	check(c.t, c.Stop(name))
	words := append(wrapper, "sh", "-c", `cp -a "$0/." "$1" && echo copied && exec sleep infinity`, must(c.SaveData(name)), c.DataDir(name))
	cmd := exec.Command(words[0], words[1:]...)
	read, write, err := os.Pipe()
	check(c.t, err)
	defer read.Close()
	cmd.Stdout = write
	holder := must(local.Spawn(cmd))
	c.t.Cleanup(func() { _ = holder.Kill() })
	check(c.t, write.Close())
	must(bufio.NewReader(read).ReadString('\n'))
	d := smallDisk{c, name, strconv.Itoa(holder.PID())}
	d.restart()
	return d
}

func (c cluster) moveNodesToSmallDisks(size string) (disks []smallDisk) {
	for _, name := range c.Nodes() {
		disks = append(disks, c.moveToSmallDisk(name, size))
	}
	check(c.t, c.WaitHealthy(patient(c.t)))
	return disks
}

func (d smallDisk) restart() {
	check(d.t, d.Restart(d.name, "nsenter", "--user", "--mount", "--preserve-credentials", "--target", d.holder))
}

func (d smallDisk) path(name string) string {
	return filepath.Join("/proc", d.holder, "root", d.DataDir(d.name), name)
}

func (d smallDisk) free() int64 {
	var fs syscall.Statfs_t
	check(d.t, syscall.Statfs(d.path("."), &fs))
	return int64(fs.Bavail) * int64(fs.Bsize) //nolint:unconvert // the types differ between systems
}

// fill takes all the free space, as another program might, and returns the way to give it back.
func (d smallDisk) fill() (empty func()) {
	if err := os.WriteFile(d.path("filler"), make([]byte, d.free()+1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		d.t.Fatalf("the disk of %s is not full: %v", d.name, err)
	}
	return func() { check(d.t, os.Remove(d.path("filler"))) }
}

const noRoom = "is short of disk space"

// commitUntilRefused has several writers replace large contents, until each has been refused for lack of space.
func (c cluster) commitUntilRefused() {
	var writers sync.WaitGroup
	client, contents := c.client(), incompressible(256<<10)
	within, stop := context.WithTimeout(c.t.Context(), bulkPatience)
	defer stop()
	for i := range 8 {
		writers.Go(func() {
			for within.Err() == nil {
				ctx, cancel := context.WithTimeout(within, 2*time.Second)
				v, err := client.Put(ctx, fmt.Sprint("large-", i), contents)
				cancel()
				if v.Outcome == ledgerlock.Unknown && strings.Contains(fmt.Sprint(v.Cause, err), noRoom) {
					return
				}
			}
			c.t.Errorf("no commit was refused for lack of space: %v", c.Crashed())
		})
	}
	writers.Wait()
}

// servesAllButCommits checks a cluster that is short of space, in which an ID has committed "one" to the object "a".
func (c cluster) servesAllButCommits(id string) {
	c.t.Helper()
	sh := c.admin()
	sh.run(ok, "get", "a").says("one")
	sh.with("one").run(ok, "commit", "a", "-", "--id", id)
	sh.with("other").run(reused, "commit", "a", "-", "--id", id)
	refused := sh.newID()
	sh.with("two").run(unknown, "commit", "a", "-", "--id", refused, "--timeout", "10s").says(noRoom)
	sh.run(closed, "resolve", "a", refused)
	sh.run(failed, "status").says("short of disk space", "takes no new commits", "not healthy")
	check(c.t, c.Crashed())
}

// logBlock is the least that a write to a node's log takes.
const logBlock = 4 << 10

// entries adds up how far the logs of all groups have been applied.
func (c cluster) entries() (sum int64) {
	for _, shard := range must(c.client().Admin().Status(patient(c.t))).Shards {
		var applied uint64
		for _, r := range shard.Replicas {
			applied = max(applied, r.Applied)
		}
		sum += int64(applied)
	}
	return sum
}

func TestAClusterThatHasFilledItsDisksServesUntilARetentionMakesRoom(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{})
	disks, sh := c.moveNodesToSmallDisks("64m"), c.admin()
	id := sh.newID()
	sh.with("one").run(ok, "commit", "a", "-", "--id", id)
	c.commitUntilRefused()
	for _, d := range disks { // and the rest of the way, so that no checkpoint ends the shortage
		check(t, os.WriteFile(d.path("filler"), make([]byte, max(d.free()-10<<20, 0)), 0o600))
	}
	c.servesAllButCommits(id)
	sh.run(failed, "shard", "split", "1").says("too little disk space")

	for _, d := range disks {
		d.restart()
	}
	reader := c.client()
	var free int64
	for _, d := range disks {
		free = max(free, d.free())
	}
	before, blocks := c.entries(), free/logBlock
	for range max(3000, blocks+1) { // Each look-up takes a block of the log, so these take more than is free.
		must(reader.Lookup(patient(t), "a", must(ledgerlock.ParseID(id))))
	}
	eventually(t, "the look-ups have written more than was free", func() bool { return c.entries()-before > blocks })
	c.servesAllButCommits(id)

	sh.run(ok, "retention", "--contents", "1s")
	sh.with("two").run(ok, "commit", "a", "-", "--timeout", patience.String())
	for _, d := range disks {
		eventually(t, "the retention has freed most of the disk", func() bool { return d.free() > 32<<20 })
	}
	must(reader.Get(patient(t), "large-0"))
	sh.run(ok, "shard", "split", "1")
	check(t, c.Crashed())
}

func TestMachinesStartAndServeOnDisksThatAnotherProgramHasFilled(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	disks, sh := c.moveNodesToSmallDisks("64m"), c.admin()
	for _, name := range c.Anchors() {
		disks = append(disks, c.moveToSmallDisk(name, "1m"))
		eventually(t, "every node has written to the anchor", func() bool { return sh.spawn("status", "--strict").code() == ok })
	}
	id := sh.newID()
	sh.with("one").run(ok, "commit", "a", "-", "--id", id)
	var empty []func()
	for _, d := range disks {
		check(t, c.Kill(d.name))
		empty = append(empty, d.fill())
	}
	for _, d := range disks {
		d.restart()
	}
	c.servesAllButCommits(id)
	for _, f := range empty {
		f()
	}
	sh.with("two").run(ok, "commit", "a", "-", "--timeout", patience.String())
	check(t, c.Crashed())
}

// The node never gets the entry that sets the retention, since it has no room for those before it.
func TestOneNodeWithASmallDiskHoldsNobodyUpAndReturns(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	small, sh, writer := c.moveToSmallDisk("node-1", "48m"), c.admin(), c.client()
	check(t, c.WaitHealthy(patient(t)))
	for range 160 {
		must(writer.Put(patient(t), "large", incompressible(1<<20)))
	}
	sh.run(failed, "status", "--strict").says("node-1", "short of disk space")
	sh.run(ok, "retention", "--contents", "1s")
	eventually(t, "the retention has freed half of the disk, and the node has returned", func() bool {
		return small.free() > 24<<20 && sh.spawn("status", "--strict").code() == ok
	})
	check(t, c.Crashed())
	check(t, c.Kill("node-2"))
	sh.with("one").run(ok, "commit", "a", "-", "--timeout", (patience - 5*time.Second).String())
}

func TestRestartsTakeLittleSpace(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	d, writer := c.moveToSmallDisk("node-1", "400m"), c.client()
	must(writer.Put(patient(t), "a", []byte("first")))
	before := d.free()
	for i := range 20 {
		d.restart()
		must(writer.Put(patient(t), "a", fmt.Append(nil, i)))
	}
	if taken := before - d.free(); taken > 8<<20 {
		t.Errorf("20 restarts took %d MiB", taken>>20)
	}
}
