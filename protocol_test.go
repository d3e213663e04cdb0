package ledgerlock

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const vectorsFile = "docs/internals/protocol-vectors.json"

var updateVectors = flag.Bool("update-vectors", false, "rewrite "+vectorsFile+", which is a change of format")

// The certificates are random, so they are read from the file. All else is made again, and must come out the same.
func TestProtocolVectors(t *testing.T) {
	var v struct{ Certificates vectorCertificates }
	saved, err := os.ReadFile(vectorsFile)
	if *updateVectors && err != nil {
		v.Certificates = newVectorCertificates()
	} else {
		must.Do(json.Unmarshal(saved, &v))
	}
	made := append(must.Get(json.MarshalIndent(makeVectors(t, v.Certificates), "", "  ")), '\n')
	if *updateVectors {
		must.Do(os.WriteFile(vectorsFile, made, 0o644))
		return
	}
	want, got := strings.Split(string(saved), "\n"), strings.Split(string(made), "\n")
	for i := range min(len(want), len(got)) {
		if got[i] != want[i] {
			t.Fatalf("%s, line %d:\nthe file has %.300s\nthe code makes %.300s", vectorsFile, i+1, want[i], got[i])
		}
	}
}

// fields is a JSON object of the file. Bytes are hexadecimal, and 64-bit numbers are decimal strings.
type fields map[string]any

func hexOf(parts ...[]byte) string { return hex.EncodeToString(slices.Concat(parts...)) }
func u32(n uint32) []byte          { return binary.BigEndian.AppendUint32(nil, n) }
func u64(n uint64) []byte          { return binary.BigEndian.AppendUint64(nil, n) }

// counting returns n bytes that count up from first.
func counting(first byte, n int) (b []byte) {
	for i := range byte(n) {
		b = append(b, first+i)
	}
	return b
}

// vectorCertificates are in PEM. All but the CA's have the key whose seed counts up from 0.
type vectorCertificates struct {
	CA            string `json:"ca"`
	Signer        string `json:"signer"`
	Client        string `json:"client"`
	ForeignSigner string `json:"foreign_signer"`
}

var vectorKey = ed25519.NewKeyFromSeed(counting(0, ed25519.SeedSize))

func newVectorCertificates() vectorCertificates {
	issuer, foreign := must.Get(pki.NewIssuer(time.Now())), must.Get(pki.NewIssuer(time.Now()))
	certify := func(by *pki.Issuer, id pki.Identity) string {
		return string(profile.CertificatePEM(must.Get(by.Certify(id, vectorKey.Public().(ed25519.PublicKey), time.Now())).Certificate))
	}
	signer := pki.Identity{Role: pki.Signer, Name: "node-1"}
	return vectorCertificates{
		string(profile.CertificatePEM(issuer.CA.Certificate)), certify(issuer, signer),
		certify(issuer, pki.Identity{Role: pki.Client, Name: "site-7", Read: []string{"all/"}, Write: []string{"site/7/"}}), certify(foreign, signer),
	}
}

type vectors struct {
	*testing.T
	certificates vectorCertificates
	signer       *pki.Credentials
	cluster      pki.ClusterID
	verifier     *proof.Verifier
	keys         seal.Keys
}

const vectorObject, vectorContents = "site/7/café", "mtu = 9000\n"

