// Package admin looks after a running cluster: its status, keys, revocations and retention.
// Every call needs an admin's profile, and keeps trying until its context ends.
// A call that changes access also writes the admins' record, in a directory or a bucket: see [ErrNotRecorded].
//
//	status, err := client.Admin().Status(ctx)
package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// KeyGeneration is ledgerlock.KeyGeneration.
type KeyGeneration = proof.KeyGeneration

// Client makes an admin's calls, on the connections of the ledgerlock.Client whose Admin method returned it.
// It is safe for concurrent use, and needs no closing.
type Client struct {
	rt       host.Runtime
	cluster  pki.ClusterID
	pool     *link.Pool
	recorder Recorder
}

// On is for package ledgerlock. Others call its Client.Admin. The recorder is nil in the simulator.
func On(rt host.Runtime, cluster pki.ClusterID, pool *link.Pool, recorder Recorder) *Client {
	if recorder == nil {
		recorder = noRecord{}
	}
	return &Client{rt, cluster, pool, recorder}
}

// awaitCluster asks for the cluster's status until lacks has nothing to report.
func (c *Client) awaitCluster(ctx context.Context, lacks func(*pb.ClusterStatus) error) (lack error) {
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		s, err := manage.ClusterStatus(ctx, c.pool)
		if err != nil && lack != nil {
			return fmt.Errorf("%w: %w", lack, err)
		} else if err != nil {
			return err
		}
		if lack = lacks(s); lack == nil {
			return nil
		}
		host.Sleep(ctx, c.rt, pause)
	}
}

// keyringGoal is the keyring in the first status that had one.
type keyringGoal struct{ goal *pb.KeyringStatus }

// installed takes each status of a wait, and reports whether every shard has that revision of the keyring.
func (k *keyringGoal) installed(s *pb.ClusterStatus) bool {
	if k.goal == nil {
		k.goal = s.Keyring
	}
	return k.goal != nil && s.Keyring.GetInstalledRevision() >= k.goal.Revision
}

var errNoControl = errors.New("the control group does not answer")
