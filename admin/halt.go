package admin

import (
	"context"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Halt says why a shard has stopped for good: a client has shown it proof of a version that it lacks.
type Halt struct {
	Shard uint32 `json:"shard"`
	Alarm string `json:"alarm"`
	// Evidence is nil if no node that answers has kept it. The first release kept only the alarm.
	Evidence *Evidence `json:"evidence,omitempty"`
}

// Evidence is what a client's proof says, beside what the halted shard has.
type Evidence struct {
	Object  string `json:"object"`
	Version uint64 `json:"version"`
	Hash    string `json:"hash"`
	// Epoch, Shard, Index and Time say where and when the statement was made.
	Epoch uint32    `json:"epoch"`
	Shard uint32    `json:"shard"`
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
	// Signer is the node that signed it. Its name has the tag of the restore that made it, if any.
	// It is empty, and the proof lacks its signature, if a leader of the first release logged the evidence.
	Signer string `json:"signer,omitempty"`
	Proof  []byte `json:"proof"`

	// HaltedAt is when the shard judged the proof. Its own epoch and the object's head were then as follows.
	HaltedAt time.Time `json:"halted_at"`
	OwnEpoch uint32    `json:"own_epoch"`
	OwnHead  uint64    `json:"own_head"`
	// OwnHash is that of the shard's version with the same number, or empty if it has none.
	OwnHash string `json:"own_hash,omitempty"`
}

// Halts describes the shards that have halted, as far as their nodes answer. It changes nothing.
func (c *Client) Halts(ctx context.Context) ([]Halt, error) {
	s, err := manage.ClusterStatus(ctx, c.pool)
	if err != nil {
		return nil, err
	}
	halts := []Halt{}
	for _, shard := range s.Shards {
		halt := Halt{Shard: shard.Id}
		for _, node := range s.Nodes {
			for _, r := range node.Replicas {
				if r.Shard != shard.Id || !r.Figures.GetHalted() || halt.Evidence != nil {
					continue
				}
				halt.Alarm = link.Printable(r.Store.GetAlarm())
				halt.Evidence = c.evidenceIn(r.Store)
			}
		}
		if halt.Alarm != "" {
			halts = append(halts, halt)
		}
	}
	return halts, nil
}

// evidenceIn returns nil if a replica reports no evidence, or its copy is damaged.
func (c *Client) evidenceIn(store *pb.StoreStatus) *Evidence {
	halt, p := store.GetHalt(), new(pb.Proof)
	if halt == nil || p.UnmarshalVT(halt.Proof) != nil {
		return nil
	}
	s, err := proof.Parse(p.Statement, c.cluster)
	if err != nil {
		return nil
	}
	e := &Evidence{
		Object: s.Object, Version: uint64(s.Head.Version), Hash: s.Head.Hash.String(), Proof: halt.Proof,
		Epoch: s.Epoch, Shard: s.Shard, Index: s.Index, Time: time.UnixMilli(s.TimeMillis).UTC(),
		HaltedAt: time.UnixMilli(halt.TimeMs).UTC(), OwnEpoch: store.Epoch, OwnHead: halt.HeadVersion, OwnHash: fmt.Sprintf("%x", halt.OwnHash),
	}
	if certificate, err := x509.ParseCertificate(p.Certificate); err == nil {
		e.Signer = certificate.Subject.CommonName
	}
	return e
}
