package adminrecord

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

const (
	format = pb.RecordFormat
	// maxObject has room for the whole access log of a cluster with millions of names.
	maxObject = 1 << 30
)

var errNewerFormat = errors.New("a later release has written to it: use that release")

// Entry is an entry that an admin has signed.
type Entry struct {
	*pb.RecordEntry
	Hash   []byte
	Author pki.Identity

	object []byte
}

// Mark names the entry, for a map.
func (e *Entry) Mark() *pb.RecordMark {
	return &pb.RecordMark{Series: e.Series, Number: e.Number, Hash: e.Hash}
}

// CA is the key of its author's CA.
func (e *Entry) CA() ed25519.PublicKey { return e.Ca }

const purpose = "ledgerlock admins' record"

// signEntry fills in the entry's author, and signs it.
func signEntry(e *pb.RecordEntry, admin *pki.Credentials) (*Entry, error) {
	if admin.Identity.Role != pki.Admin || admin.Key == nil {
		return nil, fmt.Errorf("only an admin can write the record, and not %s", admin.Identity)
	}
	e.Format, e.Nonce, e.TimeMs = format, []byte(rand.Text()), time.Now().UnixMilli()
	e.Certificate, e.Ca = admin.Certificate.Raw, admin.CA.Key()
	encoded, _ := e.MarshalVT() // These messages have no field that can fail to encode.
	hash := sha256.Sum256(encoded)
	signature, err := admin.SignFor(purpose, hash[:])
	if err != nil {
		return nil, err
	}
	object, _ := (&pb.SignedRecordEntry{Entry: encoded, Signature: signature}).MarshalVT()
	if len(object) > maxObject {
		return nil, fmt.Errorf("an entry of the record would take %d bytes, over the limit of %d", len(object), maxObject)
	}
	return &Entry{RecordEntry: e, Hash: hash[:], Author: admin.Identity, object: object}, nil
}

// parseEntry checks that an admin of the cluster has signed an object, under whatever CA that names.
func parseEntry(object []byte, cluster *pki.CA) (*Entry, error) {
	signed, e := new(pb.SignedRecordEntry), new(pb.RecordEntry)
	if signed.UnmarshalVTUnsafe(object) != nil || e.UnmarshalVTUnsafe(signed.Entry) != nil {
		return nil, errors.New("is no entry")
	}
	hash := sha256.Sum256(signed.Entry)
	cert, err := pki.CheckSigned(purpose, hash[:], signed.Signature, e.Certificate, e.Ca)
	if err != nil {
		return nil, err
	}
	author, err := pki.IdentityOf(cert)
	if err != nil || author.Role != pki.Admin || !cluster.Kindred(cert) {
		return nil, errors.New("is not from an admin of this cluster")
	}
	if e.Format > format {
		return nil, errNewerFormat
	}
	return &Entry{RecordEntry: e, Hash: hash[:], Author: author, object: object}, nil
}
