package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
)

// ErrNotRecorded means that the cluster has made a change, and enforces it, but that the admins' record may lack it.
// A restore would then undo it. Repeat the call once the record can be written, or call [Client.Record].
var ErrNotRecorded = errors.New("the change is in force, but a restore may undo it until you repeat it")

// ErrMayBeChanged means that a call on tokens, the online issuer, labels or a restored cluster's access has failed
// after it had sent its change. That may be in force, so repeat the call.
var ErrMayBeChanged = manage.ErrMayBeChanged

// Recorder keeps the admins' record, which lies outside the cluster. It is for package ledgerlock.
type Recorder interface {
	// Sync returns once the record has every change of access that the cluster had made when it was called.
	Sync(ctx context.Context) error
	// AskRootKey records that a root key is about to be put in use.
	AskRootKey(ctx context.Context, id string) error
	// Upgrade gives the cluster a record, unless it has one. It calls useLevel once it has a place that it can write.
	Upgrade(ctx context.Context, place string, useLevel func() error) error
}

// noRecord is the Recorder of a simulated cluster, which has no place outside itself.
type noRecord struct{}

func (noRecord) Sync(context.Context) error               { return nil }
func (noRecord) AskRootKey(context.Context, string) error { return nil }

func (noRecord) Upgrade(_ context.Context, _ string, useLevel func() error) error { return useLevel() }

// Record returns once the admins' record has every change of access that the cluster has made, whoever has made it.
// Each call that changes access does this by itself. The program needs write access to the record's directory or bucket.
func (c *Client) Record(ctx context.Context) error { return c.recorder.Sync(ctx) }

// recorded is the end of a call that changes access. It returns that change's failure, or else records it.
func (c *Client) recorded(ctx context.Context, failure error) error {
	if failure != nil {
		return failure
	}
	if err := c.Record(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrNotRecorded, err)
	}
	return nil
}
