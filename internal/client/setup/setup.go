// Package setup holds a client's settings. It is internal so that the simulator can supply a clock,
// a network and a disk through options that users can't write.
package setup

import (
	"context"
	"crypto"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Client is what a client's options set. Zero fields mean the defaults.
type Client struct {
	Runtime host.Runtime
	// Network replaces mutual TLS over Dial.
	Network transport.Network
	Dial    transport.DialFunc
	// DialUDP makes the sockets for datagrams. If it is nil, every call goes over TLS.
	DialUDP transport.DialFunc
	// OnAnswer is told how each call's answer has come. It must not wait.
	OnAnswer func(byDatagram bool)
	// OnLease is told whenever a node says that it holds a watch without a connection. It must not wait.
	OnLease func()
	// Applicant goes with Network. It returns the network on which a key asks for a certificate. Without it, such a client does not renew.
	Applicant func(crypto.Signer) transport.Network
	// OnRenewal is told of each try to renew.
	OnRenewal func(expires time.Time, err error)
	// RenewalDir is where a renewed certificate goes in place of the state directory, if the profile is read-only.
	RenewalDir string
	// Dir replaces the directory at StateDir.
	Dir      host.Dir
	StateDir string
	// Intents replaces the directory for intents.
	Intents intent.Store
	// Compressed has every write compress its contents. Uncompressed forbids that, even if a write asks for it.
	Compressed, Uncompressed bool
	// PlainReads asks for contents in their plain form, so that a simulation has readers like those of earlier releases.
	PlainReads bool
	// Disowned is what the client knows of disowned nodes. If it is nil, NewPool sets it to what the state directory has.
	Disowned *knowledge.Disowned
	// SharedState replaces the directory with one that other clients of the cluster use too, and that the client never closes.
	SharedState *intent.Directory
	// Isolated makes the client share no checked signatures or certificates, addresses of nodes or limit on dials with the others
	// in its process. It is for a load that stands for separate appliances.
	Isolated bool
	// Place is where the client says that it runs. A simulated client says nothing by default.
	Place *pb.Place
	// Agent is the marker of the report of the agent whose client this is, or empty.
	Agent string
	// OwesReport, unless it is nil, reports whether that agent has news that it has failed to commit.
	OwesReport func() bool
	// Home replaces the state directory's memory of the node to dial first.
	Home link.HomeMemory
	// OnState is given the state directory, before its first use.
	OnState func(*intent.Directory)
	// OnPool is given the client's connections, and what verifies their replies.
	OnPool func(*link.Pool, *proof.Verifier)
	// OnRights is given the client's way to learn its rights.
	OnRights func(SeekRights)
	// OnFences is given the client's way to ask for a fence.
	OnFences func(FenceOf)
	// OnMarkers is given the client's way to make a report's marker.
	OnMarkers func(MarkerContents)
	// Told returns the epoch up to which calls on an object need no notice of a loss. It is for a program that can answer
	// only for its own objects, so AcknowledgeLoss then acknowledges nothing for the name.
	Told func(object string) uint32
	// DeletesOnce makes Delete give up, with ErrNotFound, if the object has no version or is deleted already.
	DeletesOnce bool
	// EagerMoves has the client ask to move to its leader after very few calls, so that a short simulation sees moves.
	EagerMoves bool
}

// FenceOf asks the shard for an object's fence.
type FenceOf func(ctx context.Context, object string) (proof.Writer, error)

// MarkerContents returns what the marker of a report on an object holds, if a reader of that object has made it.
type MarkerContents func(ctx context.Context, report, object string) ([]byte, error)

// SeekRights returns a client's identity. If its rights don't suffice for a name, it first tries to get more by a renewal.
type SeekRights func(ctx context.Context, suffice func(pki.Identity, string) bool, name string) *pki.Identity
