package fleet

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Rollout is what one run is asked to do. The library's type of that name describes the fields.
type Rollout struct {
	ID                             proof.ID
	Prefix, Match, Message         string
	Select, Template               string
	All                            bool
	Objects, Include               []string
	Contents                       []byte
	ContentsOf                     func(object string) ([]byte, error)
	Rate                           float64
	DryRun, PlanOnly               bool
	Waves                          []Wave
	MaxFailed                      int
	MaxSilent                      *int
	Watch, Timeout                 time.Duration
	IncludeReports, IncludeDeleted bool
	OnlyExisting, SkipUnchanged    bool
	Overwrite                      bool
	Hotfix                         func(object, author string)
	Compare                        func(object string, before, after []byte)
	Reported                       func(Status)
	Progress                       func(Counts)
	WaveEnds                       func(objects []int)
	// Each gets every object's last answer, one call at a time. The flag is set if the object counts as moved.
	Each func(object string, a Answer, moved bool)
}

// Counts are a rollout's objects by outcome. The library's RolloutCounts describes them.
type Counts struct {
	Objects, Committed, Closed, Reused, Unknown, Earlier, Unsent, Moved int
	Hotfixes, Reverted, TooOld, Unchanged                               int
	ContentsChanged                                                     bool
	Difference                                                          string
	Aborted                                                             bool
	Planned, Asked, Reports, Deleted, NoContents, Halted                int
	Wave, Waves, MaxFailed                                              int
	MaxSilent                                                           *int
	Applied, Failed, Silent                                             int
	Off, Held, Scheduled, RolledBack                                    int
	Waiting, Watching                                                   bool
	Watch, Watched, Timeout                                             time.Duration
	Stopped                                                             Stop
}

func (r Rollout) terms() Terms {
	t := Terms{Waves: r.Waves, MaxFailed: r.MaxFailed, MaxSilent: r.MaxSilent, Watch: r.Watch}
	if len(t.Waves) > 0 {
		t.Timeout = r.Timeout
	}
	return t
}

func (r Rollout) check() error {
	switch err := checkMatch(r.Match); {
	case err != nil:
		return err
	case r.ContentsOf != nil && r.Contents != nil:
		return errors.New("a rollout has either Contents or ContentsOf")
	case r.All && len(r.Objects) > 0:
		return errors.New("a rollout has either All or Objects")
	}
	for _, object := range slices.Concat(r.Objects, r.Include) {
		err := proof.CheckObject(object)
		switch {
		case err != nil:
		case !strings.HasPrefix(object, r.Prefix):
			err = fmt.Errorf("it does not start with %q", r.Prefix)
		case proof.IsRolloutRecord(object):
			err = errors.New("it is not an ordinary object")
		case !Matches(r.Match, object):
			err = fmt.Errorf("it does not match %q", r.Match)
		}
		if err != nil {
			return &ObjectError{object, err}
		}
	}
	return cmp.Or(checkPrefix(r.Prefix), checkSize(r.Contents), checkMessage(r.Message), checkRate(r.Rate),
		r.terms().check())
}

func checkMatch(pattern string) error {
	if _, err := path.Match(pattern, ""); err != nil || len(pattern) > proof.MaxObjectName || !utf8.ValidString(pattern) {
		return fmt.Errorf("%.100q is not a pattern of object names", pattern)
	}
	return nil
}

func checkPrefix(prefix string) error {
	switch {
	case len(prefix) > proof.MaxPlanPrefix:
		return fmt.Errorf("a rollout's prefix has at most %d bytes, and this one has %d", proof.MaxPlanPrefix, len(prefix))
	case !utf8.ValidString(prefix) || proof.IsRolloutRecord(prefix):
		return fmt.Errorf("%q is not a prefix of ordinary objects", prefix)
	}
	return nil
}

func checkMessage(message string) error {
	if len(message) > maxMessage || !utf8.ValidString(message) {
		return fmt.Errorf("a rollout's message is UTF-8 of at most %d bytes", maxMessage)
	}
	return nil
}

func checkSize(contents []byte) error {
	if len(contents) > proof.MaxContents {
		return fmt.Errorf("the contents have %d bytes, and the limit is %d", len(contents), proof.MaxContents)
	}
	return nil
}

func checkRate(rate float64) error {
	if rate < 0 || math.IsNaN(rate) {
		return fmt.Errorf("the rate %v is not a number of commits a second", rate)
	}
	return nil
}

func (r Rollout) change() change {
	if r.ContentsOf != nil {
		return change{PerObject: true}
	}
	return change{Digest: sha256.Sum256(r.Contents)}
}

func (r Rollout) contentsOf(object string) ([]byte, error) {
	if r.ContentsOf == nil {
		return r.Contents, nil
	}
	contents, err := r.ContentsOf(object)
	if err == nil && checkSize(contents) != nil {
		err = &ObjectError{object, checkSize(contents)}
	}
	return contents, err
}

// Matches reports whether an object's name matches a pattern of path.Match. The empty pattern matches every name.
func Matches(pattern, object string) bool {
	if pattern == "" {
		return true
	}
	matched, _ := path.Match(pattern, object) // A bad pattern matches nothing.
	return matched
}