func makeVectors(t *testing.T, c vectorCertificates) fields {
	ca := must.Get(profile.ParseCA([]byte(c.CA)))
	v := vectors{T: t, certificates: c, cluster: ca.Cluster, verifier: proof.NewVerifier(ca), keys: seal.Keys{
		Secret: seal.ObjectSecret(counting(0x20, 32)), Active: 299, ActiveKey: seal.ObjectKey(counting(0x40, 32)), Next: 300, NextKey: seal.ObjectKey(counting(0x60, 32)),
	}}
	v.signer = must.Get(pki.NewCredentials(ca, must.Get(profile.ParseCertificate([]byte(c.Signer))), vectorKey))
	must.Do(v.verifier.Learn(v.signer.Certificate.Raw))

	first, second := must.Get(ParseID("01a2e692-ca4a-7000-a939-248750db694b")), must.Get(ParseID("01a2e692-d412-7123-86f7-091af4a8a819"))
	fence := proof.Writer{Number: 1, Nonce: 0xfedcba9876543210}
	put := &pb.Transaction{Id: first[:], Attempt: 1, Expected: new(pb.Head), Writer: fence.Message(), Replaces: new(pb.Writer)}
	sealings := []fields{v.sealing("a Put that creates the object", put, vectorContents, "")}
	receipt := proof.Statement{
		Kind: proof.Receipt, Object: vectorObject, ID: first, Attempt: 1, Binding: proof.Binding(v.cluster, vectorObject, put), Digest: proof.HashOf(put.Digest),
		Head: Head{Version: 1}, Fence: fence, KeyGeneration: 299, Shard: 3, Index: 70_000, TimeMillis: first.Time().UnixMilli() + 6,
	}
	receipt.Head.Hash = receipt.Link()
	update := &pb.Transaction{Id: second[:], Attempt: 2, Expected: receipt.Head.Message(), Writer: fence.Message()}
	sealings = append(sealings, v.sealing("empty contents with a change, by the fence's own session", update, "", "clear"))

	statements := v.statements(receipt, update)
	proofs := v.attest(statements...)
	return v.addAuthorsAndDeletion(fields{
		"certificates": c, "cluster": v.cluster.String(), "signer_id": fmt.Sprint(proofs[0].Signer),
		"hello_frame":      frame(&pb.Hello{WireFormat: transport.Format}),
		"node_hello_frame": frame(&pb.Hello{WireFormat: transport.Format, TimeMs: receipt.TimeMillis, Nodes: &pb.NodeList{Edition: 3, Addresses: []string{"node-2.example:7000"}}}),
		"compressed":       v.compressedSealing(first),
		"difference":       v.difference(receipt, second),
		"read":             v.read(put, proofs[5], proofs[0]),
		"locate":           fields{"object": vectorObject, "hash": fmt.Sprint(proof.Locate(vectorObject))},
		"sealings":         sealings, "statements": v.describe(withBareLosses(statements)), "bad_statements": v.badStatements(receipt),
		"proofs": v.goodProofs(append(proofs, v.attest(receipt)...)), "bad_proofs": v.badProofs(proofs[2]),
		"verdicts": v.goodVerdicts(proofs), "bad_verdicts": v.badVerdicts(proofs),
	}, receipt, second)
}

func frame(m interface{ MarshalVT() ([]byte, error) }) string {
	encoded := must.Get(m.MarshalVT())
	return hexOf(u32(uint32(len(encoded))), encoded)
}

