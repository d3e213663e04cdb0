// Package tpm keeps a client's P-256 key in a TPM 2.0.
//
// The key is a primary key of the owner's hierarchy, which the TPM derives from its own secret and from a random seed.
// So nothing is stored in the TPM, and the seed is of no use on any other machine. See journal/keys-in-a-tpm.md.
package tpm

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"
	"sync"

	"github.com/google/go-tpm/tpm2"
	"github.com/google/go-tpm/tpm2/transport"
)

const (
	// DefaultDevice is Linux's resource manager, which lets programs share the TPM.
	DefaultDevice = "/dev/tpmrm0"
	// BlockType is that of a key's PEM block, which holds the seed and then the public key, as an uncompressed point.
	BlockType    = "LEDGERLOCK TPM KEY"
	deviceHeader = "Device"
	seedSize     = 32
)

// Key is a crypto.Signer. It opens the TPM only while it signs.
type Key struct {
	device string
	seed   []byte
	public *ecdsa.PublicKey
}

// NewKey makes a key in the TPM at a path, which is a device or an emulator's socket.
func NewKey(device string) (*Key, error) {
	k := &Key{device: device, seed: make([]byte, seedSize)}
	rand.Read(k.seed)
	return k, k.use(func(_ transport.TPM, _ tpm2.NamedHandle, public *ecdsa.PublicKey) error {
		k.public = public
		return nil
	})
}

// Block is the key's stored form.
func (k *Key) Block() *pem.Block {
	point, _ := k.public.Bytes() // The key has been checked.
	return &pem.Block{Type: BlockType, Headers: map[string]string{deviceHeader: k.device}, Bytes: slices.Concat(k.seed, point)}
}

// Parse reads what Block returned. It does not need the TPM.
func Parse(block *pem.Block) (*Key, error) {
	public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), block.Bytes[min(seedSize, len(block.Bytes)):])
	if err != nil || block.Headers[deviceHeader] == "" {
		return nil, errors.New("its reference to a key in a TPM is damaged")
	}
	return &Key{block.Headers[deviceHeader], block.Bytes[:seedSize], public}, nil
}

// Public implements crypto.Signer.
func (k *Key) Public() crypto.PublicKey { return k.public }

// Sign implements crypto.Signer, for SHA-256.
func (k *Key) Sign(_ io.Reader, digest []byte, opts crypto.SignerOpts) (der []byte, err error) {
	if opts.HashFunc() != crypto.SHA256 {
		return nil, fmt.Errorf("a key in a TPM signs only SHA-256, not %s", opts.HashFunc())
	}
	err = k.use(func(chip transport.TPM, handle tpm2.NamedHandle, public *ecdsa.PublicKey) error {
		if !public.Equal(k.public) {
			return errors.New("it does not have this key: it has been cleared, or the key was made on another machine")
		}
		signed, err := tpm2.Sign{
			KeyHandle: handle, Digest: tpm2.TPM2BDigest{Buffer: digest}, Validation: tpm2.TPMTTKHashCheck{Tag: tpm2.TPMSTHashCheck},
		}.Execute(chip)
		if err != nil {
			return err
		}
		signature, err := signed.Signature.Signature.ECDSA()
		if err == nil {
			der, err = asn1.Marshal([]*big.Int{new(big.Int).SetBytes(signature.SignatureR.Buffer), new(big.Int).SetBytes(signature.SignatureS.Buffer)})
		}
		return err
	})
	return der, err
}

// Secret returns 32 bytes that only this TPM can work out, for one purpose. They are an HMAC under a second key from the same seed.
func (k *Key) Secret(purpose string) (secret []byte, err error) {
	err = k.withPrimary(k.hmacTemplate(), func(chip transport.TPM, made *tpm2.CreatePrimaryResponse) error {
		handle := tpm2.AuthHandle{Handle: made.ObjectHandle, Name: made.Name, Auth: tpm2.PasswordAuth(nil)}
		mac, err := tpm2.Hmac{Handle: handle, Buffer: tpm2.TPM2BMaxBuffer{Buffer: []byte(purpose)}, HashAlg: tpm2.TPMAlgSHA256}.Execute(chip)
		if err == nil {
			secret = mac.OutHMAC.Buffer
		}
		return err
	})
	return secret, err
}

// oneAtATime spares a TPM, which has room for very few keys.
var oneAtATime sync.Mutex

// use has the TPM derive the key, and forget it again.
func (k *Key) use(do func(transport.TPM, tpm2.NamedHandle, *ecdsa.PublicKey) error) error {
	return k.withPrimary(k.template(), func(chip transport.TPM, made *tpm2.CreatePrimaryResponse) error {
		public, err := publicKey(made.OutPublic)
		if err != nil {
			return err
		}
		return do(chip, tpm2.NamedHandle{Handle: made.ObjectHandle, Name: made.Name}, public)
	})
}

