package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// restoreCluster loses every node for good, and goes on from a backup, at the same addresses and with the same clients.
// With an odd seed the anchors are lost too. Otherwise the restore retires them.
func restoreCluster(r *run) {
	o := r.newOperator(3)
	o.chaos.banned = func(f machineFault) bool { return f.lingers } // a node that stops later would pass for a crash
	root := o.beginRootChange()
	backup, began := o.backUp()
	o.ask("status", "--wait", o.Bound.String())
	before := o.clusterMap()
	if before == nil {
		return
	}
	object := o.commitIn(before.Shards[1])
	r.wait(between(o.random, 500*time.Millisecond, time.Second)) // so that the appliances too have something to lose

	lost, anchorsLost := r.cluster.Nodes(), r.Seed%2 == 1
	if anchorsLost {
		lost = r.cluster.Machines()
	}
	loss := check.AcceptedLoss{TellsNames: true, Start: r.inject("cluster lost", lost), Safe: began}
	r.must(errors.Join(r.cluster.Crashed(), each(lost, r.cluster.PowerOff), r.cluster.Panics()))
	loss.End = now()
	o.restore(backup, anchorsLost)
	if r.ctx.Err() != nil || !r.must(each(r.cluster.Anchors(), r.cluster.PowerOff)) || !r.must(r.cluster.relaunch()) {
		return
	}
	r.inject("restored cluster started", r.cluster.Machines())
	o.confirmAccess()
	o.chaos = r.newChaos()
	o.chaos.rounds(2 * o.share)
	o.finish()
	o.learnOfLoss(object, true)
	o.commitIn(before.Shards[1])

	if inUse := o.do("keys", "root", "status", "--timeout", o.Bound.String()); r.ctx.Err() == nil && !strings.Contains(string(inUse), root+" is in use") {
		o.fail(fmt.Errorf("the restored cluster has gone back from the root key %s:\n%s", root, inUse))
	}
	o.recordRestore(loss)
}

// recordRestore tells the checker where each shard of a restored cluster goes on from, and returns those losses.
func (o *operator) recordRestore(loss check.AcceptedLoss) (losses []check.AcceptedLoss) {
	after := o.clusterMap()
	if after == nil {
		return nil
	}
	for _, shard := range after.Shards[1:] {
		loss.First, loss.Last, loss.Index = shard.First, shard.Last, shard.Loss.GetIndex()
		loss.Epoch, loss.Redated = shard.Loss.GetEpoch(), after.Settings.FirstEpoch
		o.recordLoss(loss, shard.Id)
		losses = append(losses, loss)
	}
	return losses
}

// beginRootChange adds a second root key to every node's file, and returns its ID once the control group uses it.
// The disks need the first key for a while yet, so the backups catch the change at different stages.
func (o *operator) beginRootChange() (id string) {
	line := o.do("keys", "root", "new")
	if o.ctx.Err() != nil {
		return ""
	}
	o.editRootKeys(func(keys []byte) []byte { return slices.Concat(keys, line) })
	id = strings.Fields(string(line))[2]
	use := []string{"keys", "root", "use", id}
	o.interrupt(2*time.Second, use...)

	// The next try is killed as soon as the key is in use, however long it takes to get there.
	var trying sync.WaitGroup
	defer trying.Wait()
	ctx, kill := context.WithCancel(o.ctx)
	defer kill()
	trying.Go(func() {
		if _, err := o.command(ctx, append(use, "--timeout", o.limit().String())...); ctx.Err() == nil {
			o.must(err)
		}
	})
	o.until(func() error {
		out, err := o.command(o.ctx, "keys", "root", "status")
		if !strings.Contains(string(out), id+" is in use") {
			return errors.Join(errors.New("the root key has not changed"), err)
		}
		return nil
	})
	o.inject("root key changed", "all nodes")
	return id
}

// restore moves the dead cluster's directory aside, and writes the new one in its place. The first try is killed.
func (o *operator) restore(backup string, oldClusterIsOff bool) {
	dir, old, topology := o.cluster.Path(""), filepath.Join(o.Dir, "lost"), filepath.Join(o.Dir, "topology.toml")
	if !o.must(errors.Join(os.Rename(dir, old), os.WriteFile(topology, o.cluster.topology(), 0o600))) {
		return
	}
	plan := []string{
		"restore", "--from", backup, "--dir", dir, "--topology", topology, fmt.Sprint("--old-cluster-is-off=", oldClusterIsOff),
		"--profile", filepath.Join(old, profile.AdminFile), "--root-keys", filepath.Join(old, o.cluster.Nodes()[0], "root-keys"),
	}
	args := o.confirmed(plan)

	// It spends most of its time waiting, so the kill is aimed at its writes.
	ctx, kill := context.WithCancel(o.ctx)
	defer kill()
	files := 1 + o.random.IntN(4*len(o.cluster.Machines()))
	go func() {
		for written := []file(nil); len(written) < files && sleep(ctx, 100*time.Microsecond); {
			written, _ = listFiles(dir)
		}
		kill()
	}()
	if _, err := o.command(ctx, args...); err != nil && ctx.Err() != nil {
		o.inject("command killed", args[0])
	} else {
		o.must(err)
	}
	if _, err := os.Stat(filepath.Join(dir, profile.AdminFile)); err == nil {
		// The kill came too late, so there is one more cluster, which only the admin can call off.
		o.must(os.RemoveAll(dir))
		args = o.confirmed(append(plan, "--old-cluster-is-off"))
	}
	o.do(args...)
}

// confirmed adds to a restore's arguments the token that its plan shows.
func (o *operator) confirmed(plan []string) []string {
	var shown struct{ Confirm string }
	if out, err := o.command(o.ctx, slices.Concat(plan, []string{"--json"})...); json.Unmarshal(out, &shown) != nil || shown.Confirm == "" {
		o.fail(errors.Join(errors.New("restore does not show what is missing"), err))
	}
	return slices.Concat(plan, []string{"--confirm", shown.Confirm})
}

// confirmAccess lets the restored cluster serve its clients, unless it does already.
func (o *operator) confirmAccess() {
	ctx, cancel := context.WithTimeout(o.ctx, o.Bound)
	defer cancel()
	admin := o.admin.library.Admin()
	if access, err := admin.Access(ctx); o.must(err) && access.Unconfirmed {
		o.inject("access confirmed", access.Number)
		o.must(admin.ConfirmAccess(ctx, access.Number))
	}
}

// topology is a file that puts machines at the cluster's addresses.
func (c *cluster) topology() []byte {
	text := []byte("development = true\n")
	for table, names := range map[string][]string{"node": c.Nodes(), "anchor": c.Anchors()} {
		for _, name := range names {
			text = fmt.Appendf(text, "[[%s]]\nname = %q\naddress = %q\n", table, name, c.listen[name])
		}
	}
	return text
}

// relaunch starts the machines that a restore has written in the cluster's directory, in place of the old ones.
func (c *cluster) relaunch() error {
	restored, err := local.Launch(c.Path(""), c.binary)
	if err != nil {
		return err
	}
	old := c.Machines()
	if c.Cluster = restored; len(c.Machines()) != len(old) {
		return fmt.Errorf("restore has left the folders %v in place of %v", c.Machines(), old)
	}
	for _, name := range c.Machines() {
		c.listen[name] = c.listen[name[:strings.LastIndex(name, "-")]]
	}
	return nil
}