// sealing seals as the document says, with fixed randomness, and requires that the code agrees.
func (v vectors) sealing(name string, t *pb.Transaction, contents, change string) fields {
	dataKey, salt := counting(0x80, 32), v.keys.Secret.Salt(vectorObject, ID(t.Id))
	encrypt := func(key []byte, firstOfNonce byte, generation KeyGeneration, plain []byte) []byte {
		nonce := counting(firstOfNonce, 12)
		return must.Get(chacha20poly1305.New(key)).Seal(nonce, nonce, plain, slices.Concat(u64(uint64(generation)), t.Id, []byte(vectorObject)))
	}
	digest := salt.Digest([]byte(contents))
	t.Digest, t.Ciphertext = digest[:], encrypt(dataKey, 0xa0, 0, []byte(contents))
	if change != "" {
		digest := salt.ChangeDigest([]byte(change))
		t.Change = digest[:]
	}
	field := func(b []byte) []byte { return append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...) }
	writer := func(w *pb.Writer) []byte {
		if w == nil {
			return []byte{0}
		}
		return slices.Concat([]byte{1}, u32(w.Epoch), u64(w.Number), u64(w.Nonce))
	}
	sum := func(b []byte) []byte { h := sha256.Sum256(b); return h[:] }
	input := slices.Concat([]byte("ledgerlock/1/binding\x00"), v.cluster[:], field([]byte(vectorObject)), field(t.Id), u32(t.Attempt), field(t.Digest),
		field(t.Change), u64(t.Expected.Version), field(t.Expected.Hash), writer(t.Writer), writer(t.Replaces), []byte{2})
	var wraps []fields
	for i, key := range []seal.ObjectKey{v.keys.ActiveKey, v.keys.NextKey} {
		generation := v.keys.Active + KeyGeneration(i)
		w := &pb.Wrap{Generation: uint64(generation), DataKey: encrypt(key[:], 0xb0+0x10*byte(i), generation, dataKey)}
		t.Wraps, input = append(t.Wraps, w), slices.Concat(input, u64(w.Generation), sum(w.DataKey))
		must.Equal(v, string(must.Get(seal.Open(nil, t, vectorObject, generation, key, v.keys.Secret))), contents)
		wraps = append(wraps, fields{"generation": fmt.Sprint(generation), "object_key": hexOf(key[:]), "nonce": hexOf(w.DataKey[:12]), "wrapped": hexOf(w.DataKey)})
	}
	input = append(input, sum(t.Ciphertext)...)
	stored := t.CloneVT()
	stored.Wraps[1].DataKey, stored.Wraps[1].Hash = nil, sum(t.Wraps[1].DataKey)
	must.Equal(v, proof.Binding(v.cluster, vectorObject, t), Hash(sum(input)))
	must.Equal(v, proof.Binding(v.cluster, vectorObject, stored), Hash(sum(input)))
	return fields{
		"name": name, "object": vectorObject, "id": ID(t.Id), "secret": hexOf(v.keys.Secret[:]), "contents": hexOf([]byte(contents)),
		"description": hexOf([]byte(change)), "data_key": hexOf(dataKey), "nonce": hexOf(t.Ciphertext[:12]), "wraps": wraps,
		"salt": hexOf(salt[:]), "digest": hexOf(t.Digest), "change": hexOf(t.Change), "ciphertext": hexOf(t.Ciphertext),
		"binding_input": hexOf(input), "binding": hexOf(sum(input)), "stored_transaction": hexOf(must.Get(stored.MarshalVT())),
		"request_frame": frame(&pb.Request{Tag: 1, Object: vectorObject, KeyGeneration: uint64(v.keys.Active), Call: &pb.Request_Commit{Commit: t}}),
	}
}

// read is the exchange that gets the first sealing's contents.
func (v vectors) read(t *pb.Transaction, state, receipt *pb.Proof) fields {
	k, stored := v.keys, t.CloneVT()
	dropped := proof.WrapHash(t.Wraps[1])
	stored.Wraps[1].DataKey, stored.Wraps[1].Hash = nil, dropped[:]
	head, later := v.fact(state), counting(0xe0, 32)
	reply := &pb.Reply{
		Tag: 2, Proofs: []*pb.Proof{state, receipt}, Certificates: [][]byte{v.signer.Certificate.Raw}, Head: head.Head.Message(), Fence: head.Fence.Message(),
		KeyGeneration: uint64(k.Next), Contents: []*pb.Sealed{{Transaction: stored, Key: k.ActiveKey[:]}},
		Keys: &pb.Keys{Secret: k.Secret[:], Active: uint64(k.Next), ActiveKey: k.NextKey[:], Next: uint64(k.Next + 1), NextKey: later, PeriodMs: 600_000, TimeMs: head.TimeMillis},
	}
	reader := call{Client: &Client{cluster: v.cluster}, object: vectorObject}
	value := must.Get(reader.value(page{receipts: []fact{*v.fact(receipt)}, sealed: reply.Contents}, 0))
	request := &pb.Request{Tag: 2, Object: vectorObject, Call: &pb.Request_Read{Read: &pb.Read{Nonce: head.ID[:], Limit: 1, Contents: true}}}
	return fields{"request_frame": frame(request), "reply_frame": frame(reply), "contents": hexOf(value.Contents)}
}

