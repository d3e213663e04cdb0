package issuer

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A restore takes such a log for proof that the token was never used.
func TestATokenThatTheLogHasGonePastReplacesNobody(t *testing.T) {
	d := newDesk()
	old := must.Get(d.joins("a"))
	d.token = newKey()
	expires := d.now.Add(time.Minute).UnixMilli()
	d.Apply(&pb.AccessChange{Token: &pb.Token{
		Key: publicOf(d.token), Ca: d.ca.CA.Key(), Rights: register.TemplateOf(old.Identity), Uses: 1, ExpiresMs: expires, TermMs: 1000, Name: "a", Replaces: 1,
	}})
	d.Apply(&pb.AccessChange{TimeMs: expires + 1})
	must.Fail(t, failure(d.joins("a")), "expired")
	must.Get(d.renews(old))
}
