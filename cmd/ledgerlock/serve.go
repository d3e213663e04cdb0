package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	_ "net/http/pprof" // This is served only with --pprof.
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/server/daemon"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

func serveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve FOLDER",
		Short: "Run one node or anchor in the foreground",
		Long: `Run the node or anchor whose folder init wrote, until SIGINT or SIGTERM.

All its state is under FOLDER/data. Restoring a snapshot is putting back a copy of that
directory, and wiping is emptying it.`,
		Args: arguments("FOLDER"),
	}
	flags := cmd.Flags()
	metrics := flags.String("metrics", "", "serve /metrics, /healthz and /readyz on this `address`, such as 127.0.0.1:7410 (default $LEDGERLOCK_METRICS, or off)")
	pprof := flags.String("pprof", "", "serve Go's profiles on this loopback `address`, such as 127.0.0.1:6060")
	format := flags.String("log-format", "text", "log as text (key=value) or as json")
	salvage := flags.Bool("salvage", false, "only offer the node's disk for a salvage, even if the node has been removed")
	var level slog.Level
	flags.TextVar(&level, "log-level", slog.LevelInfo, "log at this `level` and above: debug, info, warn or error")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		stderr := queueOutput(cmd)
		switch options := logOptions(level); *format {
		case "text":
			logThrough(stderr, slog.NewTextHandler(stderr, options))
		case "json":
			logThrough(stderr, slog.NewJSONHandler(stderr, options))
		default:
			return usageErrorf("--log-format is text or json, not %s", quote(*format))
		}
		if *pprof != "" {
			server, err := web.ServeLoopback(*pprof, http.DefaultServeMux)
			if err != nil {
				return fmt.Errorf("--pprof: %w", err)
			}
			defer server.Close()
			slog.Info("serving profiles", "url", server.URL+"/debug/pprof/")
		} else {
			runtime.MemProfileRate = 0 // Otherwise most entries of the log would each have their stack recorded.
		}
		err := daemon.Serve(cmd.Context(), args[0], cmp.Or(*metrics, os.Getenv("LEDGERLOCK_METRICS")), *salvage)
		if host.Damaged(err) {
			err = fmt.Errorf("%w: the disk or its file system is damaged: check it with fsck, or replace it", err)
		}
		if err != nil && *format == "json" { // This keeps every line of the log in JSON.
			slog.Error("cannot go on", "error", err)
			return exitError
		}
		return err
	}
	return cmd
}
