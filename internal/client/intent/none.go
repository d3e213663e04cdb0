package intent

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// None is a Store that keeps nothing. It is for a caller that can settle its requests without their intents.
type None struct{}

func (None) Save(context.Context, string, proof.ID, []byte) error   { return nil }
func (None) Load(context.Context, string, proof.ID) ([]byte, error) { return nil, nil }
func (None) Unsettled(context.Context, string) ([]proof.ID, error)  { return nil, nil }
func (None) Settle(string, proof.ID)                                {}
