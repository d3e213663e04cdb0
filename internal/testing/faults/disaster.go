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

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
)

// disaster takes the steps of docs/disaster.md amid faults. The checker allows only the loss that was accepted.
func disaster(r *run) {
	o := r.newOperator(4)
	o.chaos.banned = func(f machineFault) bool { return f.lingers } // later steps need the other disks whole
	backup, began := o.backUp()

	// The root key changes during the next steps, so the backup needs a key that the cluster no longer does.
	var changing sync.WaitGroup
	defer changing.Wait()
	newRoot := o.changeRootKey(&changing)

	// From here on the steps themselves lose all the data that the cluster can spare.
	o.chaos.banned = func(f machineFault) bool { return f.losesData }
	nodes := r.cluster.Nodes()
	node := nodes[o.random.IntN(len(nodes))]
	o.chaos.spared = []string{node}
	o.step("repair seeded", func() {
		o.repeat(func() {
			r.must(errors.Join(r.cluster.Kill(node), r.cluster.Wipe(node)))
			o.interrupt(50*time.Millisecond, "backup", "seed", backup, r.cluster.Path(node))
			o.do("backup", "seed", backup, r.cluster.Path(node))
			r.must(r.cluster.start(node))
		})
	})

	anchor := r.cluster.Anchors()[0]
	replace := []string{"anchor", "replace", anchor}
	if o.chaos.spared = []string{anchor}; r.Seed%2 == 0 {
		replace = append(replace, "--address", r.cluster.spare)
	}
	o.ask("status", "--strict", "--wait", o.Bound.String())
	o.step("anchor replaced", func() {
		r.must(r.cluster.PowerOff(anchor))
		o.interrupt(200*time.Millisecond, replace...)
		o.insist(replace...)
		r.must(r.cluster.start(anchor))
	})
	o.ask("status", "--strict", "--wait", o.Bound.String())

	changing.Wait()
	shard, gone := o.pickLoss()
	if shard == nil {
		return
	}
	object := o.commitIn(shard)
	o.chaos.spared = gone
	o.step("loss accepted", func() {
		r.must(errors.Join(r.cluster.Kill(gone[0]), r.cluster.Pause(gone[1])))
		if r.Seed%4 >= 2 {
			backup, began = filepath.Join(r.Dir, "salvage"), 0
			o.ask("backup", "create", backup, "--shard", fmt.Sprint(shard.Id), "--salvage")
		} else {
			o.refusedWithout(newRoot, "accept-loss", fmt.Sprint(shard.Id), "--from", backup)
		}
		o.acceptLoss(shard, backup, began)
	})
	r.inject("the lost shard's nodes returned", gone)
	r.must(r.cluster.Resume(gone[1])) // it stops if it finds that its anchors were claimed
	r.wait(between(o.random, 0, time.Second))
	r.must(each(gone, r.cluster.start))
	o.finish()
	r.wait(o.share / 2)
	o.learnOfLoss(object, began != 0)
}

// refusedWithout leaves the nodes only their new root key, until a command refuses for lack of the old one.
func (o *operator) refusedWithout(newRoot []byte, args ...string) {
	var all []byte
	var keep sync.Once
	o.editRootKeys(func(keys []byte) []byte { keep.Do(func() { all = keys }); return newRoot })
	o.until(func() error {
		if _, err := o.command(o.ctx, args...); err == nil || !strings.Contains(err.Error(), "the backup needs the root key") {
			return errors.Join(fmt.Errorf("%s does not ask for the root key that was given up", args[0]), err)
		}
		return nil
	})
	o.editRootKeys(func([]byte) []byte { return all })
}

// backUp is a step that returns the last of its backups, and when that began.
func (o *operator) backUp() (backup string, began int64) {
	backup = filepath.Join(o.Dir, "backup")
	o.step("backup taken", func() {
		o.repeat(func() {
			began = now()
			o.must(os.RemoveAll(backup))
			o.ask("backup", "create", backup)
			o.do("backup", "verify", backup)
		})
	})
	return backup, began
}

// commitIn gives the admin proof of a version in a shard, and returns its object.
func (o *operator) commitIn(shard *pb.ShardInfo) (object string) {
	for i := 0; object == ""; i++ {
		name := fmt.Sprint("admin/", i)
		if at := check.Fingerprint([]byte(name)); shard.First <= at && at <= shard.Last {
			object = name
		}
	}
	ctx, cancel := context.WithTimeout(o.ctx, o.Bound)
	defer cancel()
	if id, err := o.admin.library.NewID(ctx); o.must(err) {
		v, err := o.admin.Put(ctx, check.Change{Object: object, ID: id})
		o.must(errors.Join(err, v.Cause))
	}
	return object
}

