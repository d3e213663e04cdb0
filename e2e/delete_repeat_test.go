package e2e

import (
	"context"
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// requestCatcher is an empty intent store that keeps a request from being sent.
type requestCatcher struct{ request []byte }

func (s *requestCatcher) Save(_ context.Context, _ string, _ ledgerlock.ID, request []byte) error {
	s.request = append(s.request[:0], request...)
	return errors.New("caught")
}

func (*requestCatcher) Load(context.Context, string, ledgerlock.ID) ([]byte, error) { return nil, nil }
func (*requestCatcher) Unsettled(context.Context, string) ([]ledgerlock.ID, error)  { return nil, nil }
func (*requestCatcher) Settle(string, ledgerlock.ID)                                {}

func TestALostDeletionGetsItsVerdictAfterAnotherHasDeletedTheObject(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	other, cluster := c.admin(), c.AdminProfile().Credentials.CA.Cluster
	for _, object := range []string{"sound", "damaged"} {
		other.put(object, "one")
		sh, catcher := c.admin(), new(requestCatcher)
		client := newClient(t, c.AdminProfile(), ledgerlock.WithIntentStore(catcher))
		id := must(client.NewID(patient(t)))
		if _, err := client.Delete(patient(t), object, ledgerlock.WithID(id)); catcher.request == nil {
			t.Fatalf("no request was made: %v", err)
		}
		if object == "damaged" {
			catcher.request = cluster[:] // The directory keeps this in place of a damaged request.
		}

		// This is what a line with --id leaves behind if its request is lost.
		state := intent.New(host.Real, cluster, func() (host.Dir, error) { return host.OpenDir(sh.state) })
		check(t, state.Save(patient(t), object, id, catcher.request))
		check(t, state.Close())

		other.run(ok, "delete", object)
		for range 2 { // The second line has no intent.
			sh.run(closed, "delete", object, "--id", id.String())
		}
		other.run(closed, "lookup", object, id.String())
		other.isAt(object, 2)
	}
}
