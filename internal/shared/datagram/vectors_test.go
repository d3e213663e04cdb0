package datagram

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

var update = flag.Bool("update", false, "rewrite the vectors")

const vectorsFile = "../../../docs/internals/datagram-vectors.json"

func counting(first byte, n int) (b []byte) {
	for i := range n {
		b = append(b, first+byte(i))
	}
	return b
}

// TestDatagramVectors builds each datagram as docs/internals/protocol.md describes it, and compares that with the code and the file.
func TestDatagramVectors(t *testing.T) {
	keys, ticket, id := Keys{Up: [32]byte(counting(0, 32)), Down: [32]byte(counting(32, 32))}, counting(64, 120), Copy(counting(200, 11))
	h := Header{Tag: 0x0102030405060708, Date: time.Unix(0x6b49d200, 0), Signers: []uint64{0xa1a2a3a4a5a6a7a8}}
	tag := counting(1, 8)
	request, _ := (&pb.Request{Object: "config", Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: counting(0, 1100)}}}).MarshalVT()
	reply, _ := (&pb.Reply{Status: pb.Reply_BUSY, NeedsSize: 500}).MarshalVT()
	field := func(b []byte) []byte { return append([]byte{byte(len(b) >> 8), byte(len(b))}, b...) }
	part := func(key [32]byte, clear []byte, place byte, plain ...[]byte) []byte {
		aead, _ := chacha20poly1305.New(key[:])
		nonce := append(id[:], place)
		return aead.Seal(slices.Concat(clear, nonce), nonce, slices.Concat(plain...), clear)
	}
	outer, inner := slices.Concat([]byte{1}, field(ticket)), slices.Concat(tag, []byte{0x6b, 0x49, 0xd2, 0, 1, 0xa5, 0xa6, 0xa7, 0xa8})
	const room, padding = 1030, 36
	first := part(keys.Up, outer, 0x01, inner, field(request[:room]))
	second := part(keys.Up, outer, 0x11, inner, field(request[room:]), make([]byte, padding))
	answer, refusal := part(keys.Down, []byte{2}, 0x00, tag, field(reply)), slices.Concat([]byte{3}, ticket[:16])

	c, _ := NewClient(ticket, keys)
	sealed, _ := c.seal(nil, id, h, request, len(first)+len(second))
	sealedReply, _ := sealReply(nil, cipherOf(&keys.Down), id, h.Tag, reply, 0)
	if !bytes.Equal(sealed, slices.Concat(first, second)) || !bytes.Equal(sealedReply, answer) || !bytes.Equal(AppendRefusal(nil, first), refusal) {
		t.Error("the code does not follow the description")
	}

	x := hex.EncodeToString
	made, _ := json.MarshalIndent(map[string]any{
		"up_key": x(keys.Up[:]), "down_key": x(keys.Down[:]), "ticket": x(ticket), "random": x(id[:]), "tag": x(tag), "date": h.Date.Unix(),
		"signer": "a1a2a3a4a5a6a7a8", "request": x(request), "request_parts": []string{x(first), x(second)}, "request_padding": padding,
		"reply": x(reply), "reply_parts": []string{x(answer)}, "refusal": x(refusal),
	}, "", "  ")
	made = append(made, '\n')
	if *update {
		_ = os.WriteFile(vectorsFile, made, 0o644) // The read shows a failure.
	}
	if saved, err := os.ReadFile(vectorsFile); err != nil || !bytes.Equal(saved, made) {
		t.Errorf("%s differs from the code (%v)", vectorsFile, err)
	}
}
