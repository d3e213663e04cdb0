package agent

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// contactTimeout is how long the agent seeks the cluster before it says that it is offline, and pauses.
const contactTimeout = 5 * time.Second

// follower watches the object, whatever the hook is doing.
type follower struct {
	Config
	client        atomic.Pointer[ledgerlock.Client]
	marker        atomic.Pointer[setup.MarkerContents] // This is that client's.
	proofs        string                               // This is the client's state directory.
	newest        chan offer                           // This holds the newest value that the agent has not taken.
	withdrawals   atomic.Int64                         // This counts the times that the cluster may have lost what the agent was offered.
	had           version                              // This is the last version that the agent was given, or found in its record.
	base          []byte                               // These are that version's contents, or nil. The next version comes as a difference from them.
	left          ledgerlock.Head                      // The record at the start had gone back from this version.
	lacksContents bool                                 // The agent may lack that version's contents.
	state         atomic.Pointer[intent.Directory]     // This is that client's state.
	disowned      atomic.Pointer[knowledge.Disowned]   // That client refuses these nodes.
	lostAt        time.Time                            // The follower has been unable to follow the object since then, unless this is zero.
	trouble       error                                // This is the trouble that was last reported.
	owesReport    atomic.Bool                          // The reporter is late with its news. Each watch says so.
	onHead        func(ledgerlock.Head)                // This is told of each head that the follower finds.
	losses
}

// offer is a version for the agent to install, unless it is withdrawn first.
type offer struct {
	version
	contents    []byte // These are what the file is to hold.
	header      []byte // This came before them, if they have an approval.
	terms       terms
	deleted     bool
	withdrawals int64 // This was the follower's count when it made the offer.
}

func versionOf(value ledgerlock.Value) version {
	r := value.Verdict.Receipt
	return version{r.Head(), r.Previous, value.Verdict.ID, r.Epoch}
}

// resume starts from the record's version. One that was about to be written may be in the file, so the chain must have it too.
func (f *follower) resume(r record, contents map[ledgerlock.Hash][]byte) {
	e := r.wanted()
	if r.installs() {
		e = &r.Next
	}
	if e != nil {
		f.had, f.base, f.recorded = e.version, contents[e.Contents], e.Epoch
	}
	f.lacksContents = f.base == nil || r.installs()
	if left := r.left(); left != nil && !r.installs() {
		f.left = left.Head
	}
}

// withdraw takes back every offer so far. The last is made again if it turns out to be the head still.
func (f *follower) withdraw() {
	f.withdrawals.Add(1)
	f.lacksContents = f.had.Version > 0
}

// newClient replaces the client, if there is one, and so its connections.
func (f *follower) newClient() error {
	var marker setup.MarkerContents
	client, err := ledgerlock.New(f.Profile, ledgerlock.WithStateDir(f.proofs), func(s *setup.Client) {
		s.OnMarkers = func(m setup.MarkerContents) { marker = m }
		s.OnState = func(d *intent.Directory) { f.state.Store(d) }
		// Without intents the agent can report from a full disk. The reporter never repeats an ID, and fences whatever is left in doubt.
		s.Told, s.Intents = f.toldOf, intent.None{}
		s.OnPool = func(*link.Pool, *proof.Verifier) { f.disowned.Store(s.Disowned) }
		s.Compressed = f.Compressed
		s.OnRenewal, s.RenewalDir = f.noteRenewal, f.StateDir
		if f.Report != "" {
			s.Agent, s.OwesReport = fleet.ReportMarker(f.Report, f.Object), f.owesReport.Load
		}
	})
	if err != nil {
		return err
	}
	f.marker.Store(&marker)
	if old := f.client.Swap(client); old != nil {
		return old.Close()
	}
	return nil
}

// checkProofs refuses a state directory that the client can't use, such as another cluster's, or a later release's.
func (f *follower) checkProofs(ctx context.Context) error { return f.state.Load().Ready(ctx) }

// run returns why the agent must end.
func (f *follower) run(ctx context.Context) error {
	defer func() { _ = f.client.Load().Close() }() // Closing writes only hints.
	f.lostAt = time.Now()
	for pause := time.Second; ; pause *= 2 {
		tried := f.certificate()
		err := f.follow(ctx)
		if ctx.Err() != nil || f.Patience > 0 && errors.As(err, new(link.Timeout)) {
			return err
		}
		if isRefusal(err) { // Only a new connection shows a profile that has been replaced.
			err = errors.Join(err, f.newClient())
		}
		if tellsOfLoss(err) {
			f.withdraw()
		}
		if f.trouble == nil {
			pause = time.Second
		}
		if !errors.Is(err, ledgerlock.ErrLost) { // The next round deals with a loss.
			f.report(err)
		}
		pause = min(pause, f.longestPause(err))
		if f.rest(ctx, f.within(host.Jitter(pause)), tried) {
			pause = time.Second
		}
		if f.within(contactTimeout) <= 0 {
			return fmt.Errorf("%w: %w", link.Timeoutf("timed out after %s", f.Patience), err)
		}
	}
}

// within shortens a wait to what is left of the agent's patience.
func (f *follower) within(wait time.Duration) time.Duration {
	if f.Patience == 0 || f.lostAt.IsZero() {
		return wait
	}
	return min(wait, f.Patience-time.Since(f.lostAt))
}

// report passes on only what is news. One time-out is like another.
func (f *follower) report(cause error) {
	gist := func(err error) string {
		if errors.Is(err, context.DeadlineExceeded) {
			err = context.DeadlineExceeded
		}
		return fmt.Sprint(err)
	}
	if gist(cause) != gist(f.trouble) {
		f.Trouble(cause)
	}
	if f.trouble = cause; cause == nil {
		f.lostAt = time.Time{}
	} else if f.lostAt.IsZero() {
		f.lostAt = time.Now()
	}
}

