package main

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A path such as s3://bucket/monday is valid, and leads to a local directory named "s3:". Nobody means that.
var urlScheme = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]+://`)

// placeNames are what a command's usage calls an argument, or the value of a flag, that is a file or a directory.
var placeNames = []string{"file", "path", "dir", "directory", "folder", "salvage", "backup"}

// refuseURLs fails if a command is given a URL in place of a file or a directory.
func refuseURLs(cmd *cobra.Command, args []string) (err error) {
	check := func(name, value string) {
		if err == nil && urlScheme.MatchString(value) && slices.Contains(placeNames, strings.ToLower(strings.Trim(name, "{[.]}"))) {
			err = usageErrorf("%s is a URL, but this command reads and writes only local files. Give a local path, and copy to or from there with another tool", quote(value))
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
