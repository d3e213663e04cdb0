package renewal

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client renews once from a half to two thirds of its certificate's term have passed, when a node asks it to, and when a node refuses it.
// It goes by the cluster's time alone, and leaves it to the cluster to say whether a certificate has expired.
// One goroutine makes all the tries. It runs only while one is near, so a client with a young certificate has none.

const (
	// near is well above the time between two reviews of an idle client.
	near = time.Hour
	// closeAfter is how long Close waits for a renewal that is due, since a command may be the only user of its profile.
	closeAfter = 5 * time.Second
	// sameRound is how long a failure also answers the refusals of other nodes.
	sameRound = 2 * time.Second
)

// Config is what a Renewer needs of its client.
type Config struct {
	Runtime host.Runtime
	Profile *profile.Renewal
	// Network returns one on which a key is an applicant's.
	Network func(crypto.Signer) transport.Network
	Pool    *link.Pool
	State   StateDir
	// Report is told of each try, with the expiry of the certificate that the client then has. It may be nil.
	Report func(expires time.Time, err error)
}

// Renewer implements link.Renewer. It is safe for concurrent use.
type Renewer struct {
	Config
	// left is the part of its term that a certificate has left when it is due.
	left float64
	// unsaved is the last renewal, while no file has it.
	unsaved atomic.Pointer[pki.Credentials]
	// saved is what the files had before that. Only the goroutine uses it.
	saved *pki.Credentials
	// sought is the last certificate for which SeekRights has had the cluster's answer.
	sought atomic.Pointer[x509.Certificate]

	mu      sync.Mutex
	run     *run // This is nil unless the goroutine runs.
	closed  bool
	offered bool // The last node to greet the client has said that the cluster renews.
	// unwanted is a certificate that a node has asked the client to renew, or nil.
	unwanted *x509.Certificate
	// demands want a try at once.
	demands []*demand
	// These describe the last try.
	failure           error
	failures          int
	triedAt, restsFor time.Duration
}

// run is one life of the goroutine.
type run struct {
	wake, ended host.Signal
	cancel      context.CancelFunc
}

// demand is a wait for another certificate than this one.
type demand struct {
	certificate *x509.Certificate
	optional    bool // Its failure is not reported, and delays no other try.
	err         error
	done        host.Signal
}

// New returns a Renewer that does nothing until it is called.
func New(c Config) *Renewer {
	return &Renewer{Config: c, left: float64(340+host.Random()%160) / 1000}
}

// Review implements link.Renewer.
func (r *Renewer) Review(shown *pki.Credentials, offered, asked bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offered = offered; asked {
		r.unwanted = shown.Certificate
	}
	if r.dueIn(shown) < near || r.unsaved.Load() != nil {
		r.start()
	}
}

// Current implements link.Renewer.
func (r *Renewer) Current() *pki.Credentials { return r.Profile.Credentials.Current() }

// Refused implements link.Renewer.
func (r *Renewer) Refused(shown *pki.Credentials) (final bool, err error) {
	r.mu.Lock()
	if r.Runtime.Elapsed() < r.triedAt+sameRound {
		err = r.failure
	}
	r.mu.Unlock()
	if err == nil || !r.Current().Certificate.Equal(shown.Certificate) {
		err = r.Replace(context.Background(), shown)
	}
	if _, unsaved := err.(unsavedError); unsaved { //nolint:errorlint // Replace does not wrap it.
		return false, nil
	}
	if errors.Is(err, link.ErrDenied) && r.Profile.Drop(shown) { // A renewal with more rights may expire before the profile's own certificate.
		return false, nil
	}
	return isFinal(err), err
}

// Replace makes one try, unless the client has other credentials than these by now.
func (r *Renewer) Replace(ctx context.Context, old *pki.Credentials) error {
	return r.await(ctx, &demand{certificate: old.Certificate, done: r.Runtime.NewSignal()})
}

// SeekRights renews an enrolled certificate whose rights don't suffice, unless the cluster has refused that before.
// An admin's copy of a profile may lack the rights that the client had got by renewing.
func (r *Renewer) SeekRights(ctx context.Context) {
	c := r.Current()
	if c.Identity.Online != nil || c.Identity.NoRenewal || c.Certificate.Equal(r.sought.Load()) {
		return
	}
	if !Undecided(r.await(ctx, &demand{certificate: c.Certificate, optional: true, done: r.Runtime.NewSignal()})) {
		r.sought.Store(c.Certificate)
	}
}

