package profile_test

import (
	"crypto"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestMarshalLeavesOutAKeyThatCannotBeExported(t *testing.T) {
	c := must.Get(must.Get(pki.NewIssuer(time.Now())).Issue(pki.Identity{Role: pki.Client, Name: "a1"}, time.Now()))
	c.Key = struct{ crypto.Signer }{c.Key}
	text := (&profile.Profile{Credentials: c, Addresses: []string{"node:1"}}).Marshal()
	must.Equal(t, must.Get(profile.ParseWithKey(text, c.Key)).Credentials.Identity.Name, "a1")
}
