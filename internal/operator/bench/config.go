package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Call is the library call that commits.
type Call string

// The calls.
const (
	Session Call = "session" // Session.Commit, on the head of the previous receipt
	Put     Call = "put"
	Update  Call = "update"
)

// Config describes a whole run. Each of its parts takes an equal share of the rates, objects and connections.
type Config struct {
	// Rate and ReadRate are commits and head reads a second. Zero is saturation, and nil is none.
	Rate, ReadRate *float64
	// Changes give the commits other rates later in the run.
	Changes      []load.RateChange
	ReadContents bool // with each head
	Call         Call
	// Blocking makes each commit and read a blocking call in a goroutine of its own, in place of a pipeline.
	// It also gives each client of a fleet its own state directory, where a part's clients would share one.
	Blocking bool
	// Size is that of all contents or, with HeavyTail, their median.
	Size      int
	HeavyTail bool
	// Text makes the contents configurations that compress as real ones do, in place of random bytes. Only those are compressed.
	Text bool
	// Contenders is how many further clients of each part update one object, as fast as they can.
	Contenders int

	Objects int
	// Prefix starts every object's name. If empty, it is "bench/" under the profile's first write prefix.
	Prefix string
	// Skew chooses the objects' shards.
	Skew Skew
	// Keep leaves the objects in place afterwards.
	Keep        bool
	Connections int
	// Fleet gives each object a client with its own connection and its own identity.
	Fleet bool
	// ObjectsEach gives each client of a fleet this many objects, so that it can have as many commits in flight.
	// Objects is then the number of clients.
	ObjectsEach int
	// Isolated makes the clients share no caches or dial limits. Each then checks every signature itself.
	Isolated bool
	// TLSOnly keeps the clients from using datagrams.
	TLSOnly bool
	// Cold makes each call of a fleet that of a client which has been idle for several rotations, and whose sockets are gone.
	Cold bool
	// Fresh has a fleet's clients start at any node, as new appliances do, and not at their leaders'.
	Fresh bool
	// InFlight is the most calls of each kind that one part makes at once.
	InFlight int
	// Overload replaces that limit: every call starts when it is due, as long as some object is not in flight.
	Overload bool
	// Patience, unless 0, is how long after a call was due its caller gives up. The next call on its object resolves it first.
	Patience time.Duration

	Warmup, Duration, Interval time.Duration
	// Timeout bounds each call outside the load, and the wait for verdicts after it.
	Timeout time.Duration
	// Start is when the warm-up begins. If zero, it begins once the objects are ready.
	Start time.Time
	// AwaitStart, unless nil, is called once the objects are ready, and returns Start.
	AwaitStart  func() (time.Time, error)
	Part, Parts int

	// StateDir holds the clients' intents, in a directory that is removed afterwards.
	StateDir string
	// ServerPIDs are the processes to meter. Without any, an admin's run asks the nodes.
	ServerPIDs []int
	// CPUProfile, unless nil, gets this process's profile for the time of the load.
	CPUProfile io.Writer
	// Progress is told of each stage. It may be nil.
	Progress func(stage string)
}

// Defaults is the standard load, without a rate.
func Defaults() Config {
	return Config{
		Call: Session, Size: 1024, Objects: 60_000, ObjectsEach: 1, Connections: 8, InFlight: 16384, Part: 1, Parts: 1,
		Warmup: load.Warmup, Duration: 30 * time.Second, Interval: time.Second, Timeout: 30 * time.Second,
	}
}

// FitObjects lowers the number of objects to that of the calls which the run will make. Each object leaves two versions
// in the cluster's history, so a light run would otherwise leave far more than it measures. A fleet's objects are its clients, and stay.
func (c *Config) FitObjects() {
	var calls float64
	for _, rate := range []*float64{c.Rate, c.ReadRate} {
		switch {
		case rate == nil:
		case *rate == 0:
			return
		default:
			calls += load.HighestRate(*rate, c.Changes) * (c.Warmup + c.Duration).Seconds()
		}
	}
	if !c.Fleet { // Only half of a part's objects can be in flight, and each connection needs one.
		c.Objects = int(min(max(math.Ceil(calls), float64(2*max(c.Parts, c.Connections))), float64(c.Objects)))
	}
}

