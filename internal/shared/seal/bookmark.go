package seal

import (
	"crypto/cipher"
	"crypto/rand"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"
)

// SealBookmark encrypts a note that a shard gives to a caller, who may show it to any shard later. The receiver is the cluster's secret.
func (m *MasterKey) SealBookmark(note []byte) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSizeX, chacha20poly1305.NonceSizeX+len(note)+chacha20poly1305.Overhead)
	rand.Read(nonce)
	return m.bookmarks().Seal(nonce, nonce, note, nil)
}

// OpenBookmark returns the note.
func (m *MasterKey) OpenBookmark(sealed []byte) ([]byte, error) {
	if len(sealed) < chacha20poly1305.NonceSizeX {
		return nil, errors.New("the bookmark is cut short")
	}
	return m.bookmarks().Open(nil, sealed[:chacha20poly1305.NonceSizeX], sealed[chacha20poly1305.NonceSizeX:], nil)
}

// TagBookmark returns a keyed hash of a note, by which a caller can compare two that it can't read.
func (m *MasterKey) TagBookmark(note []byte) []byte {
	tag := m.macs.of([]byte("ledgerlock/1/bookmark-tag\x00"), note, "")
	return tag[:16]
}

// bookmarks has long nonces, since its key never rotates.
func (m *MasterKey) bookmarks() cipher.AEAD {
	k := m.macs.of([]byte("ledgerlock/1/bookmark\x00"), nil, "")
	c, _ := chacha20poly1305.NewX(k[:]) // Only the key's length could be wrong.
	return c
}
