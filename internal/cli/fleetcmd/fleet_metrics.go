package fleetcmd

import (
	"cmp"
	"fmt"
	"log/slog"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/operator/exporter"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/web"
)

// exporterThreads keeps the exporter's collections from taking every core of a host that it shares with a node.
const exporterThreads = 4

func fleetMetricsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "metrics [PREFIX]",
		Short: "Serve counts of the appliances to Prometheus",
		Long: `Count the appliances under PREFIX until interrupted, as fleet status does, and serve the last count at /metrics.
An operator's profile suffices. After the first count it reads only the reports that have changed.

Each name starts with ledgerlock_fleet_:

  appliances{state}          current, behind, long_behind, failed, held, scheduled, confirming, waiting, unreported or unknown
  contacts{state}            those with an agent: online, off, cloned, revoked or unknown
  label_appliances, label_contacts{key, value, state}
                             the same for each label: 10 keys, and for each the 50 values with most trouble, then (other)
  rollout_appliances, rollout_contacts{rollout, state}
                             the same by the rollout that made the wanted version: the latest 10, 10 older ones
                             that are stopped, then (other)
  rollout_time_seconds{rollout, state, prefix, author, message}
                             when each of those was planned, with its state as in rollouts list
  known                      0 until the first count has ended, and whenever the latest has failed
  labels_known               0 if the labels could not be read, so that it goes by the last that it had
  count_time_seconds, count_duration_seconds
                             when the last good count began, and how long it took

While known is 0, an appliance that was last counted as failed, long_behind, off or cloned stays so, and any other is unknown.
The address serves plain HTTP with no authentication. It shows labels and rollouts' messages, but no appliance's name or error.`,
		Example: `  ledgerlock enroll metrics --role operator --out metrics.toml
  ledgerlock fleet metrics fleet/ --profile metrics.toml --listen 127.0.0.1:7413`,
		Args: cobra.MaximumNArgs(1),
	}
	f, flags, config := addSurveyFlags(cmd), cmd.Flags(), exporter.Config{Runtime: host.Real}
	listen := flags.String("listen", "127.0.0.1:7413", "the `address` to listen on")
	flags.StringSliceVar(&config.Keys, "by", nil, "count by the labels with these `keys` (default: the 10 most common)")
	flags.DurationVar(&config.BehindAfter, "behind-after", time.Hour, "an appliance that is not off is long_behind if it lacks a version this `time` after its commit")
	flags.DurationVar(&config.Pause, "pause", 10*time.Second, "the `time` between two counts")
	rate := flags.Float64("rate", 5000, "read at most this `number` of appliances' reports in a second")
	cmd.Flag("json").Usage = "log as JSON"
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		prefix := strings.Join(args, "")
		config.Labeler, err = f.check(cmd, prefix)
		if err = cmp.Or(err, checkExporter(config, *rate)); err != nil {
			return err
		}
		cli.QueueOutput(cmd)
		config.Logger = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
		if f.JSON {
			config.Logger = slog.New(slog.NewJSONHandler(cmd.ErrOrStderr(), nil))
		}
		profile, err := f.LoadProfile()
		if err != nil {
			return err
		}
		return f.WithClient(cmd, func(c *cli.Invocation) error {
			prepareSurvey(c)
			if runtime.GOMAXPROCS(0) > exporterThreads && os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(exporterThreads)
			}
			config.Cluster, config.Query = c.Client, ledgerlock.FleetQuery{Prefix: prefix, Match: f.match, Patience: f.Timeout, Rate: *rate}
			e := exporter.New(config)
			server, err := web.Serve(*listen, e.Handler(profile.Credentials.CA.Cluster.String()))
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			defer server.Close()
			config.Logger.Info("serving metrics", "url", server.URL+"/metrics")
			e.Run(c.Ctx)
			return nil
		})
	}
	return cmd
}

func checkExporter(c exporter.Config, rate float64) error {
	switch {
	case len(c.Keys) > exporter.MaxKeys:
		return cli.UsageErrorf("--by takes at most %d keys", exporter.MaxKeys)
	case c.BehindAfter <= 0:
		return cli.UsageErrorf("--behind-after must be a positive time, such as 1h")
	case c.Pause <= 0 || c.Pause > 5*time.Minute:
		return cli.UsageErrorf("--pause must be a positive time of at most 5m")
	case !(rate >= 1) || math.IsInf(rate, 0):
		return cli.UsageErrorf("--rate must be a number of at least 1")
	}
	for _, key := range c.Keys {
		if err := label.CheckKey(key); err != nil {
			return cli.UsageErrorf("--by: %w", err)
		}
	}
	return nil
}
