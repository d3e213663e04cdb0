package clustercmd

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

func BenchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench --rate N",
		Short: "Measure verified commits a second, and their latency",
		Long: `Offers commits through the client library, with TLS, sealing, intents and proof checks.

Arrivals are Poisson, and objects are drawn by Zipf 0.9 from those not in flight. Latency runs from
the time a call was due to its verified verdict. A call that can't start within 3 s is counted as
not_started. Every answer is checked, and afterwards every head. It exits 1 if any was wrong.

It writes real versions to the objects under --prefix, and must be their only writer. It deletes the
objects afterwards, but the cluster keeps their history for as long as its retention says: every commit,
and two more versions for each object.
Intents go in a folder under --state, which is then removed.

With --json it prints committed_per_s, p50_ms, p99_ms, max_ms, closed, unknown, wrong and more.`,
		Example: `  ledgerlock bench --rate 20000 --duration 30s
  ledgerlock bench --rate 0 --state /dev/shm
  ledgerlock bench --rate 5000 --then 5s=50000,10s=5000 --overload --patience 1s --series
  ledgerlock bench --rate 20000 --fleet --part 1/4 --start 2030-01-01T12:00:00Z --json > 1.json
  ledgerlock bench merge 1.json 2.json 3.json 4.json`,
		Args: cli.Arguments(),
	}
	f, c, flags := cli.AddClientFlags(cmd), bench.Defaults(), cmd.Flags()
	rate := flags.Float64("rate", 0, "commits a second; 0 is saturation")
	then := flags.StringSlice("then", nil, "change the rate at these times after the warm-up, as `TIME=RATE,...`")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "how long to measure")
	flags.IntVar(&c.Objects, "objects", c.Objects, "how many objects; without this flag, no more than the run makes calls")
	flags.BoolVar(&c.ReadContents, "read-contents", false, "each read gets the contents too")
	flags.IntVar(&c.Connections, "connections", c.Connections, "how many clients; each has one connection, and a busy one adds one to each leader")
	flags.IntVar(&c.Size, "size", c.Size, "`bytes` of contents")
	flags.BoolVar(&c.HeavyTail, "heavy-tail", false, "draw sizes from 100 B to 1 MiB, with --size as the median; those up to 16 KiB are reported as small")
	flags.BoolVar(&c.Text, "text", false, "commit configurations that compress as real ones do, in place of random bytes")
	flags.StringVar((*string)(&c.Call), "call", string(c.Call), "how to commit: session, put or update")
	readRate := flags.Float64("read-rate", 0, "verified head reads a second; 0 is saturation")
	flags.IntVar(&c.Contenders, "contenders", 0, "further clients that all update one object, as fast as they can")
	flags.BoolVar(&c.Fleet, "fleet", false, "give each object a client with its own identity and connection (needs the admin's profile)")
	flags.IntVar(&c.ObjectsEach, "objects-each", c.ObjectsEach, "give each client of a fleet this many objects, and as many commits at once; --objects then counts the clients")
	flags.BoolVar(&c.Isolated, "isolated", false, "the clients share no caches or dial limits, so each checks every signature itself")
	flags.BoolVar(&c.TLSOnly, "tls-only", false, "use no datagrams, as behind a firewall that passes only TCP")
	flags.BoolVar(&c.Cold, "cold", false, "before each call, a fleet's client loses its sockets and the key generation, as if long idle")
	flags.BoolVar(&c.Fresh, "fresh", false, "a fleet's clients start at any node, as new ones do, and not at their leaders'")
	flags.BoolVar(&c.Blocking, "blocking", false, "make blocking calls in place of pipelines, and give each client of a fleet its own state directory")
	flags.StringVar(&c.Prefix, "prefix", "", `of the objects' names (default "bench/", after the profile's first write prefix)`)
	flags.Var(&c.Skew, "hot-shards", "send half of the load to these of N equal shards")
	flags.BoolVar(&c.Keep, "keep", false, "don't delete the objects afterwards")
	flags.IntVar(&c.InFlight, "in-flight", c.InFlight, "the most calls at once, up to half the objects and 256 MiB; later ones wait, and the wait counts")
	flags.BoolVar(&c.Overload, "overload", false, "start every call when it is due, however many are unanswered; one that finds every object in flight is counted as all_busy")
	flags.DurationVar(&c.Patience, "patience", 0, "give up on a call so long after it was due, and resolve it before its object's next (default: never)")
	series := flags.Bool("series", false, "also print the figures of each interval")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "unmeasured load before the duration")
	flags.DurationVar(&c.Interval, "interval", c.Interval, "the step of the time series in --series and --json")
	part := flags.String("part", "1/1", "take share `I/N` of the rates, objects and connections")
	start := flags.String("start", "", "the `time` when the warm-up begins, in RFC 3339; all parts need the same (-: print \"ready\" to stderr after the setup, and read it from stdin)")
	flags.IntSliceVar(&c.ServerPIDs, "server-pid", nil, "meter these processes as the servers (default: ask the nodes)")
	cpuProfile := flags.String("cpu-profile", "", "write the load's own CPU profile to this `file`")
	flags.Lookup("state").Usage = "the `directory` for the clients' intents (default $LEDGERLOCK_STATE, or the temporary directory)"
	flags.Lookup("timeout").Usage = "how long to wait for each object's setup and check, and for verdicts after the duration"
	cmd.MarkFlagsMutuallyExclusive("fleet", "connections")
	cmd.MarkFlagsMutuallyExclusive("overload", "in-flight")

	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if flags.Changed("rate") {
			c.Rate = rate
		}
		if flags.Changed("read-rate") {
			c.ReadRate = readRate
		}
		if _, err := fmt.Sscanf(*part+"\n", "%d/%d\n", &c.Part, &c.Parts); err != nil {
			return cli.UsageErrorf("--part is I/N, not %q", *part)
		}
		if err := cmp.Or(setBenchStart(cmd, &c, *start), setRateChanges(&c, *then)); err != nil {
			return err
		}
		c.StateDir, c.Timeout = f.State, f.Timeout
		if err := c.Check(); err != nil {
			return cli.UsageErrorf("%v", err)
		}
		if !flags.Changed("objects") {
			c.FitObjects()
		}
		profile, err := f.LoadProfile()
		if err != nil {
			return err
		}
		if *cpuProfile != "" {
			file, err := os.Create(*cpuProfile)
			if err != nil {
				return err
			}
			defer file.Close()
			c.CPUProfile = file
		}
		defer load.SpaceCollections((load.HighestRate(*rate, c.Changes) + *readRate) / float64(c.Parts))()
		if !f.JSON {
			c.Progress = func(stage string) { fmt.Fprintln(cmd.ErrOrStderr(), stage) }
		}
		report, err := bench.Run(cmd.Context(), profile, c)
		if report == nil {
			return err
		}
		return errors.Join(err, printReport(cmd, report, f.JSON, *series))
	}
	cmd.AddCommand(benchMergeCommand())
	return cmd
}

