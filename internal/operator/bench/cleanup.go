package bench

import (
	"context"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// cleanUp deletes the run's objects.
func (r *run) cleanUp(ctx context.Context) error {
	r.Progress("deleting the objects")
	err := r.each(ctx, func(ctx context.Context, o *object, _ load.Job) error { return remove(ctx, o.client, o.name) })
	if err == nil && r.contest != nil {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		err = remove(ctx, r.contest.clients[0], r.contest.name)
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
