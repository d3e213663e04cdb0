// Package demo shows the product's promises on a throwaway cluster of real processes.
// It checks each answer, and fails if one is not what it announced.
package demo

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

const object = "appliance-17/config"

type demo struct {
	ctx     context.Context
	out     io.Writer
	cluster *local.Cluster

	// The appliance:
	profile *ledgerlock.Profile
	network local.Trap
	client  *ledgerlock.Client

	nodeSnapshot string
	receipts     []ledgerlock.Verdict // by version
}

// The appliance's state directory and its snapshot, in the cluster's directory.
const stateDir, stateSnapshot = "appliance-state", "appliance-snapshot"

// Run starts a cluster with the ledgerlock binary, tells the story on out, and cleans up.
func Run(ctx context.Context, binary string, out io.Writer) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	fmt.Fprintln(out, "Starting 3 nodes and 3 anchors, each a process of its own.")
	d := &demo{ctx: ctx, out: out}
	if d.cluster, err = local.Start(ctx, local.Options{Binary: binary}); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer func() { err = errors.Join(err, d.cluster.Close()) }()
	if d.profile, err = enrolment.Enroll(d.cluster.AdminProfile(), "appliance-17", nil, []string{"appliance-17/"}); err != nil {
		return err
	}
	if err := d.boot(); err != nil {
		return err
	}
	defer func() { _ = d.client.Close() }()
	for i, act := range []struct {
		title string
		play  func() error
	}{
		{"An appliance commits its configuration.", d.commit},
		{"The reply to its next commit is lost.", d.loseReply},
		{"The appliance's disk is restored from a snapshot that knows only version 1.", d.restoreClient},
		{"The key rotates.", d.rotate},
		{"The disk of node-1 is restored from a snapshot that knows only version 1.", d.restoreNode},
	} {
		fmt.Fprintf(out, "\n%d. %s\n", i+1, act.title)
		if err := act.play(); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintln(out, "\nEvery verdict came with a proof that the client verified. Nothing was lost, and nothing applied twice.")
	return err
}

func (d *demo) say(format string, args ...any) { fmt.Fprintf(d.out, "   "+format+"\n", args...) }

// expect returns a function that prints a write's verdict, and checks it.
func (d *demo) expect(outcome ledgerlock.Outcome, version int) func(ledgerlock.Verdict, error) error {
	return func(v ledgerlock.Verdict, err error) error {
		if err != nil {
			return err
		}
		if version > len(d.receipts) {
			d.receipts = append(d.receipts, v)
		}
		if v.Outcome != outcome || int(v.Receipt.Head().Version) != version ||
			version > 0 && !bytes.Equal(v.Statement(), d.receipts[version-1].Statement()) {
			return fmt.Errorf("expected %s with the receipt of version %d, and got %s", outcome, version, v)
		}
		line := fmt.Sprintf("  %-9s  ID %s", v.Outcome, v.ID)
		if r := v.Receipt; r != nil {
			line += fmt.Sprintf("  version %d  key generation %d  hash %.8s", r.Version, r.KeyGeneration, r.Hash)
		} else if v.Closure != nil {
			line += "  " + string(v.Closure.Reason)
		}
		d.say("%s", line)
		return nil
	}
}

func (d *demo) boot() (err error) {
	d.client, err = ledgerlock.New(d.profile, ledgerlock.WithStateDir(d.cluster.Path(stateDir)), ledgerlock.WithDialer(d.network.Dial),
		ledgerlock.WithoutCompression()) // The trap needs the contents at their full size.
	return err
}

// reboot changes the appliance's disk while it is off.
func (d *demo) reboot(change func() error) error {
	if err := d.client.Close(); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	return d.boot()
}

// config is large enough for the trap to catch.
func config(n int) []byte { return fmt.Appendf(nil, "mtu = %-*d\n", local.BaitSize, 1400+n) }

func (d *demo) commit() (err error) {
	if err := d.expect(ledgerlock.Committed, 1)(d.client.Put(d.ctx, object, config(1))); err != nil {
		return err
	}
	d.say("Snapshots are taken of its disk, and of the disk of node-1.")
	if d.nodeSnapshot, err = d.cluster.SaveData("node-1"); err != nil {
		return err
	}
	return d.reboot(func() error { return local.CopyDir(d.cluster.Path(stateDir), d.cluster.Path(stateSnapshot)) })
}

