package setup

import (
	"cmp"
	"crypto"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Apply returns the settings that some options make of the defaults.
func Apply[Option ~func(*Client)](opts []Option) *Client {
	s := &Client{Runtime: host.Real, Dial: transport.DialAsClient, DialUDP: transport.DialUDPAsClient}
	for _, opt := range opts {
		opt(s)
	}
	if s.Applicant == nil && s.Network == nil {
		dial, isolated := s.Dial, s.Isolated
		s.Applicant = func(key crypto.Signer) transport.Network {
			return transport.Applicant{Key: key, DialFunc: dial, Isolated: isolated}
		}
	}
	return s
}

// PrepareRenewal returns what a client renews with, but for its pool, or nil if it does not renew.
// A client that shares another's state directory leaves that to the other.
func (s *Client) PrepareRenewal(p *profile.Profile) *renewal.Config {
	own := p.Credentials
	if own.Identity.Role != pki.Client || s.Applicant == nil || s.SharedState != nil {
		return nil
	}
	c := &renewal.Config{Runtime: s.Runtime, Profile: p.Renewal(), Network: s.Applicant, Report: s.OnRenewal, State: s.stateDirOf(own)}
	if s.RenewalDir != "" {
		shared := func(create bool) (host.Dir, error) { return dirAt(s.RenewalDir, create) }
		renewal.Move(c.Profile, c.State, shared) // Release 0.4 kept it in the client's own directory.
		c.State = shared
	}
	renewal.Recall(c.Profile, c.State)
	return c
}

// NewPool returns the connections of a client. It dials none yet.
func (s *Client) NewPool(addresses []string, credentials *pki.Credentials, verifier *proof.Verifier) *link.Pool {
	if s.Network == nil {
		s.Disowned = cmp.Or(s.Disowned, s.disownedOf(credentials))
		s.Network = transport.TLS{Credentials: leading(verifier, credentials), DialFunc: link.Reporting(s.Dial), UDP: s.DialUDP, Isolated: s.Isolated, SpeaksFirst: true, Sessions: new(transport.Sessions)}
	}
	pool := link.New(s.Runtime, s.Network, addresses, verifier)
	if s.Disowned != nil {
		s.Disowned.AddFrom(credentials.Current())
		pool.Disowned = s.Disowned
	}
	if s.Place == nil && s.Runtime == host.Real {
		s.Place = link.Here()
	}
	pool.Place = s.Place
	pool.OnAnswer = s.OnAnswer
	pool.OnLease = s.OnLease
	if s.DialUDP != nil && credentials.Identity.Role == pki.Client {
		pool.UseDatagrams(leading(verifier, credentials), s.ticketStoreOf(credentials))
	}
	pool.Agent, pool.OwesReport = s.Agent, s.OwesReport
	if s.EagerMoves {
		pool.MoveEagerly()
	}
	return pool
}

// Connect returns connections of their own for a job of an admin's command.
func Connect(admin *profile.Profile) *link.Pool {
	pool := link.New(host.Real, transport.ClientTLS(admin.Credentials), admin.Addresses, proof.NewVerifier(admin.Credentials.CA))
	UseSavedNodes(pool, admin)
	return pool
}

// UseSavedNodes has a new pool read and keep the list of nodes in the state directory of the command that has loaded a profile.
func UseSavedNodes(pool *link.Pool, p *profile.Profile) {
	dir, found := profile.StateDirOf(p)
	if !found {
		return
	}
	state := (&Client{Runtime: host.Real, StateDir: dir}).OpenState(p.Credentials.CA.Cluster, p.Credentials)
	pool.Remember(state)
	pool.AfterClose = func() { _ = state.Close() } // It has only a hint to write.
}

// disownedOf keeps the names of disowned nodes in a client's state directory, unless it shares another's.
func (s *Client) disownedOf(own *pki.Credentials) *knowledge.Disowned {
	if s.SharedState != nil {
		return new(knowledge.Disowned)
	}
	return &knowledge.Disowned{Dir: s.stateDirOf(own)}
}
