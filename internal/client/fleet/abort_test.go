package fleet

import (
	"context"
	"errors"
	"iter"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// emptyCluster has no objects, and closes every ID that it is asked to resolve.
type emptyCluster struct {
	Client
	lookupErr error
}

func (emptyCluster) List(context.Context, string) iter.Seq2[Head, error] {
	return func(func(Head, error) bool) {}
}

func (emptyCluster) Resolve(context.Context, string, proof.ID) (Answer, error) {
	return Answer{State: Closed}, nil
}

func (c emptyCluster) Lookup(context.Context, string, proof.ID) (Answer, error) {
	return Answer{State: Unknown}, c.lookupErr
}

func TestAnAbortThatGetsNoAnswerDoesNotSayThatThereIsNoRollout(t *testing.T) {
	silence := errors.New("no node answers")
	for _, c := range []emptyCluster{{}, {lookupErr: silence}} {
		f := Fleet{Client: c, Runtime: host.Real, Identity: pki.Identity{Role: pki.Admin}}
		report, err := f.Abort(t.Context(), Query{ID: proof.NewID(time.Now())})
		must.Equal(t, report.Aborted, c == emptyCluster{})
		must.Equal(t, errors.Is(err, silence), !report.Aborted)
	}
}
