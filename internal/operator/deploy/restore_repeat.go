package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restore has made its cluster once the lineage has that, and only then moves the machines' folders into place.
// So a repeat finishes an attempt that got so far. Of any other it records that no machine has appeared, since the old anchors may name it.

// attemptFile is in unfinishedDir.
const attemptFile = ".attempt"

// Attempt is what a restore notes beside the folders that it has written.
type Attempt struct {
	Tag string `json:"tag"`
	// Request is as in RestoreOptions.
	Request  string   `json:"request"`
	Machines []string `json:"machines"`
	// Retired has the old anchors that name it as their successor.
	Retired []*pb.AnchorInfo `json:"retired"`
	// Earlier has the other restores that those named when it began, and that the admin's word has ended.
	Earlier []string `json:"earlier"`
	// Unconfirmed says that the cluster will wait for its admin to confirm its access.
	Unconfirmed bool `json:"unconfirmed"`
}

func (a Attempt) write(scratch string) error {
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return host.WriteFile(host.DirAt(scratch), attemptFile, data)
}

// FinishRestore settles the attempt that was interrupted in a directory, if any. It returns that if the directory now has its cluster.
func FinishRestore(ctx context.Context, admin *profile.Profile, rescuer *rescue.Admin, dir string, o RestoreOptions) (*Attempt, error) {
	scratch, top := filepath.Join(dir, unfinishedDir), host.DirAt(dir)
	if MustBeFree(filepath.Join(scratch, attemptFile)) == nil {
		return nil, nil
	}
	lock, err := top.Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	a, record := new(Attempt), lineageOf(admin)
	data, err := os.ReadFile(filepath.Join(scratch, attemptFile))
	if err == nil {
		err = json.Unmarshal(data, a)
	}
	if err != nil {
		return nil, fmt.Errorf("the note of the interrupted restore in %s: %w", scratch, err)
	}
	known, err := record.Read()
	if err != nil {
		return nil, err
	}
	moved := func(name string) bool { return MustBeFree(filepath.Join(scratch, name)) == nil }
	switch made := known.Find(a.Tag); {
	case made == nil && !slices.ContainsFunc(a.Machines, moved):
		if err := abandon(ctx, record, a.Tag); err != nil {
			return nil, err
		}
		return nil, moveAll(dir, scratch, slices.DeleteFunc(caFiles(), func(name string) bool { return !moved(name) }))
	case made == nil:
		return nil, fmt.Errorf("a restore into %s was interrupted: repeat it with the same profile, or empty that directory", dir)
	case !made.Ended.IsZero():
		return nil, fmt.Errorf("%s has an unfinished cluster, which a later restore has replaced: empty that directory", dir)
	case a.Request != o.Request:
		return nil, fmt.Errorf("a restore into %s was interrupted once it had made its cluster: to finish it, repeat it with %s", dir, a.Request)
	}
	if err := a.checkLast(ctx, rescuer, known, o.OldClusterIsOff); err != nil {
		return nil, err
	}
	if err := (lineage.File{Dir: dir, CA: record.CA}).Write(known); err != nil {
		return nil, err
	}
	if err := moveAll(scratch, dir, slices.DeleteFunc(append(slices.Clone(a.Machines), profile.AdminFile), moved)); err != nil {
		return nil, err
	}
	return a, errors.Join(os.RemoveAll(scratch), os.RemoveAll(filepath.Join(dir, seedsDir)))
}

// checkLast makes sure that no restore has replaced the attempt's cluster from another copy of the admin's directory.
func (a Attempt) checkLast(ctx context.Context, rescuer *rescue.Admin, known *lineage.Lineage, oldClusterIsOff bool) error {
	old := rescuer.FindOld(ctx, &pb.ClusterMap{Anchors: a.Retired})
	answered := map[string]int{} // This says by how many a set's anchors that answer outnumber the others.
	for _, anchor := range old.Anchors {
		for _, tag := range anchor.Report.Retirement.GetSuccessors() {
			if !slices.Contains(known.Abandoned, tag) && known.Find(tag) == nil && !slices.Contains(a.Earlier, tag) {
				return errOvertaken(tag)
			}
		}
		answered[anchor.Set] += 2
	}
	for _, anchor := range a.Retired {
		answered[anchor.Set]--
	}
	if !oldClusterIsOff && slices.ContainsFunc(a.Retired, func(anchor *pb.AnchorInfo) bool { return answered[anchor.Set] <= 0 }) {
		return fmt.Errorf("too few of the old anchors answer to show that no other restore has followed: start %s. "+
			"If they are off for good, and there has been none, add --old-cluster-is-off", strings.Join(namesOf(a.Retired), ", "))
	}
	return context.Cause(ctx)
}

// abandon records that a restore has made no cluster, and never will.
func abandon(ctx context.Context, record lineage.File, tag string) error {
	_, err := record.Change(ctx, func(l *lineage.Lineage) error {
		l.Abandoned = append(l.Abandoned, tag)
		return nil
	})
	return err
}
