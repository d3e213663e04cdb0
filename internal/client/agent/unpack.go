package agent

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// terms are what a version's envelope says to the machine.
type terms struct {
	// unfit says why this agent can never install the contents. It is empty if it can.
	unfit string
	// grant is zero if the agent has no roots.
	grant approval.Grant
}

// unpack makes the offer of a version's contents. Nothing from the cluster reaches the driver in any other way.
// An agent without roots takes an approval off unread, so a fleet can have its changes approved before it has roots.
func (c *Config) unpack(v version, contents []byte) offer {
	e, err := envelope.Open(contents)
	o := offer{version: v, contents: e.Payload, header: e.Header}
	if c.Roots != nil {
		o.terms.grant = (&approval.Checker{Roots: c.Roots}).Check(c.Object, e).Grant
	}
	switch {
	case err != nil:
	case c.IsDir && e.Files == nil:
		err = errors.New("it is a single file, and this agent keeps a directory: commit a directory, or give the agent --file")
	case !c.IsDir && e.Files != nil:
		err = errors.New("it is a bundle of files, and this agent keeps a single file: commit a file, or give the agent --dir")
	}
	if err != nil { // No file has such contents, so no entry of the record can come to stand for them.
		sum := sha256.Sum256(contents)
		o.contents, o.terms.unfit = append([]byte("\x00unfit "), sum[:]...), describe(err)
	}
	return o
}

// A difference has the whole of a version as its base, and the file has only the payload. So the state directory keeps the
// wanted version's hash and header. That is only a hint: without it, the next version comes whole.
const headerName = "header"

// noteHeader keeps an offer's header, and forgets those that the file can no longer come to need.
func (d *driver) noteHeader(o *offer) {
	maps.DeleteFunc(d.headers, func(hash ledgerlock.Hash, _ []byte) bool {
		s := &d.state
		return !slices.ContainsFunc([]*entry{s.wanted(), s.lastGood(), &s.admission.candidate.entry}, func(e *entry) bool { return e != nil && e.Hash == hash })
	})
	if o.header != nil {
		d.headers[o.Hash] = bytes.Clone(o.header) // It would keep the payload in memory too.
	}
}

func (d *driver) saveHeader(wanted *entry) {
	if wanted != nil && wanted.Hash != d.savedHeader && d.headers[wanted.Hash] != nil {
		d.savedHeader = wanted.Hash
		_ = host.WriteUsersFile(host.DirAt(d.records.path), headerName, headerName+".tmp", slices.Concat(wanted.Hash[:], d.headers[wanted.Hash]))
	}
}

// withHeader returns a version as it was committed, as far as the hint tells.
func (r *records) withHeader(v version, payload []byte) []byte {
	hint, _ := os.ReadFile(filepath.Join(r.path, headerName))
	if header, ok := bytes.CutPrefix(hint, v.Hash[:]); ok && payload != nil {
		return slices.Concat(header, payload)
	}
	return payload
}
