package seal

import "github.com/ledgerlock/ledgerlock/internal/shared/proof"

// ticketGeneration labels a wrapped ticket key, as issuerGeneration does the issuer's.
const ticketGeneration proof.KeyGeneration = issuerGeneration - 1

// NewTicketKey makes a key for tickets, and returns it wrapped under the root key with an ID.
func (roots RootKeys) NewTicketKey(id string) (wrapped []byte, _ error) {
	if err := roots.Require(id); err != nil {
		return nil, err
	}
	return roots.Named(id).NewWrapped(ticketGeneration), nil
}

// UnwrapTicketKey opens what NewTicketKey made.
func (roots RootKeys) UnwrapTicketKey(wrapped []byte) (secret [KeySize]byte, _ error) {
	if err := roots.Require(RootOf(wrapped)); err != nil {
		return secret, err
	}
	k, err := roots.unwrap(ticketGeneration, wrapped)
	copy(secret[:], k)
	return secret, err
}