// learnOfLoss reads the admin's object. If its version is sure to be gone, the admin must be told.
func (o *operator) learnOfLoss(object string, gone bool) {
	ctx, cancel := context.WithTimeout(o.ctx, o.Bound)
	defer cancel()
	head, err := o.admin.Head(ctx, object)
	if loss, told := errors.AsType[*ledgerlock.LossError](err); told {
		err = o.admin.AcknowledgeLoss(ctx, loss)
	} else if gone {
		err = errors.Join(fmt.Errorf("a client with proof of a lost version of %q was not told, and read %v", object, head), err)
	}
	o.must(errors.Join(err, o.admin.Audit(ctx, object, 1)))
}

// clusterMap is nil if the run has failed.
func (o *operator) clusterMap() *pb.ClusterMap {
	resizer, err := deploy.NewResizer(o.cluster.Path("admin.toml"))
	if !o.must(err) {
		return nil
	}
	defer resizer.Close()
	ctx, cancel := context.WithTimeout(o.ctx, o.Bound)
	defer cancel()
	m, err := resizer.Change(ctx, nil)
	if !o.must(err) {
		return nil
	}
	return m
}

// pickLoss returns a shard, and two of its nodes that the control group can do without.
func (o *operator) pickLoss() (shard *pb.ShardInfo, gone []string) {
	m := o.clusterMap()
	if m == nil {
		return nil, nil
	}
	for _, i := range o.random.Perm(len(m.Shards)) {
		members := m.Shards[i].Members
		if at := slices.IndexFunc(members, func(member *pb.Member) bool { return m.Shards[0].MemberOn(member.Node) == nil }); at >= 0 {
			return m.Shards[i], []string{m.Node(members[at].Node).Name, m.Node(members[(at+1)%len(members)].Node).Name}
		}
	}
	o.fail(errors.New("no shard can be lost without the control group: this scenario needs at least 4 nodes"))
	return nil, nil
}

// acceptLoss gives up a shard, and tells the checker. Safe is when the backup began, or 0 if it was salvaged.
func (o *operator) acceptLoss(shard *pb.ShardInfo, backup string, safe int64) {
	args := []string{"accept-loss", fmt.Sprint(shard.Id), "--from", backup, "--json"}
	var shown struct {
		Confirm string
		Begun   bool
		Index   uint64 `json:"backup_index"`
	}
	o.until(func() error {
		out, err := o.command(o.ctx, args...) // it fails either way, since nothing is confirmed
		if json.Unmarshal(out, &shown) == nil && shown.Confirm != "" {
			return nil
		}
		return errors.Join(errors.New("accept-loss does not show what is missing"), err)
	})
	loss := check.AcceptedLoss{TellsNames: true, Start: now(), Safe: safe, First: shard.First, Last: shard.Last, Index: shown.Index}
	o.interrupt(4*time.Second, append(args, "--confirm", shown.Confirm)...)
	var next struct{ Shard, Epoch uint32 }
	o.until(func() error {
		out, err := o.command(o.ctx, append(args, "--confirm", shown.Confirm, "--timeout", o.limit().String())...)
		if err != nil {
			// A fault may have changed the plan, which is then shown again.
			if json.Unmarshal(out, &shown) == nil && shown.Begun {
				o.fail(fmt.Errorf("accept-loss refuses the token that began it: %w", err))
			}
			return err
		}
		return json.Unmarshal(out, &next)
	})
	loss.End, loss.Epoch = now(), next.Epoch
	o.recordLoss(loss, next.Shard)
}

// recordLoss tells the checker of a loss, with the floor of the shard that goes on.
func (o *operator) recordLoss(loss check.AcceptedLoss, shard uint32) {
	o.until(func() error {
		ctx, cancel := context.WithTimeout(o.ctx, usualTimeout)
		defer cancel()
		status, err := o.admin.library.Admin().Retention(ctx)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(status.Shards, func(s admin.ShardRetention) bool { return s.ID == shard && !s.Floor.IsZero() })
		if i < 0 {
			return fmt.Errorf("shard %d reports no floor", shard)
		}
		loss.Floor = status.Shards[i].Floor
		return nil
	})
	o.admin.record.Record(loss.Event())
}

// acknowledge does what an application must, if an error is an accepted loss.
func (a *appliance) acknowledge(err error) {
	if loss, ok := errors.AsType[*ledgerlock.LossError](err); ok {
		_ = a.client().AcknowledgeLoss(a.process.Load().ctx, loss) // if that fails, the loss is stated again
		a.fleet.mu.Lock()
		defer a.fleet.mu.Unlock()
		a.fleet.faults["losses acknowledged"]++
	}
}
