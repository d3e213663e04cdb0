package datagram

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

var (
	testCA   = ed25519.PublicKey(bytes.Repeat([]byte{7}, ed25519.PublicKeySize))
	testKey  = NewTicketKey(0x01020304, [32]byte{1}, testCA)
	testKeys = Keys{Up: [32]byte{2}, Down: [32]byte{3}}
	testDate = time.Unix(1_800_000_000, 0)
	testWho  = pki.Identity{Role: pki.Client, Name: "appliance-17", Write: []string{"sites/17/"}, Expires: testDate.Add(time.Hour), Recorded: true}
)

func testClient(t testing.TB, who pki.Identity) *Client {
	t.Helper()
	ticket, err := testKey.seal(TicketID{1, 2, 3, 4, 5}, testKeys, &who, testDate)
	if err != nil {
		t.Fatal(err)
	}
	c, err := NewClient(ticket, testKeys)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEverySizeComesThroughInAnyOrder(t *testing.T) {
	c, random := testClient(t, testWho), rand.NewChaCha8([32]byte{})
	h, pick := Header{Tag: 9, Date: testDate, Signers: []uint64{1<<40 | 5, 6}}, rand.New(random)
	var a Assembly
	assemble := func(sealed []byte, open func([]byte) Part) (message []byte) {
		parts := slices.Collect(Split(sealed))
		pick.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
		if len(parts) > 1 {
			parts = slices.Insert(parts, 0, slices.Clone(parts[0]))
		}
		for i, datagram := range parts {
			p := open(datagram)
			var whole bool
			if message, whole = a.Add(&p); whole != (i == len(parts)-1) || p.Tag != h.Tag {
				t.Fatalf("part %d of %d: whole is %v, and the tag is %d", i, len(parts), whole, p.Tag)
			}
		}
		return message
	}
	for size := range MaxParts * MaxSize {
		message, padTo := make([]byte, size), pick.IntN(2)*pick.IntN(MaxParts*MaxSize+1)
		_, _ = random.Read(message)
		sealed, err := c.Seal(nil, h, message, padTo)
		if (err == nil) != c.Fits(h, size) || err == nil && len(sealed) < padTo {
			t.Fatalf("a request of %d, padded to %d, has %d bytes: %v", size, padTo, len(sealed), err)
		}
		if err == nil && !bytes.Equal(message, assemble(sealed, func(datagram []byte) Part {
			var r Request
			if err := r.Open(testKey, datagram); err != nil || !r.Date.Equal(testDate) || !r.Signers.Has(1<<40|5) || r.Signers.Has(7) {
				t.Fatalf("%+v: %v", r, err)
			}
			return r.Part
		})) {
			t.Fatalf("a request of %d bytes has changed", size)
		}

		sealed, err = SealReply(nil, &testKeys, h.Tag, message, 0)
		if fits := PaddingFor(size) <= MaxParts*MaxSize; fits != (err == nil) || fits && (len(sealed) != ReplySize(size) || len(sealed) > Amplification*PaddingFor(size)) {
			t.Fatalf("a reply of %d takes %d bytes, and asks for padding to %d: %v", size, len(sealed), PaddingFor(size), err)
		}
		if err == nil && !bytes.Equal(message, assemble(sealed, func(datagram []byte) Part {
			p, err := c.Open(datagram)
			if err != nil {
				t.Fatal(err)
			}
			return p
		})) {
			t.Fatalf("a reply of %d bytes has changed", size)
		}
	}
}

func TestNoChangedDatagramOpens(t *testing.T) {
	c := testClient(t, testWho)
	request, _ := c.Seal(nil, Header{Tag: 1, Date: testDate}, []byte("request"), 300)
	reply, _ := SealReply(nil, &testKeys, 1, []byte("reply"), 100)
	opens := func(datagram []byte) bool {
		_, err := c.Open(slices.Clone(datagram))
		return err == nil || new(Request).Open(testKey, slices.Clone(datagram)) == nil
	}
	for _, good := range [][]byte{request, reply} {
		if !opens(good) || opens(append(slices.Clone(good), 0)) {
			t.Fatal("only the original should open")
		}
		for bit := range 8 * len(good) {
			bad := slices.Clone(good)
			bad[bit/8] ^= 1 << (bit % 8)
			if opens(bad) || opens(good[:bit/8]) {
				t.Fatalf("it opens with bit %d flipped, or cut there", bit)
			}
		}
	}
}

func TestARefusalIsShortAndNamesItsTicket(t *testing.T) {
	c := testClient(t, testWho)
	request, _ := c.Seal(nil, Header{}, nil, 0)
	refusal := AppendRefusal(nil, request)
	if _, err := c.Open(refusal); !errors.Is(err, ErrUnknownKey) || len(refusal) > len(request)/4 {
		t.Errorf("a refusal of %d bytes gives %v", len(refusal), err)
	}
	refusal[len(refusal)-1]++
	if _, err := c.Open(refusal); !errors.Is(err, ErrNotAuthentic) {
		t.Errorf("another ticket's refusal gives %v", err)
	}
}

func TestATicketHoldsTheWholeIdentity(t *testing.T) {
	full := pki.Identity{
		Role: pki.Client, Name: "n", Read: []string{"r", ""}, Write: []string{"w1", "w2", "w3"}, Follow: []string{"f"}, Enrolled: 1 << 60,
		Expires: testDate.Add(time.Hour), Recorded: true, NewAfter: pki.Loss{Restore: "tag", Epoch: 3}, NoRenewal: true, Rollouts: true,
		Online: &pki.Online{Issuer: bytes.Repeat([]byte{9}, 32), CA: testCA, Key: pki.ClientKey{4}}, NewCA: testCA,
	}
	for field, value := range reflect.ValueOf(full).Fields() {
		if value.IsZero() != slices.Contains([]string{"Named", "ApplicantKey"}, field.Name) { // No client has those.
			t.Errorf("a ticket must hold Identity.%s", field.Name)
		}
	}
	var h Holder
	for _, who := range []pki.Identity{full, testWho} {
		var r Request
		sealed, _ := testClient(t, who).Seal(nil, Header{}, nil, 0)
		if r.Open(testKey, sealed) != nil || !r.Ticket.ReadHolder(&h) || !reflect.DeepEqual(h.Who, who) || !h.Ends.Equal(testDate) || r.Ticket.Keys != testKeys {
			t.Errorf("%#v has become %#v", who, h.Who)
		}
	}
	for _, who := range []pki.Identity{
		{Role: pki.Admin}, {Role: pki.Client, Name: strings.Repeat("n", MaxTicket)}, {Role: pki.Client, Online: &pki.Online{CA: make([]byte, 32)}},
	} {
		if _, err := testKey.Seal(testKeys, &who, testDate); err == nil {
			t.Errorf("%#v has got a ticket", who)
		}
	}
}

// FuzzOpen gives each parser any bytes: as they are, and as the holder of a ticket or of its key could seal them.
func FuzzOpen(f *testing.F) {
	c := testClient(f, testWho)
	request, _ := c.Seal(nil, Header{Tag: 1, Date: testDate, Signers: []uint64{1}}, []byte("request"), 0)
	reply, _ := SealReply(nil, &testKeys, 1, []byte("reply"), 0)
	for _, seed := range [][]byte{request, reply, AppendRefusal(nil, request), appendHolder(nil, &testWho, testDate), appendField(new(Header).append(nil), []byte("piece"))} {
		f.Add(seed, byte(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, place byte) {
		nonce := append(make([]byte, len(Copy{})), place)
		var a Assembly
		for _, datagram := range [][]byte{
			data, c.up.Seal(slices.Concat(c.outer, nonce), nonce, data, c.outer), c.down.Seal(append([]byte{kindReply}, nonce...), nonce, data, []byte{kindReply}),
		} {
			var r Request
			if _, ok := KeyOf(datagram); ok && len(AppendRefusal(nil, datagram)) >= len(datagram) {
				t.Fatal("the refusal is not shorter than its request")
			}
			if r.Open(testKey, slices.Clone(datagram)) == nil {
				a.Add(&r.Part)
			}
			if p, err := c.Open(slices.Clone(datagram)); err == nil {
				a.Add(&p)
			}
		}
		(&OpenedTicket{key: testKey, holder: data}).ReadHolder(new(Holder))
	})
}

func BenchmarkNodesSideOfACommit(b *testing.B) {
	sealed, _ := testClient(b, testWho).Seal(nil, Header{Tag: 1, Date: testDate}, make([]byte, 1400), 0)
	r, h, a, reply := new(Request), new(Holder), new(Assembly), make([]byte, 500)
	var in, out []byte
	b.ReportAllocs()
	for b.Loop() {
		in = append(in[:0], sealed...)
		for datagram := range Split(in) {
			if r.Open(testKey, datagram) != nil {
				b.Fatal("it does not open")
			}
			a.Add(&r.Part)
		}
		r.Ticket.ReadHolder(h)
		out, _ = SealReply(out[:0], &r.Ticket.Keys, 1, reply, 0)
	}
}

func TestThePartsOfTwoCopiesAreNeverJoined(t *testing.T) {
	var a Assembly
	for _, p := range []Part{{Copy: Copy{1}, Piece: []byte("old ")}, {Copy: Copy{2}, Index: 1, Piece: []byte("end")}} {
		p.Count = 2
		if message, whole := a.Add(&p); whole {
			t.Fatalf("they make %q", message)
		}
	}
	if message, _ := a.Add(&Part{Copy: Copy{2}, Count: 2, Piece: []byte("new ")}); string(message) != "new end" {
		t.Errorf("the second copy is %q", message)
	}
}
