package gateway

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A port speaks only TLS, with a certificate that callers pin. Any user can take the port while the gateway is down,
// but lacks the key, and so gets no request and can make up no answer.

const commonName = "ledgerlock gateway "

// lockCertificates keeps gateways that start together from each making a key.
func lockCertificates(dir host.Dir) (io.Closer, error) {
	for tries := 0; ; tries++ {
		if lock, err := dir.LockNumber("gateway", 0); !errors.Is(err, host.ErrLocked) || tries == 1000 {
			return lock, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// keptCertificate returns the key and certificate in a file of the state directory, which it makes if there is none.
func keptCertificate(dir host.Dir, name string, ip net.IP) (certificate tls.Certificate, _ error) {
	path := filepath.Join(dir.String(), name)
	text, err := readChecked(path, checkPrivate)
	if errors.Is(err, fs.ErrNotExist) {
		if text, err = newCertificate(ip); err == nil {
			err = host.WriteFile(dir, name, text)
		}
	}
	if err != nil {
		return certificate, err
	}
	if certificate, err = tls.X509KeyPair(text, text); err != nil {
		err = fmt.Errorf("%s is damaged. Remove it, and the gateway makes a new certificate, which its callers then need: %w", path, err)
	}
	return certificate, err
}

// newCertificate returns a new key and its self-signed certificate, in PEM. That never expires, and can issue no other.
func newCertificate(ip net.IP) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // Every HTTP client knows this curve.
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName + rand.Text()}, DNSNames: []string{"localhost"}, IPAddresses: []net.IP{ip},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, BasicConstraintsValid: true,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	return slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), certificatePEM(certificate)), err
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// publish writes the certificate for callers, unless the file has it. It replaces nothing but another certificate.
func publish(path string, certificate tls.Certificate) error {
	text := certificatePEM(certificate.Certificate[0])
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		old, err := readChecked(path, checkUnwritable)
		if err != nil || slices.Equal(old, text) {
			return err
		}
		if block, rest := pem.Decode(old); block == nil || len(rest) > 0 || !isAGateways(block.Bytes) {
			return fmt.Errorf("%s holds something other than a gateway's certificate", path)
		}
	} else if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a plain file", path)
	}
	if err := host.WriteFile(host.DirAt(filepath.Dir(path)), filepath.Base(path), text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644)
}

func isAGateways(der []byte) bool {
	certificate, err := x509.ParseCertificate(der)
	return err == nil && strings.HasPrefix(certificate.Subject.CommonName, commonName)
}
