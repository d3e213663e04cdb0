package envelope

import (
	"bytes"
	"encoding/asn1"
	"encoding/base64"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A file that no rule fits is installed for everyone to read. This file finds those for which that may be an accident.

func errNeedsMode(name, why string) error {
	return fmt.Errorf("%q %s: say what its mode is to be, with the line \"secret %s\" or \"0644 %[3]s\" in %s", name, why, literal(name), ModesFile)
}

// readers is a set of the users, other than its owner, who can read something.
type readers uint8

const (
	group readers = 1 << iota
	others
	named // No ACL denies anyone.

	everyone = group | others | named
)

type unruledFile struct {
	name    string
	readers readers
}

// readersOf also notes that the umask allows them.
func (p *packer) readersOf(name string, info fs.FileInfo) (can readers, _ error) {
	needs := fs.FileMode(0o4)
	if info.IsDir() {
		needs = 0o5
	}
	if info.Mode()>>3&needs == needs {
		can |= group
	}
	if info.Mode()&needs == needs {
		can |= others
	}
	p.allowed |= can
	denies, err := host.ACLDenies(p.at(name), needs)
	if !denies {
		can |= named
	}
	return can, err
}

// checkReaders refuses a file that the source keeps from someone. A umask is no reason, and it closes everything alike.
func (p *packer) checkReaders() error {
	for _, f := range p.unruled {
		if (p.allowed|named)&^f.readers != 0 {
			return errNeedsMode(f.name, "is closed to other users, or its directory is, which git would not keep")
		}
	}
	if len(p.unruled) > 0 && (p.allowed|named)&^p.top != 0 {
		return fmt.Errorf("the directory is closed to other users, and %q would be open to them. If no file is secret, run chmod 755 on it, or put the line %q in %s. "+
			"Otherwise give the files their modes there, with a line such as \"secret *\"", p.unruled[0].name, openTop, ModesFile)
	}
	return nil
}

// keyArmor fits the first line of a key in PEM, and in the formats that imitate it. Only public keys say that they are.
var keyArmor = regexp.MustCompile(`BEGIN (?:-?[ -,.-~])*(?:(?:KEY|SECRET)(?:-?[ -,.-~])*| key(?: V1)?) ?---`)

// encodedArmor fits PEM in base64, as Kubernetes keeps it.
var encodedArmor = regexp.MustCompile(`LS0tLS1CRUdJTi[\w+/]+`)

// keySigns fit the other formats of private keys. Each begins with a literal, which keeps the search quick.
var keySigns = []*regexp.Regexp{
	regexp.MustCompile(`PuTTY-User-Key-File-\d`),
	regexp.MustCompile(`SSH PRIVATE KEY FILE FORMAT`),
	regexp.MustCompile(`AGE-SECRET-KEY-\w`),
	regexp.MustCompile(`Pr(?:ivate|eshared)Key\s*=\s*[\w+/]{43}=`), // WireGuard
	regexp.MustCompile(`private-key=[\w+/]{43}=`),                  // NetworkManager
	regexp.MustCompile(`algorithm hmac-\w+;\s*secret "`),           // TSIG
	regexp.MustCompile(`Private-key-format: v`),                    // DNSSEC
	regexp.MustCompile(`untrusted comment: .*secret key`),          // minisign and signify
	regexp.MustCompile(`== ed25519v1-secret`),                      // Tor
	regexp.MustCompile(`client-key-data"?: *"?\w`),                 // Kubernetes
	regexp.MustCompile(`"kty"[^}]*"[dk]"\s*:`),                     // JWK
	regexp.MustCompile(`"[dk]"\s*:[^}]*"kty"`),
}

// keyOIDs mark a private key in PKCS #12, plain or encrypted, and in a Java key store.
var keyOIDs = [][]byte{
	[]byte("\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01\x01"),
	[]byte("\x06\x0b\x2a\x86\x48\x86\xf7\x0d\x01\x0c\x0a\x01\x02"),
	[]byte("\x06\x0a\x2b\x06\x01\x04\x01\x2a\x02\x11\x01\x01"),
}

func holdsPrivateKey(data []byte) bool {
	if isDERKey(data) || slices.ContainsFunc(keyOIDs, func(oid []byte) bool { return bytes.Contains(data, oid) }) {
		return true
	}
	text := profile.Text(data)
	for _, encoded := range encodedArmor.FindAll(text, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(string(encoded[:len(encoded)/4*4])) // It gives what comes before any error.
		text = append(append(text, '\n'), decoded...)
	}
	isPrivate := func(armor []byte) bool {
		return !bytes.Contains(armor, []byte("PUBLIC")) || bytes.Contains(armor, []byte("PRIVATE"))
	}
	return slices.ContainsFunc(keyArmor.FindAll(text, -1), isPrivate) || slices.ContainsFunc(keySigns, func(sign *regexp.Regexp) bool { return sign.Match(text) })
}

// isDERKey goes by the shape of the first two fields, so that it needs to know no algorithm.
func isDERKey(data []byte) bool {
	var fields []asn1.RawValue
	if _, err := asn1.Unmarshal(data, &fields); err != nil || len(fields) < 2 {
		return false
	}
	hasVersion := fields[0].Tag == asn1.TagInteger && len(fields[0].Bytes) == 1 && fields[0].Bytes[0] <= 1 // PKCS #1, PKCS #8 and SEC 1
	isEncrypted := len(fields) == 2 && fields[0].Tag == asn1.TagSequence && fields[1].Tag == asn1.TagOctetString
	return hasVersion || isEncrypted
}
