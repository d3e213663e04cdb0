package seal

import (
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Retired generations are kept in pages. The keys in a page are wrapped under a page key, and only that is wrapped under the root key.
// A page is never added to, so a page key that has leaked with an old disk opens only what that disk held. See journal/kept-keys.md.

// PageLabel stands in place of a generation wherever a page's key is wrapped or unwrapped. No generation is that high.
func PageLabel(page uint64) proof.KeyGeneration { return proof.KeyGeneration(1<<63 | page) }

// ClosePage wraps the keys of a page's generations under a new page key, in place of their root key, and returns the page key
// wrapped under that root key. Every replica gets the same bytes, since the page key derives from all the keys that it protects.
func (roots RootKeys) ClosePage(page uint64, generations []*pb.RetiredGeneration) ([]byte, error) {
	id := RootOf(generations[0].Key)
	if err := roots.Require(id); err != nil {
		return nil, fmt.Errorf("this node can't wrap key generation %d: %w", generations[0].Generation, err)
	}
	var keys []byte
	for _, g := range generations {
		k, err := roots.unwrap(proof.KeyGeneration(g.Generation), g.Key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, k...)
	}
	root := roots.Named(id)[0]
	derived, err := hkdf.Key(sha256.New, keys, root[:], "ledgerlock/1/page-key", KeySize+chacha20poly1305.NonceSize)
	if err != nil {
		return nil, err
	}
	pageKey, nonce := derived[:KeySize], derived[KeySize:]
	for i, g := range generations {
		own := slices.Clone(g.Key[rootIDSize:][:chacha20poly1305.NonceSize]) // This nonce is random, and is only ever used for this one key.
		g.Key = encrypt(own, key(pageKey), keys[i*KeySize:][:KeySize], masterLabel(proof.KeyGeneration(g.Generation)))
	}
	return root.wrap(nonce, PageLabel(page), pageKey), nil
}

// UnwrapPaged opens the key of a generation in a page, given the wrapped key that ClosePage returned.
func (roots RootKeys) UnwrapPaged(page uint64, wrappedPageKey []byte, g *pb.RetiredGeneration) (*MasterKey, error) {
	pageKey, err := roots.unwrap(PageLabel(page), wrappedPageKey)
	if err != nil {
		return nil, fmt.Errorf("the page of key generation %d does not open: %w", g.Generation, err)
	}
	k, err := decrypt(nil, key(pageKey), g.Key, masterLabel(proof.KeyGeneration(g.Generation)))
	if err != nil || len(k) != KeySize {
		return nil, fmt.Errorf("its page's key does not unwrap key generation %d", g.Generation)
	}
	return &MasterKey{newMACs(k)}, nil
}
