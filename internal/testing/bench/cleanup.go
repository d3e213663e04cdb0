package bench

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/bench/load"
)

// cleanUp deletes the run's objects, unless the cluster's upgrade is not final yet.
func (r *run) cleanUp(ctx context.Context) error {
	if r.mayDowngrade(ctx) {
		r.Progress("keeping the objects: deleting one would finish the upgrade, which is for finish-upgrade to do")
		return nil
	}
	r.Progress("deleting the objects")
	err := r.each(ctx, func(ctx context.Context, o *object, _ load.Job) error { return remove(ctx, o.client, o.name) })
	if err == nil && r.contest != nil {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		err = remove(ctx, r.contest.clients[0], r.contest.name)
	}
	if errors.Is(err, ledgerlock.ErrInvalid) {
		r.Progress("keeping the objects: " + err.Error())
		return nil
	}
	return err
}

func remove(ctx context.Context, client *ledgerlock.Client, object string) error {
	verdict, err := client.Delete(ctx, object)
	if err != nil {
		return err
	}
	return verdict.Err()
}

// mayDowngrade reports whether the cluster is known to use no feature level. Only an admin can find that out.
func (r *run) mayDowngrade(ctx context.Context) bool {
	credentials := r.clients.profile.Credentials
	if credentials.Identity.Role != pki.Admin {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	pool := link.New(host.Real, transport.ClientTLS(credentials), r.clients.profile.Addresses, proof.NewVerifier(credentials.CA))
	defer pool.Close()
	status, err := pool.ClusterStatus(ctx)
	return err == nil && status.Map.LevelInUse() == 0
}
