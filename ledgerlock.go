// Package ledgerlock is the client of a Ledgerlock cluster: a commit authority that tells a caller,
// with proof, whether a change really happened.
//
// An object is a named chain of sealed versions. A write names its change with an [ID], and ends in a [Verdict]:
//
//	verdict, err := client.Put(ctx, "site/7/config", contents)
//	if err != nil {
//		return err // this call sent nothing
//	}
//	switch verdict.Outcome {
//	case ledgerlock.Committed: // proven
//	case ledgerlock.Closed: // proven never to commit
//	case ledgerlock.Reused: // the ID belongs to other contents
//	case ledgerlock.Unknown: // no proof yet: repeat the call WithID(verdict.ID), or Resolve it
//	}
//
// A write returns an error only if it sent nothing. A call keeps trying until its context ends,
// unless it meets an error that no other try could mend, such as [ErrDenied].
package ledgerlock

import (
	"context"
	"crypto"
	"errors"
	"net"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Limits, in bytes.
const (
	MaxContents   = proof.MaxContents
	MaxObjectName = proof.MaxObjectName
)

type (
	// ID names one change to one object. It is a UUIDv7, and has one verdict for ever.
	ID = proof.ID
	// Version counts an object's commits. An object with none is at version 0.
	Version = proof.Version
	// Hash is a SHA-256.
	Hash = proof.Hash
	// Head is the end of an object's chain: a Version and its Hash.
	Head = proof.Head
	// KeyGeneration numbers the cluster's keys, from 1.
	KeyGeneration = proof.KeyGeneration
	// WriterGeneration numbers an object's writer sessions, from 1.
	WriterGeneration uint64
	// Profile is an identity, and the Addresses of its cluster.
	Profile = profile.Profile
	// IntentStore keeps requests from before they are sent until they have a verdict. It has four methods,
	// which are called concurrently:
	//
	//	// Save stores a request in place of any other with that object and ID, and returns once it is durable.
	//	Save(ctx context.Context, object string, id ID, request []byte) error
	//	// Load returns the stored request, or nil.
	//	Load(ctx context.Context, object string, id ID) ([]byte, error)
	//	// Unsettled returns the IDs of an object's stored requests.
	//	Unsettled(ctx context.Context, object string) ([]ID, error)
	//	// Settle drops a request, if it is there. That need not be durable.
	//	Settle(object string, id ID)
	IntentStore = intent.Store
)

// Errors, and causes of an unknown verdict. Test for them with errors.Is.
var (
	// ErrNotFound means that the object, or that version of it, does not exist yet.
	ErrNotFound = errors.New("not found")
	// ErrDropped means that a retention has dropped a version's contents, or the version itself.
	ErrDropped = errors.New("the retention has dropped the contents")
	// ErrNoVerdict is the cause of a Lookup's Unknown. The ID may still commit.
	ErrNoVerdict = errors.New("the ID has no verdict yet")
	// ErrTooOld means that the ID is below its shard's floor. It can't commit now, but may have long ago.
	ErrTooOld = link.ErrTooOld
	// ErrFenced means that a later session has taken the object.
	ErrFenced = errors.New("the session has been fenced")
	// ErrDenied means that the profile does not allow the call.
	ErrDenied = link.ErrDenied
	// ErrInvalid means that the authority won't take the request as it is.
	ErrInvalid = link.ErrInvalid
	// ErrRolledBack means that a shard has lost a version that some client has proof of.
	ErrRolledBack = link.ErrRolledBack
	// ErrBadProof means that a proof doesn't verify, or is about something else.
	ErrBadProof = errors.New("bad proof")
	// ErrClientClosed ends the calls of a closed client.
	ErrClientClosed = link.ErrClosed
)

// ParseID reads an ID as its String method writes it.
func ParseID(text string) (ID, error) { return proof.ParseID(text) }

// LoadProfile reads a profile's file, as `ledgerlock enroll` writes it.
func LoadProfile(path string) (*Profile, error) { return profile.Load(path) }

// ParseProfile reads a profile from memory.
func ParseProfile(data []byte) (*Profile, error) { return profile.Parse(data) }

// LoadProfileWithKey is LoadProfile for a key that the caller holds, such as one in a TPM or an HSM. The key is Ed25519 or P-256,
// and must be the certificate's. It signs in each full TLS handshake, perhaps concurrently. The profile's own key or key_file is ignored.
func LoadProfileWithKey(path string, key crypto.Signer) (*Profile, error) {
	return profile.LoadWithKey(path, key)
}

// ParseProfileWithKey is LoadProfileWithKey for a profile in memory.
func ParseProfileWithKey(data []byte, key crypto.Signer) (*Profile, error) {
	return profile.ParseWithKey(data, key)
}

// Option changes a client's defaults.
type Option func(*setup.Client)

// WithStateDir sets the state directory. The default is one for the cluster and the identity,
// under $XDG_STATE_HOME/ledgerlock or ~/.local/state/ledgerlock.
func WithStateDir(dir string) Option { return func(s *setup.Client) { s.StateDir = dir } }

// WithIntentStore keeps intents in a store of the caller's. Unless a state directory is named too,
// the client uses none, and remembers heads only while it lives.
func WithIntentStore(store IntentStore) Option { return func(s *setup.Client) { s.Intents = store } }

// WithDialer replaces TCP. The client runs mutual TLS over what dial returns.
func WithDialer(dial func(ctx context.Context, address string) (net.Conn, error)) Option {
	return func(s *setup.Client) { s.Dial = dial }
}
