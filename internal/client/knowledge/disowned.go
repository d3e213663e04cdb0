package knowledge

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A list of nodes brings the names of those that the CA has disowned. A client adds them to what it knows, and forgets none,
// so neither an old list nor a restored cluster makes it trust such a node again.

// Disowned is what a client knows of those nodes. The zero value keeps it only in memory. It is safe for concurrent use.
type Disowned struct {
	// Dir returns the directory that keeps it for the next process, which it makes first if asked to. It may be nil.
	Dir func(create bool) (host.Dir, error)

	mu    sync.Mutex
	file  string // This is named after the CA, so that a thief of that one's key can't shut the nodes of the next one out.
	names []string
	saved bool // The file has all of the names.
}

// Check refuses a node that the CA has disowned.
func (d *Disowned) Check(ca *pki.CA, name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.file != "" || d.Dir != nil {
		d.useCA(ca.Current())
	}
	if slices.Contains(d.names, name) {
		return fmt.Errorf("%w: it is that of %s, which has been removed from the cluster", transport.ErrCertificate, name)
	}
	return nil
}

// AddFrom takes in the names that a client's own certificate has.
func (d *Disowned) AddFrom(own *pki.Credentials) {
	if news := new(pb.DisownedNodes); news.UnmarshalVT(own.Disowned()) == nil && len(news.Names) > 0 {
		d.Hear(own.CA, news)
	}
}

// Names returns all that the client knows of, as one text.
func (d *Disowned) Names(ca *pki.CA) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.useCA(ca.Current())
	return strings.Join(d.names, " ")
}

// Hear takes in some names, if the CA has signed them.
func (d *Disowned) Hear(ca *pki.CA, news *pb.DisownedNodes) {
	ca = ca.Current()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.useCA(ca)
	isNew := func(name string) bool { return !slices.Contains(d.names, name) }
	if slices.ContainsFunc(news.Names, isNew) && ca.SignedDisowned(news.Names, news.Signature, news.Ca, news.Endorsement) {
		d.merge(news.Names)
		d.saved = false
	}
	if !d.saved && d.Dir != nil {
		d.saved = d.save() == nil // After a failure, the next list brings another try.
	}
}

// useCA starts afresh, from the directory, if the CA has changed.
func (d *Disowned) useCA(ca *pki.CA) {
	if file := "disowned-" + pki.KeyID(ca.Key()); file != d.file {
		d.file, d.names, d.saved = file, nil, true
		d.load()
	}
}

// load adds the names in the file. One that can't be read counts as empty, and the next list replaces it.
func (d *Disowned) load() {
	if d.Dir == nil {
		return
	}
	if dir, err := d.Dir(false); err == nil {
		data, _ := host.ReadFile(dir, d.file)
		d.merge(strings.Fields(string(data)))
	}
}

func (d *Disowned) merge(names []string) {
	for _, name := range names {
		d.names = append(d.names, strings.Clone(name))
	}
	slices.Sort(d.names)
	d.names = slices.Compact(d.names)
}

func (d *Disowned) save() error {
	dir, err := d.Dir(true)
	if err != nil {
		return err
	}
	d.load() // Another process may have added some.
	return host.WriteUsersFile(dir, d.file, fmt.Sprintf("%s.%x", d.file, host.Random()), []byte(strings.Join(d.names, "\n")+"\n"))
}
