package profile

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func newProfile(t testing.TB) *Profile {
	issuer, err := pki.NewIssuer(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := issuer.Issue(pki.Identity{Role: pki.Admin, Name: "line\nbreak"}, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	return &Profile{Credentials: credentials, Addresses: []string{"a.example:7000", "[::1]:7001"}, CAKey: issuer.Key}
}

func TestProfileLoadsAsPeopleSaveIt(t *testing.T) {
	saved := string(newProfile(t).Marshal())
	windows := strings.ReplaceAll(saved, "\n", "\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windows)
	for _, text := range []string{saved, windows, wide, strings.ReplaceAll(saved, "\n", "\n  "), "\ufeff" + windows, "\n\n" + strings.TrimSpace(saved)} {
		if p, err := Parse([]byte(text)); err != nil || string(p.Marshal()) != saved {
			t.Errorf("got %v for %.40q", err, text)
		}
	}
}

func TestBrokenProfileNamesLineAndCause(t *testing.T) {
	p, other := newProfile(t), newProfile(t)
	saved := string(p.Marshal())
	replace := func(old, with string) string { return strings.Replace(saved, old, with, 1) }
	key := string(KeyPEM(p.Credentials.Key))
	secret := strings.Split(key, "\n")[1]
	for _, test := range []struct{ text, want string }{
		{"", "format is missing"},
		{replace("format = 1", "format = 1\nkey_file = 'k'"), "line 3: key_file: the profile has a key too"},
		{replace("format = 1", "format = 2\nlater = true"), "it has format 2"},
		{replace("format = 1", "format = "), "line 2: "},
		{replace("format = 1", "format = '1'"), "line 2: the value must be a whole number"},
		{replace("format = 1", "format =\u00a01"), "line 2: it has a no-break space"},
		{replace("addresses", "adresses"), `line 3: unknown field "adresses"`},
		{replace(":7000", ""), `line 3: addresses: "a.example" is not host:port`},
		{replace(":7000", ":70000"), "is not host:port"},
		{replace("BEGIN CERTIFICATE", "BEGIN"), "line 4: ca: it holds no intact PEM"},
		{replace(secret, secret[4:]), "key: it is not an Ed25519 or P-256 key"},
		{replace(key, string(KeyPEM(other.Credentials.Key))), "the private key does not belong"},
		{replace(string(KeyPEM(p.CAKey)), key), "ca_key: it does not belong"},
		{replace(string(CertificatePEM(p.Credentials.CA.Certificate)), string(CertificatePEM(other.Credentials.CA.Certificate))), "not issued by cluster"},
		{saved[:strings.Index(saved, secret)+len(secret)], "line "},
	} {
		if _, err := Parse([]byte(test.text)); err == nil || !strings.Contains(err.Error(), test.want) || strings.Contains(err.Error(), secret[30:]) {
			t.Errorf("got %v, want an error about %q that shows no key", err, test.want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newProfile(f).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Parse(data)
		if err != nil {
			return
		}
		if again, err := Parse(p.Marshal()); err != nil || !bytes.Equal(again.Marshal(), p.Marshal()) {
			t.Fatalf("the profile does not survive being saved again: %v", err)
		}
	})
}
