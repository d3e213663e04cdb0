package ledgerlock

import (
	"encoding/json"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestVerifyNoticesAFieldThatHasLeftItsObject(t *testing.T) {
	play(t, func(s *stage) {
		c, ca := s.client(), profile.CertificatePEM(s.issuer.CA.Certificate)
		reused := s.expect(Reused)(c.Put(s.ctx, object, []byte("b"), WithID(s.put(c, "a").ID)))
		for _, edit := range []struct{ from, field, to string }{
			{"receipt", "version", "receipt.version"}, {"receipt", "hash", "receipt.hash"}, {"rejected", "digest", ""},
		} {
			var fields map[string]any
			s.is(json.Unmarshal(must.Get(json.Marshal(reused)), &fields), nil)
			must.Get(Verify(must.Get(json.Marshal(fields)), ca))
			inner := fields[edit.from].(map[string]any)
			if edit.to != "" {
				fields[edit.to] = inner[edit.field]
			}
			delete(inner, edit.field)
			_, err := Verify(must.Get(json.Marshal(fields)), ca)
			s.is(err, ErrBadProof)
		}
	})
}
