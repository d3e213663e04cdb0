package setup

import (
	"crypto"
	"crypto/cipher"
	"crypto/rand"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A ticket is a credential. So its file is encrypted under a secret that only the client's private key gives, wherever that is kept,
// and a copy of the state directory is of no use without it. If the key gives no secret, the ticket is not saved.
//
//	file = nonce ‖ XChaCha20-Poly1305(secret, ticket, additional data = the binding)
//
// A file that does not open counts as none, and costs a handshake. So a later layout needs only another purpose.
const ticketPurpose = "ledgerlock saved ticket 1"

// ticketFile implements link.TicketStore. One goroutine at a time uses it.
type ticketFile struct {
	dir  renewal.StateDir
	name string
	key  func() crypto.Signer

	// cipher is from the key with this public half. It is nil until it is needed, since a TPM is slow.
	cipher cipher.AEAD
	public crypto.PublicKey
}

// ticketStoreOf returns nil if the client has no state directory of its own.
func (s *Client) ticketStoreOf(own *pki.Credentials) link.TicketStore {
	dir := s.stateDirOf(own)
	if dir == nil || s.SharedState != nil {
		return nil
	}
	return &ticketFile{dir: dir, name: "ticket-" + pki.KeyID([]byte(own.Identity.Name)), key: func() crypto.Signer { return own.Current().Key }}
}

func (f *ticketFile) unlock() bool {
	key := f.key()
	if key == nil {
		return false
	}
	if f.cipher != nil && pki.SameKey(f.public, key.Public()) {
		return true
	}
	secret, err := profile.SecretOf(key, ticketPurpose)
	if err == nil {
		f.public = key.Public()
		f.cipher, err = chacha20poly1305.NewX(secret)
	}
	return err == nil
}

func (f *ticketFile) Load(binding []byte) []byte {
	dir, err := f.dir(false)
	if err != nil {
		return nil
	}
	const nonceSize = chacha20poly1305.NonceSizeX
	sealed, err := host.ReadFile(dir, f.name)
	if err != nil || len(sealed) < nonceSize || !f.unlock() {
		return nil
	}
	data, _ := f.cipher.Open(nil, sealed[:nonceSize], sealed[nonceSize:], binding)
	return data
}

func (f *ticketFile) Save(binding, data []byte) {
	dir, err := f.dir(data != nil)
	switch {
	case err != nil:
	case data == nil || !f.unlock():
		_ = dir.Remove(f.name)
	default:
		nonce := make([]byte, chacha20poly1305.NonceSizeX)
		rand.Read(nonce)
		_ = host.WriteUsersFile(dir, f.name, f.name+"."+rand.Text(), f.cipher.Seal(nonce, nonce, data, binding))
	}
}