// statements returns one of each shape: two receipts, two closures, and then the kinds that are no verdict.
func (v vectors) statements(receipt proof.Statement, update *pb.Transaction) []proof.Statement {
	at := func(kind proof.Kind, reason proof.Reason) proof.Statement {
		return proof.Statement{
			Kind: kind, Reason: reason, Object: vectorObject, ID: ID(update.Id), Head: receipt.Head, Fence: receipt.Fence,
			KeyGeneration: 300, Shard: 3, Index: 70_001, TimeMillis: ID(update.Id).Time().Truncate(time.Second).UnixMilli(),
		}
	}
	decided := func(kind proof.Kind, reason proof.Reason) proof.Statement {
		s := at(kind, reason)
		s.Attempt, s.Binding, s.Digest, s.Change = 2, proof.Binding(v.cluster, vectorObject, update), proof.HashOf(update.Digest), proof.HashOf(update.Change)
		return s
	}
	next, closure, state, loss := decided(proof.Receipt, 0), decided(proof.Closure, proof.HeadMoved), at(proof.State, 0), at(proof.Loss, 0)
	next.Previous, next.Head.Version = receipt.Head.Hash, 2
	next.Head.Hash, closure.Attempt, closure.Change, state.ID = next.Link(), 0, Hash{}, ID(counting(0xd0, 16))
	loss.ID, loss.Digest, loss.Shard, loss.Epoch, loss.Fence = ID{}, next.Head.Hash, 9, 1, proof.Writer{Epoch: 1}
	bare := func(kind proof.Kind, head Head, generation KeyGeneration, index uint64) proof.Statement {
		return proof.Statement{Kind: kind, Object: vectorObject, Head: head, KeyGeneration: generation, Shard: 3, Index: index, TimeMillis: next.TimeMillis}
	}
	return []proof.Statement{
		receipt, next, closure, at(proof.Closure, proof.Resolved), decided(proof.Refusal, proof.Fenced), state, loss,
		bare(proof.Horizon, receipt.Head, 0, 70_001), bare(proof.Activation, Head{}, 300, 70_000), bare(proof.Retirement, Head{}, 299, 70_000),
		{Kind: proof.State, Object: "new", ID: state.ID, KeyGeneration: 1, Shard: 1, Index: 2, TimeMillis: next.TimeMillis},
	}
}

// withBareLosses adds the loss's two forms that have no head.
func withBareLosses(statements []proof.Statement) []proof.Statement {
	bare := statements[slices.IndexFunc(statements, func(s proof.Statement) bool { return s.Kind == proof.Loss })]
	bare.Kind, bare.Head = proof.BareLoss, Head{}
	possible := bare
	possible.Kind = proof.PossibleLoss
	return append(slices.Clone(statements), bare, possible)
}

func (v vectors) describe(statements []proof.Statement) (all []fields) {
	for _, s := range statements {
		must.Equal(v, must.Get(proof.Parse(s.Encode(v.cluster), v.cluster)), s)
		all = append(all, fields{
			"encoded": hexOf(s.Encode(v.cluster)), "kind": int(s.Kind), "reason": int(s.Reason), "object": s.Object, "id": hexOf(s.ID[:]),
			"attempt": s.Attempt, "binding": s.Binding, "digest": s.Digest, "change": s.Change, "previous": s.Previous,
			"version": fmt.Sprint(s.Head.Version), "hash": s.Head.Hash, "key_generation": fmt.Sprint(s.KeyGeneration),
			"fence": fields{"epoch": s.Fence.Epoch, "number": fmt.Sprint(s.Fence.Number), "nonce": fmt.Sprint(s.Fence.Nonce)},
			"shard": s.Shard, "epoch": s.Epoch, "index": fmt.Sprint(s.Index), "time_ms": fmt.Sprint(s.TimeMillis),
		})
		if s.Kind == proof.Authorship {
			all[len(all)-1]["author"] = s.Author
		}
	}
	return all
}

