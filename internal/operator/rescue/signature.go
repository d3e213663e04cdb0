package rescue

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"io"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// The admin who takes a backup signs its manifest. A node can't: a salvage is taken while nodes serve nothing, a combination is made offline,
// and a node seals any hash that an archiver asks it to.

// SignerOf returns the admin who has signed a manifest that was loaded, if any has. It does not judge that one's CA.
func SignerOf(b *pb.Backup) (_ pki.Identity, signed bool) {
	cert, err := x509.ParseCertificate(b.GetSignature().GetCertificate())
	if err != nil {
		return pki.Identity{}, false
	}
	who, err := pki.IdentityOf(cert)
	return who, err == nil && who.Role == pki.Admin
}

// JudgeSignature says why nothing shows that a backup is genuine, or returns nothing. The record may have no entries.
// Suspect is set unless the cluster's past explains that: a release that signed nothing, or a CA that has since been replaced.
func JudgeSignature(b *pb.Backup, ca *pki.CA, record *adminrecord.State) (doubt string, suspect bool) {
	signer, signed := SignerOf(b)
	key := ed25519.PublicKey(b.GetSignature().GetCa())
	switch {
	case !signed:
		return "no admin has signed the backup", b.Map.RecordPlace() != "" || record.Origin == pb.RecordEntry_INIT
	case !key.Equal(ca.Key()):
		known := key.Equal(ca.Former) || slices.ContainsFunc(record.CAs, func(other ed25519.PublicKey) bool { return other.Equal(key) })
		return "the backup was signed under another CA than this profile's", !known
	case record.Revokes(signer):
		return fmt.Sprintf("the backup was signed by %s, who has been revoked", signer), false
	}
	return "", false
}

// ErrSuspect refuses a backup that JudgeSignature suspects.
func ErrSuspect(doubt string) error {
	return fmt.Errorf("%s, so it may be forged. If you know where it has been, add --trust-unsigned", doubt)
}

// isSignedUnder reports whether an admin of a CA has signed the manifest, and the parts are still those that it names.
func (l loaded) isSignedUnder(ca *pki.CA) bool {
	_, signed := SignerOf(l.Backup)
	return signed && bytes.Equal(l.Signature.Ca, ca.Key()) && !slices.ContainsFunc(l.Parts, func(part *pb.Part) bool {
		file, err := l.dir.Read(backup.PartName(part.Shard.Id))
		if err != nil {
			return true
		}
		defer file.Close()
		digest := sha256.New()
		_, err = io.Copy(digest, file)
		return err != nil || !bytes.Equal(digest.Sum(nil), part.Sha256)
	})
}
