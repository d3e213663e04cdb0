package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
)

// services outlast SIGHUP, which log rotation and reloads send to every daemon.
var services = []string{"serve", "agent", "gateway", "page", "follow"}

// catchHangups keeps SIGHUP from killing a command halfway. Any command but a service has lost its terminal, and ends as on SIGTERM.
func catchHangups(cmd *cobra.Command) {
	if signal.Ignored(syscall.SIGHUP) { // It runs under nohup.
		return
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	ctx, end := context.WithCancelCause(cmd.Context())
	cmd.SetContext(ctx)
	go func() {
		for range hangups {
			if slices.Contains(services, cmd.Name()) {
				slog.Info("ignoring SIGHUP: there is nothing to reload, and SIGTERM stops this process")
			} else {
				end(errors.New("hangup signal received"))
			}
		}
	}()
}