func (v vectors) badStatements(receipt proof.Statement) (all []fields) {
	const kind, reason, present, hashes, attempt = 17, 18, 19, 36, 108
	good := receipt.Encode(v.cluster)
	add := func(flaw string, at, replaced int, with ...byte) {
		bad := slices.Concat(good[:at], with, good[at+replaced:])
		if _, err := proof.Parse(bad, v.cluster); err == nil {
			v.Errorf("a statement with %s is accepted", flaw)
		}
		all = append(all, fields{"flaw": flaw, "encoded": hexOf(bad)})
	}
	add("another format", 0, 1, 2)
	add("another cluster", 1, 1, ^good[1])
	add("an unknown kind", kind, 1, 200)
	add("a reason on a receipt", reason, 1, 1)
	add("no reason on a closure", kind, 1, byte(proof.Closure))
	add("an unknown reason", kind, 2, byte(proof.Closure), 5)
	add("an unknown bit of present", present, 1, good[present]|0x10)
	add("a hash that is present and zero", hashes, 32, make([]byte, 32)...)
	add("a varint that is not minimal", attempt, 1, 0x81, 0)
	add("an attempt over 32 bits", attempt, 1, 0x81, 0x80, 0x80, 0x80, 0x10)
	add("no end to its numbers", attempt+2, len(good)-attempt-2)
	return all
}

func (v vectors) attest(statements ...proof.Statement) (proofs []*pb.Proof) {
	for _, s := range statements {
		proofs = append(proofs, &pb.Proof{Statement: s.Encode(v.cluster)})
	}
	proof.Attest(v.signer, proofs)
	return proofs
}

func (v vectors) goodProofs(proofs []*pb.Proof) (all []fields) {
	for _, p := range proofs {
		exported := must.Get(v.verifier.Export(p, nil).MarshalVT())
		must.Get(exportedFact(exported, proof.NewVerifier(v.signer.CA)))
		all = append(all, fields{"exported": hexOf(exported), "statement": hexOf(p.Statement)})
	}
	return all
}

func (v vectors) badProofs(good *pb.Proof) (all []fields) {
	add := func(flaw string, change func(*pb.Proof)) {
		p := v.verifier.Export(good, nil)
		change(p)
		exported := must.Get(p.MarshalVT())
		if _, err := exportedFact(exported, v.verifier); err == nil {
			v.Errorf("a proof with %s is accepted", flaw)
		}
		all = append(all, fields{"flaw": flaw, "exported": hexOf(exported)})
	}
	signedBy := func(certificate string) func(*pb.Proof) {
		return func(p *pb.Proof) {
			p.Certificate = must.Get(profile.ParseCertificate([]byte(certificate)))
			p.Signer = proof.SignerID(p.Certificate)
		}
	}
	add("a changed statement", func(p *pb.Proof) { p.Statement[len(p.Statement)-3]++ })
	add("another leaf", func(p *pb.Proof) { p.Leaf++ })
	add("a leaf beyond the tree", func(p *pb.Proof) { p.Leaf += 16 })
	add("another number of leaves, which the path also fits", func(p *pb.Proof) { p.Leaves++ })
	add("a short path", func(p *pb.Proof) { p.Path = p.Path[:len(p.Path)-32] })
	add("a long path", func(p *pb.Proof) { p.Path = append(p.Path, p.Root...) })
	add("a changed signature", func(p *pb.Proof) { p.Signature[0]++ })
	add("another signer ID", func(p *pb.Proof) { p.Signer++ })
	add("another format", func(p *pb.Proof) { p.Format++ })
	add("a client's certificate", signedBy(v.certificates.Client))
	add("another cluster's signer", signedBy(v.certificates.ForeignSigner))
	return all
}

func (v vectors) fact(p *pb.Proof) *fact {
	return &fact{Statement: must.Get(v.verifier.Verify(p)), proof: p, verifier: v.verifier, secret: v.keys.Secret}
}

