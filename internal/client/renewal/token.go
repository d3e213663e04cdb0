package renewal

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// tokenMark starts a token's text, and has its format. A pb.TokenSecret and its CRC-32 follow, in base64url.
const tokenMark = "llt1_"

// Token is the secret with which appliances join.
type Token struct {
	Key ed25519.PrivateKey
	// CA is the key by which an appliance knows the cluster.
	CA        ed25519.PublicKey
	Addresses []string
	// Disowned names the removed nodes that may pose as the cluster.
	Disowned []string
	// Replaces is the number of the revocation that a join makes, or 0 if the token replaces nobody.
	Replaces uint64
}

// NewToken makes a secret for a CA's cluster.
func NewToken(ca ed25519.PublicKey, addresses []string) Token {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return Token{Key: ed25519.NewKeyFromSeed(seed), CA: ca, Addresses: addresses}
}

// Public is all of the key that the cluster gets.
func (t Token) Public() ed25519.PublicKey { return t.Key.Public().(ed25519.PublicKey) }

// Text encodes the token, secret included.
func (t Token) Text() string {
	secret := &pb.TokenSecret{Seed: t.Key.Seed(), Ca: t.CA, Addresses: t.Addresses, Disowned: t.Disowned, Replaces: t.Replaces}
	data, _ := secret.MarshalVT() // It has no field that can fail.
	return tokenMark + base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseToken reads what Text wrote, even if it has been wrapped over lines. Its errors quote nothing.
func ParseToken(text string) (Token, error) {
	encoded, marked := strings.CutPrefix(strings.Join(strings.Fields(text), ""), tokenMark)
	if !marked {
		return Token{}, fmt.Errorf("%w: that is not a token, which starts with %s", link.ErrInvalid, tokenMark)
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	secret, end := new(pb.TokenSecret), len(data)-crc32.Size
	if err != nil || end < 0 || binary.BigEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) || secret.UnmarshalVT(data[:end]) != nil ||
		len(secret.Seed) != ed25519.SeedSize || len(secret.Ca) != ed25519.PublicKeySize || len(secret.Addresses) == 0 {
		return Token{}, fmt.Errorf("%w: the token is cut short, or mistyped", link.ErrInvalid)
	}
	return Token{ed25519.NewKeyFromSeed(secret.Seed), secret.Ca, secret.Addresses, secret.Disowned, secret.Replaces}, nil
}

// Join gets a certificate for a name and a key, on a network on which that key is the applicant's. It tries until it is refused, or ctx ends.
func (t Token) Join(ctx context.Context, rt host.Runtime, network transport.Network, name string, key crypto.Signer) (*pki.Credentials, error) {
	if err := errors.Join(register.CheckJoinedName(name), pki.CheckKey(pki.Client, key.Public())); err != nil {
		return nil, fmt.Errorf("%w: %w", link.ErrInvalid, err)
	}
	a := applicant{rt: rt, network: network, name: name, key: key, check: func(ca *pki.CA, stream transport.Stream) error {
		switch node := transport.NodeName(stream); {
		case slices.Contains(t.Disowned, node):
			return fmt.Errorf("it is that of %s, which has been removed from the cluster", node)
		case ca.Key().Equal(t.CA):
			return nil
		case ca.Former.Equal(t.CA):
			return errors.New("it says that the CA has been replaced, which ends every token")
		}
		return errors.New("it is not the cluster that the token is for")
	}}
	application := &pb.Application{Name: name, Token: t.Public(), Signature: pki.SignJoin(t.Key, t.CA, name, key.Public())}
	first := host.Random() % uint64(len(t.Addresses))
	var failure error
	for tries := 0; ; tries++ {
		joined, err := a.applyAtAny(ctx, slices.Concat(t.Addresses[first:], t.Addresses[:first]), application, tries)
		if err == nil || isFinal(err) {
			return joined, err
		}
		if failure == nil || ctx.Err() == nil { // A try that was cut short says less.
			failure = err
		}
		if !host.Sleep(ctx, rt, link.Backoff(tries+5)) {
			return nil, fmt.Errorf("%w: %w", failure, context.Cause(ctx))
		}
	}
}

var tokenInText = regexp.MustCompile(tokenMark + `[\w-]{20,}`)

// HideTokens takes the secret out of each token in a text, even of one that is cut short.
func HideTokens(text string) string { return tokenInText.ReplaceAllString(text, tokenMark+"...") }
