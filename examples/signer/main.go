// Signer commits with a key that the library can use but not read, as with a key in an HSM.
//
//	LEDGERLOCK_PROFILE=dev/admin.toml go run ./examples/signer
//
// Output, the first time:
//
//	committed, and the device has signed: true
package main

import (
	"context"
	"crypto"
	"fmt"
	"io"
	"log"
	"os"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// device stands for the crypto.Signer that a PKCS #11 or TPM library returns. To get such a key its profile,
// pass it to x509.CreateCertificateRequest, and the request to "ledgerlock enroll --request".
type device struct {
	crypto.Signer
	used atomic.Bool
}

func (d *device) Sign(random io.Reader, digest []byte, opts crypto.SignerOpts) ([]byte, error) {
	d.used.Store(true)
	return d.Signer.Sign(random, digest, opts)
}

func main() {
	path := os.Getenv("LEDGERLOCK_PROFILE")
	plain, err := ledgerlock.LoadProfile(path) // This example has no real device, so it borrows the profile's key.
	if err == nil {
		err = run(path, &device{Signer: plain.Credentials.Key})
	}
	if err != nil {
		log.Fatal(err)
	}
}

func run(path string, key *device) error {
	profile, err := ledgerlock.LoadProfileWithKey(path, key)
	if err != nil {
		return err
	}
	client, err := ledgerlock.New(profile)
	if err != nil {
		return err
	}
	defer client.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	verdict, err := client.Put(ctx, "examples/signer", []byte("mtu = 9000"))
	if err == nil {
		fmt.Printf("%s, and the device has signed: %t\n", verdict.Outcome, key.used.Load())
	}
	return err
}
