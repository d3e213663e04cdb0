package main

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// sealZeros returns a commit of a few hundred bytes, which unpack to 1 MiB.
func sealZeros(ctx context.Context, profile *ledgerlock.Profile) (*pb.Request, error) {
	pool := link.New(host.Real, transport.TLS{Credentials: profile.Credentials}, profile.Addresses, proof.NewVerifier(profile.Credentials.CA))
	defer pool.Close()
	reply, err := pool.Ask(ctx, &pb.Request{Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}})
	if err != nil {
		return nil, err
	}
	keys, err := seal.KeysOf(reply.Keys)
	id := proof.NewID(time.Now())
	t := &pb.Transaction{Id: id[:], Writer: &pb.Writer{Number: 1}}
	keys.SealCompressed(t, object, make([]byte, ledgerlock.MaxContents), new(seal.Scratch))
	return &pb.Request{Tag: 1, Object: object, Call: &pb.Request_Commit{Commit: t}}, err
}
