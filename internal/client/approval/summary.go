package approval

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
)

// Summary tells a person what a version holds, and who has approved it. It has none of the files' data.
type Summary struct {
	// Damage says why no agent could unpack the contents. The rest is then empty.
	Damage string        `json:"damage,omitzero"`
	Files  []FileSummary `json:"files,omitzero"`
	// Approval is as Describe returns it. Approved and Approvers are set only if roots have vouched for that.
	Approval  string   `json:"approval,omitzero"`
	Approved  bool     `json:"approved"`
	Approvers []string `json:"approvers,omitzero"`
}

// FileSummary is a file of a bundle. A single file has only a size.
type FileSummary struct {
	Path string `json:"path,omitzero"`
	Mode string `json:"mode,omitzero"`
	Size int    `json:"size"`
}

// Summarize describes an object's contents.
func (c *Checker) Summarize(object string, contents []byte) Summary {
	e, err := envelope.Open(contents)
	if err != nil {
		return Summary{Damage: err.Error()}
	}
	f := c.Check(object, e)
	s := Summary{Approval: c.Describe(f)}
	if c.Roots != nil && (Memory{}).Seeing(f.Rule).Refusal(f.Grant) == "" {
		s.Approved, s.Approvers = true, f.Names
	}
	if e.Files == nil {
		s.Files = []FileSummary{{Size: len(e.Payload)}}
	}
	for _, file := range e.Files {
		s.Files = append(s.Files, FileSummary{file.Path, fmt.Sprintf("%04o", uint32(file.Mode)), len(file.Data)})
	}
	return s
}
