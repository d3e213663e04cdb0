package daemon

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

var errWritableAgain = errors.New("the disk can be written again: start the node again, and it will rejoin")

// offerReadOnly runs a node that only offers its disk for a salvage, for as long as that is read-only, or for good if it was asked to.
func offerReadOnly(ctx context.Context, home string, config node.Config, asked bool) error {
	config.ReadOnly, config.MarkLevel, config.LogDir = true, nil, folder.ReadOnly(filepath.Join(home, folder.DataDir, folder.LogDir))
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for running.Err() == nil && (asked || folder.OnReadOnlyDisk(home)) {
			host.Sleep(running, host.Real, time.Second)
		}
		stop()
	}()
	if err := node.Run(running, config); err != nil || ctx.Err() != nil {
		return err
	}
	return errWritableAgain
}
