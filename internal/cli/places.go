package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const PlacesHelp = `A backup or an archive is in a directory, or at s3://bucket/prefix. The endpoint, the region and the credentials come from
AWS_ENDPOINT_URL, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from the files in ~/.aws.`

const RecordUsage = "the `place` of the admins' record: a shared directory, or s3://bucket/prefix"

const FromUsage = "the `backup` or archive: a directory, or s3://bucket/prefix"

// BackupAt returns the place of a backup that is only to be read. The time-out is for each wait for a bucket.
func BackupAt(ctx context.Context, where string, timeout time.Duration) (backup.Place, error) {
	if !place.IsBucket(where) {
		return backup.InDir(folder.ReadOnly(where)), nil
	}
	store, err := place.OpenWithTimeout(where, timeout)
	return backup.InStore(ctx, store, ""), err
}

// NewBackupAt returns the place for a new backup.
func NewBackupAt(ctx context.Context, where string, timeout time.Duration) (backup.Place, error) {
	if place.IsBucket(where) {
		store, err := place.OpenForUploads(where, timeout)
		return backup.InStore(ctx, store, ""), err
	}
	dir, err := host.OpenDir(where)
	return backup.InDir(dir), err
}

// These are what a command's usage calls an argument, or the value of a flag, that is a local path, and one that may also be a bucket.
var (
	pathNames  = []string{"file", "path", "dir", "directory", "folder"}
	placeNames = []string{"dest", "backup", "salvage", "archive"}
)

// refuseURLs fails if a command is given a URL that it would take for a path.
func refuseURLs(cmd *cobra.Command, args []string) (err error) {
	check := func(name, value string) {
		switch name = strings.ToLower(strings.Trim(name, "{[.]}")); {
		case err != nil:
		case slices.Contains(placeNames, name) && place.LooksUnexpanded(value):
			err = UsageErrorf("%s begins with a ~, which only a shell replaces: write the whole path", Quote(value))
		case !place.LooksRemote(value):
		case slices.Contains(pathNames, name):
			err = UsageErrorf("%s is a URL or another machine's path, but this must be a local path", Quote(value))
		case slices.Contains(placeNames, name) && !place.IsBucket(value):
			err = UsageErrorf("%s is a URL or another machine's path, but a backup is in a local directory or at s3://bucket/prefix", Quote(value))
		}
	}
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		name, _ := pflag.UnquoteUsage(flag)
		check(name, flag.Value.String())
	})
	names := strings.Fields(cmd.Use)[1:]
	for _, arg := range args {
		if len(names) == 0 {
			break
		}
		if check(names[0], arg); !strings.HasSuffix(names[0], "...") {
			names = names[1:]
		}
	}
	return err
}
