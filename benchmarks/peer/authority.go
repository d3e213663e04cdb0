package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// These files, in a cluster's directory, each hold a certificate and its key. They protect nothing, and go with the cluster.
const authorityFile, serverFile = "authority.pem", "server.pem"

// rootFile holds the authority's certificate alone.
const rootFile = "ca.pem"

// An authority issues the certificates of one cluster and its fleet.
type authority struct {
	tls.Certificate
	roots *x509.CertPool
}

// createAuthority writes the two files.
func createAuthority(dir string) error {
	ca, err := issue(nil, "authority", &x509.Certificate{IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign})
	if err != nil {
		return err
	}
	server, err := issue(&ca, "server", &x509.Certificate{IPAddresses: []net.IP{net.ParseIP(loopback)}})
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(dir, rootFile), certificatePEM(ca), readableByServers),
		writePair(filepath.Join(dir, authorityFile), ca), writePair(filepath.Join(dir, serverFile), server))
}

// issue makes a key and its certificate. Without an issuer, the key signs that itself.
func issue(issuer *tls.Certificate, name string, template *x509.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template.Subject, template.NotBefore, template.NotAfter = pkix.Name{CommonName: name}, time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func certificatePEM(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}

func writePair(path string, pair tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(certificatePEM(pair), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), readableByServers)
}

func loadPair(path string) (tls.Certificate, error) { return tls.LoadX509KeyPair(path, path) }

func loadAuthority(dir string) (*authority, error) {
	pair, err := loadPair(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, err
	}
	a := &authority{pair, x509.NewCertPool()}
	a.roots.AddCert(pair.Leaf)
	return a, nil
}

// clientConfig enrolls a client with a key of its own.
func (a *authority) clientConfig(name string) (*tls.Config, error) {
	pair, err := issue(&a.Certificate, name, &x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{pair}, RootCAs: a.roots, ServerName: loopback,
		CurvePreferences:            []tls.CurveID{tls.X25519}, // This shortens the setup, and a cold commit.
		DynamicRecordSizingDisabled: true,                      // So a commit is one record.
	}, err
}

// quietDialer sends no keep-alives, which the servers would have to answer.
var quietDialer = &net.Dialer{KeepAlive: -1}

func dialTLS(ctx context.Context, address string, config *tls.Config) (net.Conn, error) {
	dialer := quietDialer
	if *cold { // Closed connections keep their ports for a minute.
		dialer = load.DialerFor("tcp", address)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: config}).DialContext(ctx, "tcp", address)
}