// MayLackRights reports whether a node asks the client to renew an enrolled certificate, as it does if the name has more rights.
// It calls connect first, which returns once a node has greeted the client.
func (r *Renewer) MayLackRights(connect func() error) (bool, error) {
	c := r.Current()
	if c.Identity.Online != nil || c.Identity.NoRenewal {
		return false, nil
	}
	err := connect()
	r.mu.Lock()
	defer r.mu.Unlock()
	return c.Certificate.Equal(r.unwanted), err
}

func (r *Renewer) await(ctx context.Context, d *demand) error {
	r.mu.Lock()
	if r.closed {
		r.mu.Unlock()
		return link.ErrClosed
	}
	r.demands = append(r.demands, d)
	r.start()
	r.mu.Unlock()
	if !d.done.Wait(ctx, host.Forever) {
		return context.Cause(ctx)
	}
	return d.err
}

// Close gives a renewal that is due a moment to finish.
func (r *Renewer) Close() {
	r.mu.Lock()
	running, wait := r.run, r.offered && !r.closed
	r.closed = true
	r.mu.Unlock()
	if running == nil {
		r.saveAgain()
		return
	}
	if running.wake.Notify(); wait {
		running.ended.Wait(context.Background(), closeAfter)
	}
	running.cancel()
}

// dueIn is how soon to renew some credentials unasked. The caller holds the lock.
func (r *Renewer) dueIn(c *pki.Credentials) time.Duration {
	due := c.Identity.Expires.Sub(r.Pool.Clock()) - time.Duration(float64(c.Term())*r.left)
	switch {
	case c.Identity.NoRenewal:
		return near
	case c.Certificate.Equal(r.unwanted):
		due = 0
	}
	return max(due, r.triedAt+r.restsFor-r.Runtime.Elapsed())
}

// start has the goroutine look again. The caller holds the lock.
func (r *Renewer) start() {
	if r.run != nil {
		r.run.wake.Notify()
	} else if !r.closed {
		ctx, cancel := context.WithCancel(context.Background())
		running := &run{r.Runtime.NewSignal(), r.Runtime.NewSignal(), cancel}
		r.run = running
		r.Runtime.Go(func() {
			for r.step(ctx, running.wake) {
			}
			cancel()
			running.ended.Notify()
		})
	}
}

