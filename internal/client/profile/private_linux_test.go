package profile

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Every user can read this file, and not even root can change its mode, as with a secret that is mounted read-only.
func TestAKeyThatCannotBeMadePrivateIsRefused(t *testing.T) {
	_, err := ParseSecret("/proc/self/status", func(data []byte) ([]byte, error) { return data, nil })
	must.Fail(t, err, "open to every user")
}
