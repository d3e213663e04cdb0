//go:build !windows

package tpm

import (
	"crypto"
	"crypto/ecdsa"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/google/go-tpm/tpm2"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// startEmulator returns the socket of a TPM that has no resource manager.
func startEmulator(t *testing.T) string {
	if testing.Short() {
		t.Skip("it needs swtpm")
	}
	dir := must.Get(os.MkdirTemp("", "tpm")) // A socket's path must be short.
	socket := filepath.Join(dir, "socket")
	emulator := exec.CommandContext(t.Context(), "swtpm", "socket", "--tpm2", "--tpmstate", "dir="+dir,
		"--server", "type=unixio,path="+socket, "--flags", "not-need-init,startup-clear")
	must.Do(emulator.Start())
	t.Cleanup(func() { _, _ = emulator.Wait(), os.RemoveAll(dir) })
	for end := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, err := NewKey(socket); err == nil {
			return socket
		} else if time.Now().After(end) {
			t.Fatal(err)
		}
	}
}

// leave does what a process does that is killed while it signs.
func (k *Key) leave() error {
	chip := must.Get(open(k.device))
	defer chip.Close()
	_, err := tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHOwner, InPublic: tpm2.New2B(k.template())}.Execute(chip)
	return err
}

func TestAKeyFreesTheCopiesThatKilledSignersHaveLeftAndNoOtherKey(t *testing.T) {
	socket := startEmulator(t)
	key, other, digest := must.Get(NewKey(socket)), must.Get(NewKey(socket)), make([]byte, 32)
	must.Do(other.leave())
	fill := func() (room int) {
		for key.leave() == nil {
			room++
		}
		return room
	}
	room := fill()
	must.Equal(t, ecdsa.VerifyASN1(key.public, digest, must.Get(key.Sign(nil, digest, crypto.SHA256))), true)
	must.Equal(t, fill(), room)
}

func TestOnlyItsOwnTPMAndSeedGiveAKeysSecret(t *testing.T) {
	socket := startEmulator(t)
	key, other := must.Get(NewKey(socket)), must.Get(NewKey(socket))
	secret := string(must.Get(key.Secret("one")))
	must.Equal(t, len(secret), 32)
	for range 5 { // Killed processes leave more copies than the TPM has room for.
		chip := must.Get(open(socket))
		_, _ = tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHOwner, InPublic: tpm2.New2B(key.hmacTemplate())}.Execute(chip)
		must.Do(chip.Close())
	}
	copied := must.Get(Parse(key.Block()))
	must.Equal(t, string(must.Get(copied.Secret("one"))), secret)
	copied.device = startEmulator(t)
	for _, differs := range [][]byte{must.Get(key.Secret("two")), must.Get(other.Secret("one")), must.Get(copied.Secret("one"))} {
		must.Equal(t, string(differs) == secret, false)
	}
}