func (v vectors) goodVerdicts(proofs []*pb.Proof) (all []fields) {
	other := contents{digest: Hash(counting(0xe0, 32))}
	// A commit of longer contents, whose start has been moved into the salt. It must not match the rest.
	longer := v.fact(proofs[0]).Statement
	salt := v.keys.Secret.Salt(vectorObject, longer.ID)
	longer.Digest = salt.Digest([]byte("# " + vectorContents))
	shifted := v.fact(v.attest(longer)[0])
	shifted.secret, shifted.proof.Salt = seal.ObjectSecret{}, append(salt[:], "# "...)
	for _, verdict := range []Verdict{
		v.fact(proofs[0]).verdict(), v.fact(proofs[1]).verdict(), v.fact(proofs[2]).verdict(), v.fact(proofs[3]).verdict(),
		v.fact(proofs[0]).verdictOn(other), v.fact(proofs[4]).verdictOn(other), shifted.verdict(),
	} {
		all = append(all, v.goodVerdict(verdict))
	}
	return all
}

func (v vectors) badVerdict(flaw string, verdict Verdict, from, to string) fields {
	text := bytes.Replace(must.Get(json.Marshal(verdict)), []byte(from), []byte(to), 1)
	if _, err := Verify(text, []byte(v.certificates.CA)); err == nil {
		v.Errorf("a verdict with %s is accepted", flaw)
	}
	return fields{"flaw": flaw, "json": string(text)}
}

func (v vectors) badVerdicts(proofs []*pb.Proof) (all []fields) {
	add := func(flaw string, verdict Verdict, from, to string) {
		all = append(all, v.badVerdict(flaw, verdict, from, to))
	}
	committed := v.fact(proofs[0]).verdict()
	add("a changed field", committed, `"version":1`, `"version":2`)
	add("an added field", committed, `"version":1`, `"version":1,"approved":true`)
	add("a repeated field", committed, `"version":1`, `"version":2,"version":1`)
	add("a missing field", committed, `"shard":3,`, "")
	add("another outcome", committed, `"committed"`, `"closed"`)
	add("its own contents as the rejected ones", committed, `"committed"`, `"reused","rejected":{"digest":"`+committed.Receipt.Digest.String()+`"}`)
	add("a refusal as its proof", v.fact(proofs[4]).verdict(), `"unknown"`, `"closed"`)
	add("a state as its proof", v.fact(proofs[5]).verdict(), `"unknown"`, `"reused","rejected":{"digest":"`+committed.Receipt.Digest.String()+`"}`)
	return all
}

// addAuthorsAndDeletion appends the vectors of feature level 1, and leaves the first release's as they are.
func (v vectors) addAuthorsAndDeletion(all fields, receipt proof.Statement, id ID) fields {
	deletion := receipt
	deletion.ID, deletion.Digest, deletion.Previous, deletion.Head.Version = id, proof.DeletionDigest, receipt.Head.Hash, 2
	deletion.Head.Hash = deletion.Link()
	authored := func(s proof.Statement, author string) proof.Statement {
		s.Author = author
		return *s.Authorship()
	}
	added := []proof.Statement{deletion, authored(receipt, "site-7"), authored(deletion, "Zoë")}
	proofs := v.attest(append(added, receipt)...)
	verdict := func(receipt, authorship *pb.Proof) Verdict {
		f := v.fact(receipt)
		if authorship != nil {
			f.Author, f.authorship = v.fact(authorship).Author, authorship
		}
		return f.verdict()
	}
	extend := func(key string, more ...fields) { all[key] = append(all[key].([]fields), more...) }
	deleted, withAuthor := verdict(proofs[0], nil), verdict(proofs[3], proofs[1])

	all["deletion_digest"] = proof.DeletionDigest
	extend("statements", v.describe(added)...)
	extend("verdicts", v.goodVerdict(deleted), v.goodVerdict(withAuthor), v.goodVerdict(verdict(proofs[0], proofs[2])))
	extend("bad_verdicts",
		v.badVerdict("a deletion that is not shown", deleted, `"deleted":true,`, ""),
		v.badVerdict("a changed author", withAuthor, `"site-7"`, `"site-8"`),
		v.badVerdict("an author without a proof", deleted, `"proof"`, `"author":"site-7","proof"`),
		v.badVerdict("the author of another version", verdict(proofs[3], proofs[2]), "", ""),
	)
	return all
}

