package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// oldKeys caches what readers have lately needed of the retired generations.
type oldKeys struct {
	keys  [256]atomic.Pointer[oldKey] // These are indexed by the generation's last byte.
	pages [8]atomic.Pointer[keyPage]  // These are indexed by the last bits of the page's number.
}

// oldKey is a retired generation's key, unwrapped for reading.
type oldKey struct {
	generation proof.KeyGeneration
	*seal.MasterKey
}

// objectKey returns an object's key in a generation that this shard has kept.
func (l *Ledger) objectKey(object string, generation proof.KeyGeneration) (seal.ObjectKey, error) {
	s := l.state.Load()
	if generation == s.generation() {
		return s.active.ObjectKey(object), nil
	}
	slot := &l.oldKeys.keys[uint8(generation)]
	if old := slot.Load(); old != nil && old.generation == generation {
		return old.ObjectKey(object), nil
	}
	key, err := l.unwrapRetired(s, uint64(generation))
	if key == nil {
		return seal.ObjectKey{}, cmp.Or(err, fmt.Errorf("%w: key generation %d is missing", store.ErrCorrupt, generation))
	}
	slot.Store(&oldKey{generation, key})
	return key.ObjectKey(object), nil
}

// unwrapRetired returns a retired generation's key, or nil if the shard has not kept it.
func (l *Ledger) unwrapRetired(s *state, generation uint64) (*seal.MasterKey, error) {
	if generation <= lastUnpaged(s.ShardState) {
		wrapped, err := l.store.Value(keyName(generation))
		if wrapped == nil {
			return nil, err
		}
		return l.roots.Current().Unwrap(proof.KeyGeneration(generation), wrapped)
	}
	g, page, err := l.findRetired(s, generation)
	if g == nil {
		return nil, err
	}
	if page == nil {
		return l.roots.Current().Unwrap(proof.KeyGeneration(generation), g.Key)
	}
	pageKey, err := l.readPageKey(page.number)
	if err != nil {
		return nil, err
	}
	return l.roots.Current().UnwrapPaged(page.number, pageKey, g)
}

// IsRetiredKeys reports whether a stored value's name is that of a page, or of a single generation's key or rotation.
func IsRetiredKeys(name string) bool {
	kind, _, _ := strings.Cut(name, "/")
	return slices.Contains([]string{"keypage", "pagekey", "key", "tenure"}, kind)
}

// AuthenticKeys returns the parts of a stored value that prove to be as they were written: a page that matches its hash,
// and the keys that unwrap, each without the ID of its root key, which is not authenticated.
func AuthenticKeys(roots seal.RootKeys, name string, data []byte) (keys [][]byte) {
	if _, isPage := numberIn(name, pageFormat); isPage {
		if _, intact := pageBody(data); intact {
			return [][]byte{data}
		}
	}
	eachRootWrap(name, data, func(label proof.KeyGeneration, wrapped []byte) {
		if _, err := roots.Unwrap(label, wrapped); err == nil {
			keys = append(keys, wrapped[len(seal.RootOf(wrapped)):])
		}
	})
	return keys
}

// eachRootWrap passes on the keys in a stored value that are wrapped under a root key.
func eachRootWrap(name string, data []byte, visit func(label proof.KeyGeneration, wrapped []byte)) {
	if shard := StateIn(map[string][]byte{name: data}); shard.GetKeyring() != nil {
		k := shard.Keyring
		visit(0, k.Secret)
		visit(proof.KeyGeneration(k.Active), k.ActiveKey)
		visit(proof.KeyGeneration(k.Next), k.NextKey)
		for _, g := range retiredIn(shard) {
			visit(proof.KeyGeneration(g.Generation), g.Key)
		}
	} else if generation, isKey := numberIn(name, keyFormat); isKey {
		visit(proof.KeyGeneration(generation), data)
	} else if page, isKey := numberIn(name, pageKeyFormat); isKey {
		visit(seal.PageLabel(page), data)
	}
}

func numberIn(name, format string) (number uint64, matches bool) {
	_, err := fmt.Sscanf(name, format, &number)
	return number, err == nil
}
