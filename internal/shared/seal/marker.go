package seal

import "github.com/ledgerlock/ledgerlock/internal/shared/proof"

// MarkerContents returns what the marker of a report on the secret's object holds. No change has the zero ID.
func (s ObjectSecret) MarkerContents(report, object string) []byte {
	return proof.MarkerContents(object, s.Salt(object, proof.ID{}).Digest([]byte(report)))
}
