package tpm

import (
	"errors"

	"github.com/google/go-tpm/tpm2/transport"
)

func open(string) (transport.TPMCloser, error) {
	return nil, errors.New("on Windows, only a program's own crypto.Signer can use a TPM")
}
