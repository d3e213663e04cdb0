package link

import (
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Renewer keeps a client's certificate valid. Shown is what a connection was made with.
type Renewer interface {
	// Current returns what a new connection would show.
	Current() *pki.Credentials
	// Review never waits. It is called once the pool knows the time, and every few minutes while it is connected.
	// The node has said whether its cluster renews at all, and may have asked for a renewal.
	Review(shown *pki.Credentials, offered, asked bool)
	// Refused returns once the client has another certificate, or with the reason why not. That is final if another try won't help.
	Refused(shown *pki.Credentials) (final bool, err error)
}

// shown returns what a dial that starts now will show, or nil if nothing renews that.
func (p *Pool) shown() *pki.Credentials {
	if p.Renewer == nil {
		return nil
	}
	return p.Renewer.Current()
}

// reviewCertificate is for a connection that has been greeted.
func (c *conn) reviewCertificate(asked bool) {
	if c.shown != nil && c.cluster.KnowsTime() {
		c.Renewer.Review(c.shown, c.renews || asked, asked)
	}
}

// rereadProfile is how often a connected client looks for a profile of a new CA.
const rereadProfile = 30 * time.Second

// followProfile leaves a connection or a ticket whose CA the profile no longer has, since it would hold up that CA's retirement.
func (p *Pool) followProfile(shown *pki.Credentials) {
	if shown != nil && !shown.CA.Key().Equal(p.Renewer.Current().CA.Key()) {
		p.Reconnect()
	}
}

var errRenewed = errors.New("the certificate has been renewed")

// renewAfter returns the error with which a connection ends that was not greeted. A refusal stands only if renewing can't help.
// The caller holds no lock.
func (c *conn) renewAfter(err error) error {
	if c.shown == nil || !transport.IsRefusal(err) {
		return err
	}
	switch final, failure := c.Renewer.Refused(c.shown); {
	case failure == nil:
		return errRenewed
	case final:
		return fmt.Errorf("%w; %w", err, failure)
	default:
		return errors.New("the node refuses this profile's certificate, and the client " + failure.Error())
	}
}

// seekNewCA returns the error with which a dial ends. A node that the client can't verify may have only its CA's successor,
// which a client gets by renewing. An impostor causes at most a renewal a minute.
func (p *Pool) seekNewCA(shown *pki.Credentials, err error) error {
	if shown == nil || !errors.Is(err, pki.ErrOtherCA) {
		return err
	}
	if int64(p.rt.Elapsed()) >= p.seekCAAt.Load() {
		_, _ = p.Renewer.Refused(shown) // The dial's own error says more than a failure here.
		p.seekCAAt.Store(int64(p.rt.Elapsed() + time.Minute))
	}
	if p.Renewer.Current().CA.Key().Equal(shown.CA.Key()) {
		return err
	}
	return errRenewed
}

var errReplaced = errors.New("the profile has been replaced")

// Reconnect ends the connections and drops the ticket, so that every call goes on under the profile's newest certificate.
func (p *Pool) Reconnect() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tender.dropTicket(p.rt.Elapsed())
	for _, l := range p.routes.leaders {
		if l.conn != nil {
			p.drop(l.conn, errReplaced)
		}
	}
	if p.main != nil {
		p.drop(p.main, errReplaced)
	}
}