func (f *follower) follow(ctx context.Context) error {
	head, err := f.head(ctx)
	if err == nil && f.trouble == nil {
		f.lostAt = time.Time{}
	}
	if err != nil {
		return err
	}
	f.onHead(head)
	after := f.had.Head
	switch {
	case head.Version < after.Version || head.Version == after.Version && head != after:
		return f.outlastLoss(ctx)
	case head.Version == 0:
		f.Note("%q has no version yet: %s stays as it is until then", f.Object, f.File)
	case head == f.left:
	case head != after && after.Version > 0:
		f.Note("%s was last given version %d, and the head is %d: this disk was restored from a snapshot, or the agent was away",
			f.File, after.Version, head.Version)
	case f.lacksContents && head == after:
		after = ledgerlock.Head{Version: after.Version - 1, Hash: f.had.Previous}
	}
	if head == after { // Otherwise the next value shows that all is well.
		f.report(nil)
	}
	if err = f.watch(ctx, after); errors.Is(err, ledgerlock.ErrNotFound) {
		return f.outlastLoss(ctx)
	}
	return err
}

// head passes any loss. What the file may be given after one is up to the agent's record.
func (f *follower) head(ctx context.Context) (ledgerlock.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, f.within(contactTimeout))
	defer cancel()
	return f.headPastLoss(ctx, f.client.Load(), f.Object)
}

// outlastLoss starts over on a chain that lacks the last version. Whether the file may be given its head is up to the machine.
func (f *follower) outlastLoss(ctx context.Context) error {
	f.Note("the cluster has lost version %d of %q", f.had.Version, f.Object)
	f.had, f.base = version{}, nil
	f.withdraw()
	f.report(nil)
	return f.watch(ctx, ledgerlock.Head{})
}

// watch passes on each newest version.
func (f *follower) watch(ctx context.Context, after ledgerlock.Head) error {
	options := []ledgerlock.WatchOption{ledgerlock.OnlyNewest(), ledgerlock.WithHeartbeat(f.Heartbeat), ledgerlock.OnTrouble(f.report), ledgerlock.GiveUpAfter(f.Patience)}
	var base []byte
	if after == f.had.Head {
		base = f.base
	}
	for value, err := range f.client.Load().Watch(ctx, f.Object, after, append(options, ledgerlock.WithDifferences(base))...) {
		if err != nil && !errors.Is(err, ledgerlock.ErrDeleted) {
			return err
		}
		f.report(nil)
		f.onHead(value.Head())
		f.had, f.base, f.lacksContents = versionOf(value), value.Contents, false
		select {
		case <-f.newest:
		default:
		}
		o := f.unpack(f.had, value.Contents)
		o.deleted, o.withdrawals = value.Verdict.Receipt.Deleted, f.withdrawals.Load()
		f.newest <- o
	}
	return nil
}

// losses is what the follower knows of accepted losses. The agent can answer only for its own objects, so it acknowledges none for its name,
// which other programs may share. Each of its requests says how far it has been told.
type losses struct {
	told atomic.Uint32 // This is the epoch of the object's last loss that this process has been told of, or 0.
	// recorded is the epoch of the record's version at the start. An earlier agent had passed every loss up to it.
	recorded uint32
}

// toldOf is setup.Client.Told. The report and its marker need no notice, since the reporter compares them with what it has told.
func (f *follower) toldOf(object string) uint32 {
	if object != f.Object {
		return math.MaxUint32
	}
	return max(f.recorded, f.told.Load())
}

// headPastLoss returns an object's head, and first notes any loss that stands in the way.
// The shard has checked the agent's proof of its version by then, and the record outlasts that proof.
func (f *follower) headPastLoss(ctx context.Context, client *ledgerlock.Client, object string) (ledgerlock.Head, error) {
	for {
		head, err := client.Head(ctx, object)
		loss, lost := errors.AsType[*ledgerlock.LossError](err)
		if !lost {
			return head, err
		}
		if f.Note("%s", loss.Summary()); object == f.Object {
			f.told.Store(loss.Epoch)
		}
		if err := client.AcknowledgeLoss(ctx, loss); err != nil {
			return head, err
		}
	}
}

// refusedHeartbeats bounds the pause after a refusal. Each try costs handshakes, perhaps on a metered link,
// and what ends a refusal is nearly always a new profile, which rest notices without the network.
const refusedHeartbeats = 60

// isRefusal reports whether the cluster has turned the profile away, as when that has been revoked or has expired.
func isRefusal(err error) bool {
	return errors.Is(err, ledgerlock.ErrDenied) || transport.IsRefusal(err)
}

// longestPause bounds the pause after an error.
func (c *Config) longestPause(err error) time.Duration {
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return c.Heartbeat / 4
	case isRefusal(err):
		return c.Heartbeat * refusedHeartbeats
	}
	return c.Heartbeat
}

// certificate returns the one that a new connection would show.
func (c *Config) certificate() *x509.Certificate { return c.Profile.Credentials.Current().Certificate }

// rest waits before another try. It ends early once the profile has another certificate than the one that was tried.
func (c *Config) rest(ctx context.Context, pause time.Duration, tried *x509.Certificate) (renewed bool) {
	for ended := time.After(pause); c.certificate().Equal(tried); {
		select {
		case <-time.After(lookEvery):
		case <-ended:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// noteRenewal tells of each of the library's tries to renew the certificate.
func (c *Config) noteRenewal(expires time.Time, err error) {
	if until := expires.UTC().Format(time.RFC3339); err == nil {
		c.Note("renewed the certificate until %s", until)
	} else {
		c.Note("%v (its expiry is %s)", err, until)
	}
}
