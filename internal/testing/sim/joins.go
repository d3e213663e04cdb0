package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// factory is an admin whose appliances race for a few names and uses through the storm, and then renew or are replaced.
type factory struct {
	tokens  []*factoryToken
	holders map[string]*joiner // These have been given their names, in lower case.
}

type factoryToken struct {
	admin.Token
	secret  string
	revoked bool // The admin has been told that it is.
	// joined have got a certificate, and tried may have.
	joined, tried uint64
}

type joiner struct {
	name              string
	revoking, revoked bool // An admin has asked for that, and has been told that it is done.
	// successor is the appliance that is to replace it, if any.
	successor *joiner
}

// startFactory does so in one seed of four.
func (s *sim) startFactory(seed uint64) {
	if seed%4 != 2 {
		return
	}
	s.factory = &factory{holders: map[string]*joiner{}}
	s.startAsAdmin("factory", func(c *caller) {
		for graced := false; host.Sleep(c.process.Context(), c.process, s.elections(0.5, 4)) && !s.calm; {
			c.within(s.elections(2, 15), func(ctx context.Context) {
				if graced {
					s.manufacture(ctx, c.library.Admin())
				} else {
					_, err := c.library.Admin().SetGrace(ctx, 50*365*24*time.Hour) // That outlasts any wrong clock.
					graced = err == nil
				}
			})
		}
	})
}

// manufacture takes one step of the factory's admin.
func (s *sim) manufacture(ctx context.Context, a *admin.Client) {
	const maxTokens = 4
	f, name := s.factory, func() string { return fmt.Sprint(pick(s, "unit-", "UNIT-"), s.Rand.IntN(5)) }
	switch j := f.holders[name()]; {
	case j != nil && j.successor == nil && s.Chance(0.5):
		j.successor = &joiner{name: j.name, revoking: j.revoking}
		j.revoking = true
		if secret, _, err := a.CreateToken(ctx, admin.TokenTerms{Names: []string{j.name}, Replace: true, ValidFor: 3 * time.Second}); err == nil {
			s.startSuccessor(j, secret)
		}
	case j != nil && s.Chance(0.5):
		if j.revoking = true; j.successor != nil {
			j.successor.revoking = true
		}
		j.revoked = a.Revoke(ctx, j.name) == nil || j.revoked
	case len(f.holders) > 0 && s.Chance(0.3):
		_, err := pick(s, a.ReplaceIssuer, a.RetireIssuers)(ctx)
		s.note("issuers replaced or retired", "error", err)
	case len(f.tokens) < maxTokens:
		terms := admin.TokenTerms{Read: []string{objectPrefix, "units/{name}/"}, Uses: pick[uint64](s, 1, 2), ValidFor: pick(s, time.Second, 3*time.Second)}
		secret, made, err := a.CreateToken(ctx, terms)
		if err != nil {
			return
		}
		token := &factoryToken{Token: made, secret: secret}
		f.tokens = append(f.tokens, token)
		for range 3 {
			s.startJoiner(token, name())
			if s.Chance(0.1) {
				_, err := a.RevokeToken(ctx, token.ID)
				token.revoked = token.revoked || err == nil
			}
		}
	}
}

// join gives up now and then, and asks again with the same key. It calls before ahead of each attempt, and returns nil if it is refused.
func (s *sim) join(p *machine.Process, secret, name string, before func()) (joined *ledgerlock.Profile) {
	key, err := profile.NewKey("")
	s.must(err)
	for joined == nil && !s.recovered && !errors.Is(err, ledgerlock.ErrDenied) {
		ctx, cancel := p.WithTimeout(s.elections(0.05, 8))
		before()
		joined, err = ledgerlock.Join(ctx, secret, name, key, nil, func(c *setup.Client) { c.Runtime, c.Applicant = p, p.Applicant })
		cancel()
	}
	if joined == nil {
		s.note("joins refused", "error", err)
	}
	return joined
}

// startSuccessor starts two appliances with one token that replaces a name. Once either has joined, the old one counts as revoked.
func (s *sim) startSuccessor(old *joiner, secret string) {
	taken := false
	for i := range 2 {
		s.NewMachine(fmt.Sprint("successor-", old.name, "-", i)).Start(pki.Identity{Role: pki.Client, Name: old.name}, func(p *machine.Process) {
			joined := s.join(p, secret, old.name, func() {})
			if joined == nil {
				return
			} else if taken {
				s.failf("two keys have replaced %s with one token", old.name)
			}
			taken, old.revoked = true, true
			s.note("replacements")
			s.runJoiner(p, old.successor, joined)
		})
	}
}

// startJoiner starts an appliance that asks for a new name.
func (s *sim) startJoiner(token *factoryToken, name string) {
	token.tried++
	s.NewMachine(fmt.Sprint("joiner-", len(s.factory.tokens), "-", token.tried)).Start(pki.Identity{Role: pki.Client, Name: name}, func(p *machine.Process) {
		revoked := false
		joined := s.join(p, token.secret, name, func() { revoked = token.revoked })
		if joined == nil {
			return
		} else if revoked {
			s.failf("%s has joined with a revoked token", name)
		}
		if token.joined++; token.joined > token.Uses || s.factory.holders[strings.ToLower(name)] != nil {
			s.failf("%s has joined under a name that was taken, or beyond the %d uses of its token", name, token.Uses)
		}
		j := &joiner{name: name}
		s.factory.holders[strings.ToLower(name)] = j
		s.note("joins")
		s.runJoiner(p, j, joined)
	})
}

// runJoiner keeps reading. No call that starts after its revocation may be served, and it may not be shut out before.
func (s *sim) runJoiner(p *machine.Process, j *joiner, joined *ledgerlock.Profile) {
	library, err := ledgerlock.New(joined, func(c *setup.Client) {
		c.Runtime, c.Network, c.Applicant, c.Dir = p, p.Showing(joined.Credentials), p.Applicant, p.Dir(s.NewDisk("joiner"))
		c.OnRenewal = func(_ time.Time, err error) {
			if err == nil {
				s.note("renewals")
			} else if errors.Is(err, ledgerlock.ErrDenied) && !j.revoking {
				s.failf("%s can't renew, and nobody has revoked it: %w", j.name, err)
			}
		}
	})
	s.must(err)
	defer library.Close()
	for !s.recovered && host.Sleep(p.Context(), p, s.elections(0.5, 6)) {
		ctx, cancel := p.WithTimeout(s.elections(1, 4))
		revoked := j.revoked
		if _, err := library.Head(ctx, pick(s, s.names...)); revoked && err == nil {
			s.failf("%s was served after its revocation", j.name)
		}
		cancel()
	}
}

// checkFactory requires, once the faults have stopped, that each token has counted every join, and none twice.
func (s *sim) checkFactory(c *caller) (ok bool) {
	if s.factory == nil || len(s.factory.tokens) == 0 {
		return true
	}
	c.within(progressBound, func(ctx context.Context) {
		joined, used := map[string]uint64{}, map[string]uint64{}
		for _, token := range s.factory.tokens {
			joined[token.ID] = token.joined
		}
		listed, err := c.library.Admin().Tokens(ctx)
		for _, token := range listed {
			used[token.ID] = token.Used
		}
		for _, token := range s.factory.tokens {
			if n := used[token.ID]; err == nil && (n < joined[token.ID] || n > min(token.Uses, token.tried)) {
				err = fmt.Errorf("one has %d of %d uses taken, and %d have joined", n, token.Uses, token.joined)
			}
		}
		if ok = err == nil; !ok {
			s.failf("the tokens after the faults: %w", err)
		}
	})
	return ok
}