func (v vectors) goodVerdict(verdict Verdict) fields {
	text := must.Get(json.Marshal(verdict))
	verified := must.Get(Verify(text, []byte(v.certificates.CA)))
	return fields{"json": string(text), "outcome": verified.Outcome, "matches_first_sealing": verified.Matches([]byte(vectorContents))}
}

// compressedSealing makes both forms of a transaction as the document says, and requires that the code agrees.
// The frame is fixed, since another version of the compressor may make another.
func (v vectors) compressedSealing(id ID) fields {
	contents, zstdFrame := strings.Repeat(vectorContents, 30), must.Get(hex.DecodeString("28b52ffd604a00950000586d7475203d20393030300a01003c568b17"))
	t := &pb.Transaction{Id: id[:], Attempt: 1, Expected: new(pb.Head), Writer: &pb.Writer{Number: 1}, Replaces: new(pb.Writer)}
	v.sealing("", t, contents, "")
	plainHash, nonce := sha256.Sum256(t.Ciphertext), slices.Clone(t.Ciphertext[:12])
	nonce[11] ^= 1
	t.PlainSize, t.PlainHash = uint32(len(contents)), plainHash[:]
	t.Ciphertext = must.Get(chacha20poly1305.New(counting(0x80, 32))).Seal(nonce, nonce, zstdFrame, slices.Concat(u64(0), t.Id, []byte(vectorObject)))

	plain := must.Get(seal.PlainForm(t, vectorObject, v.keys.Active, v.keys.ActiveKey, v.keys.Secret))
	compressedHash := sha256.Sum256(t.Ciphertext)
	must.Equal(v, hexOf(plain.Change), hexOf(u32(t.PlainSize), compressedHash[:]))
	must.Equal(v, proof.Binding(v.cluster, vectorObject, plain), proof.Binding(v.cluster, vectorObject, t))
	return fields{
		"contents": hexOf([]byte(contents)), "zstd_frame": hexOf(zstdFrame), "binding": proof.Binding(v.cluster, vectorObject, t),
		"compressed_form": hexOf(must.Get(t.MarshalVT())), "plain_form": hexOf(must.Get(plain.MarshalVT())),
	}
}

// difference makes one from the first sealing's version as the document says, and requires that the code opens it.
func (v vectors) difference(base proof.Statement, id ID) fields {
	const contents = "mtu = 1500\n"
	next := base
	next.ID, next.Digest, next.Previous, next.Head.Version = id, v.keys.Secret.Salt(vectorObject, id).Digest([]byte(contents)), base.Head.Hash, 2
	next.Head.Hash = next.Link()
	patch, nonce := []byte("\x06\x02\x03"+"\x28\xb5\x2f\xfd\x20\x02\x11\x00\x00"+"15"), counting(0xa0, 12)
	label := slices.Concat([]byte("ledgerlock/1/difference\x00"), base.Head.Hash[:], next.Head.Hash[:])
	sealed := must.Get(chacha20poly1305.New(v.keys.ActiveKey[:])).Seal(nonce, nonce, patch, label)
	reader := seal.Base{Head: base.Head, Contents: []byte(vectorContents)}
	must.Equal(v, string(must.Get(reader.OpenDifference(&next, sealed, v.keys.ActiveKey, v.keys.Secret))), contents)
	return fields{
		"base_hash": base.Head.Hash, "receipt": hexOf(next.Encode(v.cluster)), "key": hexOf(v.keys.ActiveKey[:]),
		"patch": hexOf(patch), "difference": hexOf(sealed), "contents": hexOf([]byte(contents)),
	}
}
