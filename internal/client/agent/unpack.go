package agent

import (
	"crypto/sha256"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// terms are what a version's envelope says to the machine.
type terms struct {
	// unfit says why this agent can never install the contents. It is empty if it can.
	unfit string
}

// unpack makes the offer of a version's contents. Nothing from the cluster reaches the driver in any other way.
func (c *Config) unpack(v version, contents []byte) offer {
	e, err := envelope.Open(contents)
	switch {
	case err != nil:
	case c.IsDir && e.Files == nil:
		err = errors.New("it is a single file, and this agent keeps a directory: commit a directory, or give the agent --file")
	case !c.IsDir && e.Files != nil:
		err = errors.New("it is a bundle of files, and this agent keeps a single file: commit a file, or give the agent --dir")
	}
	if err != nil {
		// No file has such contents, so no entry of the record can come to stand for them.
		sum := sha256.Sum256(contents)
		return offer{version: v, contents: append([]byte("\x00unfit "), sum[:]...), terms: terms{unfit: describe(err)}}
	}
	return offer{version: v, contents: e.Payload}
}

// refusal says at which step, and why, the agent will not install a version. Both are empty if it may.
func (s *state) refusal(t terms) (step, why string) {
	if t.unfit != "" {
		return stepUnpack, t.unfit
	}
	return "", ""
}
