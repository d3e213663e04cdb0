package faults

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// identity keeps the promises of docs/identity.md amid faults. Its guests check those about revocation and proofs, and
// the final audit reads the contents back from nodes that have started without the root key that they were written under.
func identity(r *run) {
	o := r.newOperator(6)
	old, err := r.cluster.save(r.cluster.Nodes())
	r.must(err)
	var guests []*guest
	enroll := func(name string, flags ...string) *guest {
		g := o.enroll(name, len(guests), flags...)
		guests = append(guests, g)
		return g
	}
	defer func() {
		for _, g := range guests {
			r.must(g.leave())
		}
	}()

	// The change of the root key waits for checkpoints, so the other steps happen in the middle of it.
	var changing sync.WaitGroup
	defer changing.Wait()
	var rootKey []byte
	var stolen, honest *guest
	o.step("clients enrolled from requests", func() {
		rootKey = o.changeRootKey(&changing)
		stolen, honest = enroll("stolen"), enroll("honest")
	})
	o.step("client revoked", func() {
		stolen.mayBeDenied.Store(true)
		o.interrupt(200*time.Millisecond, "revoke", "stolen")
		o.ask("revoke", "stolen")
		stolen.revoked.Store(true)
	})
	nodes := r.cluster.Nodes()
	o.chaos.spared = nodes[:1]
	o.step("certificates renewed", func() { o.renew(nodes[0], honest, stolen) })
	o.chaos.spared = nil
	r.must(r.cluster.start(r.cluster.Anchors()[0])) // so that the node must dial, although the certificate that it started with has expired
	o.chaos.awaitRepair(nil)
	o.ask("status", "--strict", "--wait", r.Bound.String())
	o.step("client enrolled again", func() { enroll("stolen", "--readmit") })
	var race joinRace
	o.step("names joined by a token", func() { race = o.raceToJoin() })
	changing.Wait()
	o.step("old root key deleted", func() { o.editRootKeys(func([]byte) []byte { return rootKey }) })

	// This disk knows neither the revocation nor the new root key.
	o.chaos.awaitRepair(nil)
	r.inject("node restored", nodes[0])
	r.must(r.cluster.restore(nodes[:1], old))
	r.inject("machines killed together", nodes[1:])
	r.must(each(nodes[1:], r.cluster.start))
	o.finish()
	for _, g := range guests {
		o.until(g.progress())
	}
	r.must(o.checkJoins(race))
}

// changeRootKey gives every node a new root key, and has the cluster use it in the background.
func (o *operator) changeRootKey(changing *sync.WaitGroup) (line []byte) {
	line = o.do("keys", "root", "new")
	if o.ctx.Err() != nil {
		return nil
	}
	o.editRootKeys(func(keys []byte) []byte { return slices.Concat(keys, line) })
	words := strings.Fields(string(line))
	use := []string{"keys", "root", "use", words[len(words)-1]}
	o.interrupt(2*time.Second, use...)
	changing.Go(func() {
		o.do(append(use, "--timeout", (o.Duration + patience).String())...)
		o.inject("root key changed", "all nodes")
	})
	return line
}

// editRootKeys replaces each node's file at once, since the node may be starting.
func (o *operator) editRootKeys(edit func([]byte) []byte) {
	o.must(each(o.cluster.Nodes(), func(node string) error {
		path := filepath.Join(o.cluster.Path(node), "root-keys")
		keys, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return errors.Join(os.WriteFile(path+".new", edit(keys), 0o600), os.Rename(path+".new", path))
	}))
}

// renew gives every machine, and two guests, a certificate that is about to expire, and then a lasting one. One node starts in between.
// It returns once the first has expired, and the honest guest has committed after that.
func (o *operator) renew(node string, honest, stolen *guest) {
	args := []string{"renew", "--json", honest.profile, stolen.profile}
	for _, name := range o.cluster.Machines() {
		args = append(args, o.cluster.Path(name))
	}
	honest.mayBeDenied.Store(true) // if this machine is so slow that the second renewal is late
	var brief struct{ Expires time.Time }
	o.must(json.Unmarshal(o.do(append(args, "--valid-for", "3s")...), &brief))
	o.must(o.cluster.start(node))
	o.wait(1500 * time.Millisecond) // machines reread their folders every second
	o.do(append(args, "--valid-for", "30d")...)
	o.wait(time.Until(brief.Expires))
	o.until(honest.progress())
	honest.mayBeDenied.Store(false)
}