func (d *demo) loseReply() error {
	ctx, giveUp := local.Until(d.ctx, d.network.LoseReply().Answered)
	defer giveUp()
	lost, err := d.client.Put(ctx, object, config(2))
	if err := d.expect(ledgerlock.Unknown, 0)(lost, err); err != nil {
		return err
	}
	d.network.Heal()
	d.say("The client does not guess. When the link is back, it asks about that ID:")
	return d.expect(ledgerlock.Committed, 2)(d.client.Resolve(d.ctx, object, lost.ID))
}

func (d *demo) restoreClient() error {
	d.say("Just before, it sends a change that gets stuck in the network:")
	catch := d.network.Hold()
	ctx, giveUp := local.Until(d.ctx, catch.Sprung)
	defer giveUp()
	stuck, err := d.client.Commit(ctx, object, d.receipts[1].Receipt.Head(), config(9))
	if err := d.expect(ledgerlock.Unknown, 0)(stuck, err); err != nil {
		return err
	}
	d.network.Heal()
	err = d.reboot(func() error {
		return errors.Join(os.RemoveAll(d.cluster.Path(stateDir)), local.CopyDir(d.cluster.Path(stateSnapshot), d.cluster.Path(stateDir)))
	})
	if err != nil {
		return err
	}
	d.say("After the restore it opens a session, which fences its old self and reports what it forgot:")
	session, err := d.client.Open(d.ctx, object)
	if err != nil {
		return err
	}
	for v, err := range session.MissedSince(d.ctx, d.receipts[0].Receipt.Head()) {
		if err := d.expect(ledgerlock.Committed, 2)(v, err); err != nil {
			return err
		}
	}
	d.say("The stuck request arrives at last, and can never commit:")
	if err := catch.Release(d.ctx); err != nil {
		return err
	}
	return d.expect(ledgerlock.Closed, 0)(d.client.Lookup(d.ctx, object, stuck.ID))
}

func (d *demo) rotate() error {
	admin, err := ledgerlock.New(d.cluster.AdminProfile())
	if err != nil {
		return err
	}
	defer admin.Close()
	active, err := admin.Admin().RotateKeys(d.ctx, false)
	if err != nil {
		return err
	}
	d.say("Generation %d is retired on every shard. The next commit is sealed under the new one:", active-1)
	if err := d.expect(ledgerlock.Committed, 3)(d.client.Put(d.ctx, object, config(3))); err != nil {
		return err
	}
	old := ledgerlock.WithID(d.receipts[1].ID)
	d.say("A late retry of version 2 gets its original receipt, and changes nothing:")
	if err := d.expect(ledgerlock.Committed, 2)(d.client.Put(d.ctx, object, config(2), old)); err != nil {
		return err
	}
	d.say("The same ID with other contents is rejected, with proof of the original:")
	return d.expect(ledgerlock.Reused, 2)(d.client.Put(d.ctx, object, config(9), old))
}

func (d *demo) restoreNode() error {
	c := d.cluster
	if err := errors.Join(c.Kill("node-1"), c.RestoreData("node-1", d.nodeSnapshot), c.Restart("node-1")); err != nil {
		return err
	}
	d.say("Its anchors remember what it promised, so it stays out until it has repaired itself.")
	if err := c.WaitHealthy(d.ctx); err != nil {
		return err
	}
	d.say("Now node-2 is killed, so that no commit can do without node-1:")
	if err := c.Kill("node-2"); err != nil {
		return err
	}
	if err := d.expect(ledgerlock.Committed, 4)(d.client.Put(d.ctx, object, config(4))); err != nil {
		return err
	}
	d.say("The history is whole:")
	version := 0
	for v, err := range d.client.History(d.ctx, object, 1) {
		version++
		if err := d.expect(ledgerlock.Committed, version)(v, err); err != nil {
			return err
		}
	}
	return nil
}
