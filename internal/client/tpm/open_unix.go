//go:build !windows

package tpm

import (
	"github.com/google/go-tpm/tpm2/transport"
	"github.com/google/go-tpm/tpmutil"
)

func open(device string) (transport.TPMCloser, error) {
	stream, err := tpmutil.OpenTPM(device)
	return transport.FromReadWriteCloser(stream), err
}
