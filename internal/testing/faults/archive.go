package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

const (
	archivePlace = objects.Bucket + "/archive"
	// bucketFaults is the share of the requests that get a 503, or lose their request or reply, from the start to the end.
	bucketFaults = 0.1
	revokedName  = "stolen"
)

// archivist is an operator whose cluster has an archive in a bucket.
type archivist struct {
	*operator
	s3 *objects.S3
	// safe is the only directory that outlives the cluster. It lacks the admins' record, so all access has to come from the archive.
	safe      string
	followers []*local.Process
}

// restoreArchive destroys every machine under load, and goes on from the bucket alone, with the same clients.
// The checker allows the loss only of verdicts from after the time up to which the restore says that the archive is whole.
// With an even seed the end comes during a split.
func restoreArchive(r *run) {
	s3, err := objects.StartS3(filepath.Join(r.Dir, "s3"))
	if err != nil {
		r.fail(err)
		return
	}
	defer s3.Close()
	a := &archivist{operator: r.newOperator(5), s3: s3, safe: filepath.Join(r.Dir, "safe")}
	defer a.killFollowers()
	r.env = s3.Env()
	s3.Inject(objects.Flaky(bucketFaults))
	a.keep(profile.AdminFile, profile.CAKeyFile)
	a.ask("enroll", "archiver", "--role", "archiver", "--out", filepath.Join(a.safe, "archiver.toml"))
	a.startFollower()
	a.awaitArchive()
	checkMirror := r.mirrorAcrossRestore()
	a.disturb()
	a.awaitArchive()
	r.wait(a.share + between(a.random, 0, time.Second))

	loss, whole := a.destroy(), a.recover()
	if r.ctx.Err() != nil {
		return
	}
	loss.Safe = now() - int64(time.Since(whole))
	r.note("the archive was whole until", "%v before the destruction", time.Duration(loss.Start-loss.Safe).Round(time.Millisecond))
	r.afterAudit = func() error { return errors.Join(r.recheck(loss.Safe-int64(2*time.Second), loss.End), checkMirror()) }
	a.finish()
	a.countLost(a.recordRestore(loss), loss.Start)
	for _, line := range [][]string{{"revocations"}, {"log", "--admin"}} {
		if out := a.insist(line...); !bytes.Contains(out, []byte(revokedName)) {
			r.fail(fmt.Errorf("after the restore, %v lacks a revocation:\n%s", line, out))
		}
	}
	a.startFollower()
	r.wait(a.share)
	a.awaitArchive()
	r.count(Tally{"bucket's requests failed": int(s3.Struck())})
}

// keep copies files of the cluster's directory into the safe.
func (a *archivist) keep(names ...string) {
	a.must(os.MkdirAll(a.safe, 0o700))
	for _, name := range names {
		data, err := os.ReadFile(a.cluster.Path(name))
		a.must(errors.Join(err, os.WriteFile(filepath.Join(a.safe, filepath.Base(name)), data, 0o600)))
	}
}

// disturb does all that must leave no gap and no fork. A node's restart also changes the leaders of its shards.
func (a *archivist) disturb() {
	var rivalry sync.WaitGroup
	defer rivalry.Wait()
	ctx, stop := context.WithCancel(a.ctx)
	defer stop()
	a.inject("follower doubled", archivePlace)
	a.startFollower()
	random := a.newOperator(1).random
	rivalry.Go(func() {
		for first := ctx.Err() == nil; first || sleep(ctx, between(random, time.Second, a.share+2*time.Second)); first = false {
			victim := random.IntN(len(a.followers))
			a.inject("follower killed", victim)
			a.endFollower(victim)
			a.startFollower()
		}
	})

	saved := map[string]string{}
	upset := func() {
		a.upset(a.cluster.Nodes()[a.random.IntN(a.Nodes)], saved)
		a.recovery()
	}
	upset()
	a.wait(a.share)
	a.inject("bucket away", a.share)
	a.s3.Inject(objects.Outage)
	a.ask("enroll", revokedName, "--write", "stolen/", "--out", filepath.Join(a.Dir, "stolen.toml"))
	a.ask("revoke", revokedName)
	a.inject("shards split", 2*a.Nodes)
	a.ask("shard", "split", "--to", fmt.Sprint(2*a.Nodes))
	a.wait(a.share)
	a.inject("bucket back", archivePlace)
	a.s3.Inject(objects.Flaky(bucketFaults))
	a.beginRootChange()
	a.keep(filepath.Join(a.cluster.Nodes()[0], "root-keys"))
	upset()
}