func (k *Key) withPrimary(template tpm2.TPMTPublic, do func(transport.TPM, *tpm2.CreatePrimaryResponse) error) (err error) {
	oneAtATime.Lock()
	defer oneAtATime.Unlock()
	defer func() {
		if err != nil {
			err = fmt.Errorf("the TPM at %s: %w", k.device, err)
		}
	}()
	chip, err := open(k.device)
	if err != nil {
		return err
	}
	defer chip.Close()
	k.flushLeftovers(chip)
	made, err := tpm2.CreatePrimary{PrimaryHandle: tpm2.TPMRHOwner, InPublic: tpm2.New2B(template)}.Execute(chip)
	if err != nil {
		return err
	}
	defer func() { _, _ = tpm2.FlushContext{FlushHandle: made.ObjectHandle}.Execute(chip) }() // Closing the resource manager does this too.
	return do(chip, made)
}

// flushLeftovers frees the copies of this key that killed processes have left in a TPM without a resource manager.
// Such a TPM serves one process at a time, so none is in use. A resource manager shows no other process's keys.
// If this fails, the next command says what is wrong.
func (k *Key) flushLeftovers(chip transport.TPM) {
	const firstTransient, most = uint32(tpm2.TPMHTTransient) << 24, 64
	if k.public == nil {
		return
	}
	listed, err := tpm2.GetCapability{Capability: tpm2.TPMCapHandles, Property: firstTransient, PropertyCount: most}.Execute(chip)
	if err != nil {
		return
	}
	handles, err := listed.CapabilityData.Data.Handles()
	if err != nil {
		return
	}
	for _, handle := range handles.Handle {
		loaded, err := tpm2.ReadPublic{ObjectHandle: handle}.Execute(chip)
		if err != nil {
			continue
		}
		if public, err := publicKey(loaded.OutPublic); err == nil && public.Equal(k.public) || k.isHMACKey(loaded.OutPublic) {
			_, _ = tpm2.FlushContext{FlushHandle: handle}.Execute(chip)
		}
	}
}

// template must never change, since the key is derived from it. NoDA keeps power cuts from locking the key out.
func (k *Key) template() tpm2.TPMTPublic {
	scheme := tpm2.NewTPMUAsymScheme(tpm2.TPMAlgECDSA, &tpm2.TPMSSigSchemeECDSA{HashAlg: tpm2.TPMAlgSHA256})
	return tpm2.TPMTPublic{
		Type: tpm2.TPMAlgECC, NameAlg: tpm2.TPMAlgSHA256,
		ObjectAttributes: tpm2.TPMAObject{FixedTPM: true, FixedParent: true, SensitiveDataOrigin: true, UserWithAuth: true, NoDA: true, SignEncrypt: true},
		Parameters: tpm2.NewTPMUPublicParms(tpm2.TPMAlgECC, &tpm2.TPMSECCParms{
			Scheme: tpm2.TPMTECCScheme{Scheme: tpm2.TPMAlgECDSA, Details: scheme}, CurveID: tpm2.TPMECCNistP256,
		}),
		Unique: tpm2.NewTPMUPublicID(tpm2.TPMAlgECC, &tpm2.TPMSECCPoint{X: tpm2.TPM2BECCParameter{Buffer: k.seed}}),
	}
}

// hmacPolicy marks the keys of Secret, so that a leftover can be told from other programs' keys. No session is ever run for it.
func (k *Key) hmacPolicy() []byte {
	sum := sha256.Sum256(k.seed)
	return sum[:]
}

func (k *Key) hmacTemplate() tpm2.TPMTPublic {
	scheme := tpm2.NewTPMUSchemeKeyedHash(tpm2.TPMAlgHMAC, &tpm2.TPMSSchemeHMAC{HashAlg: tpm2.TPMAlgSHA256})
	return tpm2.TPMTPublic{
		Type: tpm2.TPMAlgKeyedHash, NameAlg: tpm2.TPMAlgSHA256, ObjectAttributes: k.template().ObjectAttributes,
		AuthPolicy: tpm2.TPM2BDigest{Buffer: k.hmacPolicy()},
		Parameters: tpm2.NewTPMUPublicParms(tpm2.TPMAlgKeyedHash, &tpm2.TPMSKeyedHashParms{
			Scheme: tpm2.TPMTKeyedHashScheme{Scheme: tpm2.TPMAlgHMAC, Details: scheme},
		}),
		Unique: tpm2.NewTPMUPublicID(tpm2.TPMAlgKeyedHash, &tpm2.TPM2BDigest{Buffer: k.seed}),
	}
}

func (k *Key) isHMACKey(encoded tpm2.TPM2BPublic) bool {
	area, err := encoded.Contents()
	return err == nil && slices.Equal(area.AuthPolicy.Buffer, k.hmacPolicy())
}

func publicKey(encoded tpm2.TPM2BPublic) (*ecdsa.PublicKey, error) {
	area, err := encoded.Contents()
	if err != nil {
		return nil, err
	}
	parsed, err := tpm2.Pub(*area)
	key, ok := parsed.(*ecdsa.PublicKey)
	if !ok {
		return nil, errors.Join(errors.New("it has made no P-256 key"), err)
	}
	_, err = key.Bytes()
	return key, err
}