// Limits that keep a run's memory bounded.
const (
	maxObjects       = 10_000_000
	maxIntervals     = 10_000
	maxRate          = 100_000_000
	maxBytesInFlight = 256 << 20
)

// Check says what is wrong with the configuration, in terms of the command's flags.
func (c *Config) Check() error {
	badRate := func(rate *float64) bool { return rate != nil && (*rate < 0 || *rate > maxRate || math.IsNaN(*rate)) }
	switch {
	case c.Rate == nil && c.ReadRate == nil && c.Contenders == 0:
		return errors.New("give --rate (0 is saturation), --read-rate or --contenders")
	case badRate(c.Rate) || badRate(c.ReadRate):
		return fmt.Errorf("a rate is from 0 to %d a second", maxRate)
	case c.Call != Session && c.Call != Put && c.Call != Update:
		return fmt.Errorf("--call is %s, %s or %s, not %q", Session, Put, Update, c.Call)
	case c.Size < 0 || c.Size > proof.MaxContents:
		return fmt.Errorf("--size is from 0 to %d bytes", proof.MaxContents)
	case c.Part < 1 || c.Part > c.Parts:
		return errors.New("--part is I/N, with I from 1 to N")
	case c.Objects < c.Parts || c.Objects > maxObjects:
		return fmt.Errorf("--objects is from %d to %d", c.Parts, maxObjects)
	case c.ObjectsEach < 1 || c.ObjectsEach > maxObjects/c.Objects || c.ObjectsEach > 1 && !c.Fleet:
		return fmt.Errorf("--objects-each needs --fleet, and is from 1 to %d for so many clients", maxObjects/c.Objects)
	case c.Cold && (!c.Fleet || c.ObjectsEach > 1 || c.Rate != nil && c.ReadRate != nil):
		return errors.New("--cold needs --fleet, with one object for each client, and only one of --rate and --read-rate")
	case c.Overload && c.atOnce(c.partsObjects()) < c.partsObjects():
		return fmt.Errorf("with --overload, the objects of one part may hold at most %d MiB", maxBytesInFlight>>20)
	case c.Connections < 1 || c.InFlight < 1:
		return errors.New("--connections and --in-flight are at least 1")
	case c.Contenders < 0 || c.Warmup < 0 || c.Patience < 0:
		return errors.New("--contenders, --patience and --warmup can't be negative")
	case c.Duration <= 0 || c.Interval <= 0 || c.Timeout <= 0:
		return errors.New("--duration, --interval and --timeout must be positive")
	case c.Duration/c.Interval > maxIntervals:
		return fmt.Errorf("a run has at most %d intervals: raise --interval", maxIntervals)
	case c.Parts > 1 && c.Start.IsZero() && c.AwaitStart == nil:
		return errors.New("the parts of a run need one --start time")
	}
	return c.checkChanges()
}

func (c *Config) checkChanges() error {
	var last time.Duration
	for _, change := range c.Changes {
		switch {
		case c.Rate == nil || *c.Rate == 0 || !(change.Rate > 0 && change.Rate <= maxRate):
			return fmt.Errorf("with --then, every rate is above 0 and at most %d a second, and so is --rate", maxRate)
		case change.At <= last || change.At >= c.Duration:
			return errors.New("the times of --then must rise, and lie within --duration")
		}
		last = change.At
	}
	return nil
}

// partsObjects is the number of this part's objects.
func (c *Config) partsObjects() int { return c.share(c.Objects) * c.ObjectsEach }

// atOnce lowers a number of calls in flight to what their contents allow.
func (c *Config) atOnce(calls int) int { return min(calls, maxBytesInFlight/max(1, c.Size)) }

// share is this part's number of n things.
func (c *Config) share(n int) int { return (n + c.Parts - c.Part) / c.Parts }
