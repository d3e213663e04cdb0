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
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Limits, in bytes.
const (
	MaxContents   = proof.MaxContents
	MaxObjectName = proof.MaxObjectName
)

type (
	// ID names one change to one object. It is a UUIDv7, and has one verdict on that object, unless an admin accepts a loss.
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

// Join gets the profile of a new name, by a token from `ledgerlock token create`. The key is Ed25519 or P-256.
// Addresses, if there are any, replace the token's. Of the options, only [WithDialer] counts.
//
// With a token that replaces a name, the key must be new: the cluster can't tell most earlier keys, and would serve them again.
//
// Store the key durably first. After any error the name may have joined, and only this key can then have it.
// Calling Join again with that key is safe, and takes no second use. If the token has been revoked, use another with the same rights.
//
// The profile's Marshal method includes the key, unless that can't be exported. Then load it with [LoadProfileWithKey].
func Join(ctx context.Context, token, name string, key crypto.Signer, addresses []string, opts ...Option) (*Profile, error) {
	t, err := renewal.ParseToken(token)
	if err != nil {
		return nil, err
	}
	if key == nil {
		return nil, fmt.Errorf("%w: joining needs a key", ErrInvalid)
	}
	if len(addresses) > 0 {
		t.Addresses = addresses
	}
	s := setup.Apply(opts)
	joined, err := t.Join(ctx, s.Runtime, s.Applicant(key), name, key)
	if err != nil {
		return nil, err
	}
	return (&Profile{Credentials: joined, Addresses: t.Addresses}).ShareRenewal(), nil
}