// step makes a try or waits for one, and reports whether the goroutine goes on.
func (r *Renewer) step(ctx context.Context, wake host.Signal) bool {
	Recall(r.Profile, r.State) // Another process may have renewed.
	r.saveAgain()
	current := r.Current()
	r.mu.Lock()
	r.answer(nil, func(d *demand) bool { return !d.certificate.Equal(current.Certificate) })
	wait := r.dueIn(current)
	optional := wait > 0 && !slices.ContainsFunc(r.demands, func(d *demand) bool { return !d.optional })
	if len(r.demands) > 0 {
		wait = 0
	}
	ends := wait >= near || wait > 0 && r.closed
	if ends {
		r.run = nil
	}
	replaced := r.unwanted != nil && !r.unwanted.Equal(current.Certificate)
	if replaced {
		r.unwanted = nil
	}
	r.mu.Unlock()
	if replaced { // A connection still shows the unwanted one.
		r.Pool.Reconnect()
	}
	if wait > 0 {
		if !ends {
			wake.Wait(ctx, wait)
		}
		return !ends
	}
	err := r.try(ctx, current)
	if optional && (isFinal(err) || Undecided(err)) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.answer(err, func(d *demand) bool { return d.optional })
		return true
	}
	if r.Report != nil && ctx.Err() == nil {
		r.Report(r.Current().Identity.Expires, err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure, r.triedAt = err, r.Runtime.Elapsed()
	if r.failures++; err == nil {
		r.failures, r.unwanted = 0, nil
	}
	r.restsFor = host.Jitter(r.rest(current))
	r.answer(err, func(d *demand) bool { return d.certificate.Equal(current.Certificate) })
	return true
}

// rest is the pause after a try to renew some credentials. Each try costs a handshake, perhaps on a metered link,
// but several must fit in before the expiry. The caller holds the lock.
func (r *Renewer) rest(tried *pki.Credentials) time.Duration {
	pause := 3 * time.Second << min(r.failures, 10)
	if isFinal(r.failure) {
		pause = 24 * time.Hour
	}
	if expiredFor := r.Pool.Clock().Sub(tried.Identity.Expires); r.failure != nil {
		return min(pause, max(tried.Term()/16, expiredFor))
	}
	return min(pause, tried.Term()/16)
}

// answer ends some of the demands. The caller holds the lock.
func (r *Renewer) answer(err error, ends func(*demand) bool) {
	var left []*demand
	for _, d := range r.demands {
		if ends(d) {
			d.err = err
			d.done.Notify()
		} else {
			left = append(left, d)
		}
	}
	r.demands = left
}

// unsavedError means that only this process has the new certificate.
type unsavedError struct{ error }

// saveAgain tries to store a renewal that only this process has.
func (r *Renewer) saveAgain() {
	if c := r.unsaved.Load(); c != nil && (!c.Certificate.Equal(r.Current().Certificate) || keep(r.Profile, r.State, r.Profile.Stored(), c) == nil) {
		r.unsaved.Store(nil)
	}
}

// try gets a new certificate, saves it, and has the connections show it.
func (r *Renewer) try(ctx context.Context, old *pki.Credentials) error {
	stored := r.Profile.Stored()
	a := applicant{rt: r.Runtime, network: r.Network(old.Key), name: old.Identity.Name, key: old.Key, own: old.CA, check: func(ca *pki.CA, stream transport.Stream) error {
		if err := r.Pool.CheckNode(transport.NodeName(stream)); err != nil {
			return err
		}
		if !follows(ca, old.CA) {
			return fmt.Errorf("it has another CA than the profile of %s", old.Identity)
		}
		if ca.EndorsedBy(old.CA) {
			return nil
		}
		return transport.CheckNode(stream, old.CA) // Anyone can claim to be a CA's successor.
	}}
	addresses := r.Pool.Addresses()
	shown := old
	if r.unsaved.Load() == nil {
		r.saved = old
	} else if !r.saved.CA.Key().Equal(old.CA.Key()) { // The cluster would take the new CA's certificate for saved.
		shown = r.saved
	}
	renewed, err := a.applyAtAny(ctx, addresses, &pb.Application{Certificate: shown.Certificate.Raw}, r.failures)
	if isFinal(err) && shown != old {
		renewed, err = a.applyAtAny(ctx, addresses, &pb.Application{Certificate: old.Certificate.Raw}, r.failures)
	}
	if isFinal(err) && old.Enrolled != nil {
		if again, failure := a.applyAtAny(ctx, addresses, &pb.Application{Certificate: old.Enrolled.Raw, Refused: old.Certificate.Raw}, r.failures); !isFinal(failure) {
			renewed, err = again, failure
		}
	}
	if err != nil {
		return fmt.Errorf("cannot renew the certificate: %w", err)
	}
	if !r.Current().Certificate.Equal(old.Certificate) { // The profile has been replaced meanwhile, which counts for more.
		return nil
	}
	if renewed.Enrolled = old.Enrolled; old.Identity.Online == nil {
		renewed.Enrolled = old.Certificate
	}
	r.unsaved.Store(nil)
	if err = keep(r.Profile, r.State, stored, renewed); err != nil {
		r.unsaved.Store(renewed)
	}
	r.Pool.Reconnect()
	if err == nil && !renewed.CA.Key().Equal(old.CA.Key()) {
		// Renewing the new certificate shows the cluster that it has been saved. After a failure, the next node to see it asks for that.
		_ = r.try(ctx, r.Current())
	}
	return err
}

// follows reports whether a CA is another one, or says that it has replaced that.
func follows(ca, old *pki.CA) bool {
	return ca.SameCluster(old) && (ca.Key().Equal(old.Key()) || ca.Former.Equal(old.Key()) || ca.EndorsedBy(old))
}