func setRateChanges(c *bench.Config, changes []string) error {
	for _, change := range changes {
		before, after, _ := strings.Cut(change, "=")
		at, badTime := time.ParseDuration(before)
		rate, badRate := strconv.ParseFloat(after, 64)
		if badTime != nil || badRate != nil {
			return cli.UsageErrorf("--then takes TIME=RATE, such as 5s=40000, not %q", change)
		}
		c.Changes = append(c.Changes, load.RateChange{At: at, Rate: rate})
	}
	return nil
}

func setBenchStart(cmd *cobra.Command, c *bench.Config, start string) (err error) {
	parse := func(text string) (time.Time, error) {
		t, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return t, cli.UsageErrorf("--start is a time in RFC 3339, such as 2030-01-01T12:00:00Z, not %q", text)
		}
		return t, nil
	}
	switch start {
	case "":
	case "-":
		c.AwaitStart = func() (time.Time, error) {
			fmt.Fprintln(cmd.ErrOrStderr(), "ready")
			var line string
			_, _ = fmt.Fscanln(cmd.InOrStdin(), &line) // Without a line, parse says what it needs.
			return parse(line)
		}
	default:
		c.Start, err = parse(start)
	}
	return err
}

func benchMergeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Add up the --json reports of a run's parts",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	series := cmd.Flags().Bool("series", false, "also print the figures of each interval")
	cmd.RunE = func(cmd *cobra.Command, files []string) error {
		parts := make([]*load.Report, len(files))
		for i, file := range files {
			text, err := os.ReadFile(file)
			if err != nil {
				return err
			}
			parts[i] = new(load.Report)
			if err := json.Unmarshal(profile.Text(text), parts[i]); err != nil || parts[i].Of == 0 {
				return errors.Join(fmt.Errorf("%q is not a report of bench --json", file), err)
			}
		}
		report, err := load.Merge(parts)
		if err != nil {
			return err
		}
		return printReport(cmd, report, *asJSON, *series)
	}
	return cmd
}

// printReport returns an error if the measurements are void.
func printReport(cmd *cobra.Command, report *load.Report, asJSON, series bool) (err error) {
	switch {
	case asJSON:
		err = cli.PrintJSON(cmd, report)
	case series:
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s%v\n", report.Series(), report)
	default:
		_, err = fmt.Fprintln(cmd.OutOrStdout(), report)
	}
	return errors.Join(err, report.Void())
}