func (a *archivist) startFollower() {
	log, err := os.OpenFile(filepath.Join(a.Dir, "followers.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if !a.must(err) {
		return
	}
	defer log.Close()
	cmd := exec.Command(a.Binary, "backup", "follow", archivePlace, "--profile", filepath.Join(a.safe, "archiver.toml"), "--state", filepath.Join(a.Dir, "follower"))
	cmd.Env, cmd.Stderr = append(os.Environ(), a.env...), log
	follower, err := local.Spawn(cmd)
	if a.must(err); err == nil {
		a.followers = append(a.followers, follower)
	}
}

// endFollower kills one, which must not have ended by itself.
func (a *archivist) endFollower(i int) {
	if !a.followers[i].Running() {
		log, _ := os.ReadFile(filepath.Join(a.Dir, "followers.log"))
		a.fail(fmt.Errorf("a follower has ended by itself:\n%s", log[max(0, len(log)-4000):]))
	}
	a.must(a.followers[i].Kill())
	a.followers = slices.Delete(a.followers, i, i+1)
}

func (a *archivist) killFollowers() {
	for len(a.followers) > 0 {
		a.endFollower(0)
	}
}

// awaitArchive waits until the archive verifies, and has all that has been decided so far. It must never be found damaged.
func (a *archivist) awaitArchive() {
	goal := time.Now()
	a.until(func() error {
		var report struct{ Taken time.Time }
		out, err := a.command(a.ctx, "backup", "verify", archivePlace, "--json")
		if err != nil && strings.Contains(err.Error(), "the segment") {
			a.fail(err)
		}
		if err == nil && (json.Unmarshal(out, &report) != nil || report.Taken.Before(goal)) {
			err = fmt.Errorf("the archive is whole only up to %v", report.Taken)
		}
		return err
	})
	a.say("the archive is current")
}

// destroy ends every process, the followers first, and deletes the cluster's whole directory.
func (a *archivist) destroy() (loss check.AcceptedLoss) {
	if a.Seed%2 == 0 {
		a.interrupt(3*time.Second, "shard", "split", "--to", fmt.Sprint(4*a.Nodes))
	}
	machines := a.cluster.Machines()
	loss = check.AcceptedLoss{TellsNames: true, Start: a.inject("cluster destroyed", machines)}
	a.killFollowers()
	a.must(errors.Join(a.cluster.Crashed(), each(machines, a.cluster.PowerOff), a.cluster.Panics()))
	if loss.End = now(); a.ctx.Err() == nil {
		a.must(os.RemoveAll(a.cluster.Path("")))
	}
	return loss
}

// recover takes the steps of docs/disaster.md, and returns the time up to which the restore has everything.
func (a *archivist) recover() (whole time.Time) {
	topology := filepath.Join(a.safe, "topology.toml")
	a.must(os.WriteFile(topology, a.cluster.topology(), 0o600))
	args := []string{
		"restore", "--from", archivePlace, "--dir", a.cluster.Path(""), "--topology", topology, "--old-cluster-is-off", "--record-is-lost",
		"--profile", filepath.Join(a.safe, profile.AdminFile), "--root-keys", filepath.Join(a.safe, "root-keys"),
	}
	var shown struct {
		Confirm string
		Whole   time.Time `json:"backup_taken"`
		Archive struct{ Bytes int64 }
	}
	began := time.Now()
	elapsed := func() time.Duration { return time.Since(began).Round(100 * time.Millisecond) }
	if out, err := a.command(a.ctx, append(args, "--json")...); json.Unmarshal(out, &shown) != nil || shown.Confirm == "" {
		a.fail(errors.Join(errors.New("restore does not show what is missing"), err))
	}
	planned := elapsed()
	a.do(append(args, "--confirm", shown.Confirm)...)
	written := elapsed()
	if a.ctx.Err() == nil && a.must(a.cluster.relaunch()) {
		a.inject("restored cluster started", a.cluster.Machines())
		a.confirmAccess()
		a.recovery()
		a.note("time to recover", "%v for %d MB (the plan at %v, the folders at %v)", elapsed(), shown.Archive.Bytes/1e6, planned, written)
	}
	return shown.Whole
}

// countLost reports the verdicts that clients were given, and that the restored cluster lacks.
func (a *archivist) countLost(losses []check.AcceptedLoss, destroyed int64) {
	a.figure("lost", func(*timeline) string {
		lost, first := map[[16]byte]bool{}, destroyed
		err := check.Scan(a.records("*"), func(e check.Event) {
			at := check.Fingerprint([]byte(e.Object))
			if e.IsVerdict() && slices.ContainsFunc(losses, func(l check.AcceptedLoss) bool {
				return l.First <= at && at <= l.Last && e.Epoch < uint64(l.Epoch) && e.Index > l.Index
			}) {
				lost[e.ID], first = true, min(first, e.End)
			}
		})
		if err != nil {
			return err.Error()
		}
		return fmt.Sprintf("%d verdicts, from the last %v", len(lost), time.Duration(destroyed-first).Round(time.Millisecond))
	})
	a.latency("before the destruction", destroyed-int64(a.share), destroyed, everyone)
}
