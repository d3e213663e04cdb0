package agent

import (
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// checkRights refuses a profile that can't read the object or write the report, even after a renewal.
func (c *Config) checkRights(ctx context.Context) error {
	who := &c.Profile.Credentials.Identity
	if c.denial(who) == nil {
		return nil
	}
	var seek setup.SeekRights
	client, err := ledgerlock.New(c.Profile, ledgerlock.WithStateDir(c.StateDir), func(s *setup.Client) {
		s.OnRights = func(given setup.SeekRights) { seek = given }
	})
	if err != nil {
		return err
	}
	defer client.Close()
	return c.denial(seek(ctx, func(who pki.Identity, _ string) bool { return c.denial(&who) == nil }, c.Object))
}

func (c *Config) denial(who *pki.Identity) error {
	switch {
	case !who.CanRead(c.Object):
		return fmt.Errorf("%w: %s may not read %q", ledgerlock.ErrDenied, who, c.Object)
	case c.Report != "" && !who.CanWrite(c.Report):
		return fmt.Errorf("%w: %s may not write the report %q: enroll it with --write for that name", ledgerlock.ErrDenied, who, c.Report)
	}
	return nil
}
