package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const maxObjectList = 256 << 20

// objectChoice is the flags that choose a rollout's objects and their contents.
type objectChoice struct {
	prefix, match, objects, from string
	create, openPrefix           bool
	contents                     *contentsFlags
}

func addPrefixFlag(cmd *cobra.Command, prefix *string) {
	cmd.Flags().StringVar(prefix, "prefix", "", "the `text` that the objects' names start with")
	cobra.CheckErr(cmd.MarkFlagRequired("prefix"))
}

func checkPrefix(prefix string) error {
	if prefix == "" {
		return usageErrorf("--prefix is empty, which would mean every object in the cluster")
	}
	return nil
}

func (o *objectChoice) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	addPrefixFlag(cmd, &o.prefix)
	addOpenPrefixFlag(cmd, &o.openPrefix)
	flags.StringVar(&o.match, "match", "", "only the objects whose whole names match this `pattern`, such as 'fleet/*/config'")
	flags.StringVar(&o.objects, "objects", "", "only the objects that this `file` names, one a line")
	flags.BoolVar(&o.create, "create", false, "let --objects name objects that don't exist yet, or are deleted")
	flags.StringVar(&o.from, "from", "", "in place of FILE, give each object the file of its name under this `directory`")
	o.contents = addContentsFlags(cmd)
}

// refuseEmpty refuses a flag that was given with no value, as an unset shell variable leaves it.
func refuseEmpty(cmd *cobra.Command, names ...string) error {
	for _, name := range names {
		if flag := cmd.Flag(name); flag.Changed && flag.Value.String() == "" {
			return usageErrorf("--%s is empty", name)
		}
	}
	return nil
}

func (o *objectChoice) check(cmd *cobra.Command, args []string) error {
	if err := refuseEmpty(cmd, "match", "objects", "from"); err != nil {
		return err
	}
	switch _, err := path.Match(o.match, ""); {
	case err != nil:
		return usageErrorf("--match %s: %w", quote(o.match), err)
	case o.create && o.objects == "":
		return usageErrorf("--create needs --objects")
	case slices.Contains(args, "-") && o.objects == "-":
		return usageErrorf("standard input can't be both FILE and --objects")
	}
	return checkPrefix(o.prefix)
}

// given returns the flags that make the same choice.
func (o *objectChoice) given(cmd *cobra.Command) []string {
	flags := givenFlags(cmd, "from", "prefix", "match", "objects")
	if o.create {
		flags = append(flags, "--create")
	}
	if o.openPrefix {
		flags = append(flags, "--open-prefix")
	}
	if o.contents.allowEmpty {
		flags = append(flags, "--allow-empty")
	}
	return flags
}

func (o *objectChoice) readList(cmd *cobra.Command) (string, error) {
	if o.objects == "" {
		return "", nil
	}
	list, err := readInput(cmd, o.objects, maxObjectList)
	return string(profile.Text(list)), err
}

// choose returns the objects to change.
func (o *objectChoice) choose(c *invocation, list string) ([]string, error) {
	if o.objects != "" {
		known, err := c.names(c.ListWithDeleted(c.ctx, o.prefix, "")) // A list stays good after one of its objects is deleted.
		if err != nil {
			return nil, err
		}
		return o.listed(list, known)
	}
	existing, err := c.objectsUnder(o.prefix)
	switch {
	case err != nil:
		return nil, err
	case len(existing) == 0:
		return nil, codeNotFound.errorf("no object starts with %s", quote(o.prefix))
	case o.match != "":
		if existing = slices.DeleteFunc(existing, func(name string) bool { return !fleet.Matches(o.match, name) }); len(existing) == 0 {
			return nil, codeNotFound.errorf("no object under %s matches %s", quote(o.prefix), quote(o.match))
		}
	case o.from != "":
		if existing, err = o.withFiles(c.cmd, existing); err != nil {
			return nil, err
		}
	}
	if o.openPrefix {
		return existing, nil
	}
	return existing, checkReach(o.prefix, existing)
}

// listed returns the objects of --objects. A name that was mistyped must not make a new object by accident.
func (o *objectChoice) listed(list string, existing []string) (chosen []string, err error) {
	for i, line := range strings.Split(list, "\n") {
		name := strings.TrimSpace(line)
		_, exists := slices.BinarySearch(existing, name)
		switch err = proof.CheckObject(name); {
		case name == "":
			continue
		case err != nil:
		case !fleet.Matches(o.match, name):
			err = fmt.Errorf("%s does not match %s", quote(name), quote(o.match))
		case exists:
		case !strings.HasPrefix(name, o.prefix):
			err = fmt.Errorf("%s does not start with %s", quote(name), quote(o.prefix))
		case name != harmless(name):
			err = fmt.Errorf("%s has a control character: give one name a line", quote(name))
		case !o.create:
			err = codeNotFound.errorf("%s does not exist; --create would make it", quote(name))
		}
		if err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", quote(o.objects), i+1, err)
		}
		chosen = append(chosen, name)
	}
	if len(chosen) == 0 {
		return nil, fmt.Errorf("%s names no object", quote(o.objects))
	}
	return chosen, nil
}

// withFiles passes by the objects that have no file under --from. If that were an error,
// any appliance could stop the rollout by making an object.
func (o *objectChoice) withFiles(cmd *cobra.Command, objects []string) (chosen []string, err error) {
	var without []string
	for _, object := range objects {
		if _, err := o.fileOf(object); errors.Is(err, fs.ErrPermission) {
			return nil, err
		} else if err != nil {
			without = append(without, object)
		} else {
			chosen = append(chosen, object)
		}
	}
	if len(chosen) == 0 {
		return nil, codeNotFound.errorf("no object under %s has a file, such as %s", quote(o.prefix), quote(o.from+"/"+without[0]))
	}
	if len(without) > 0 {
		note(cmd, "skipping %s with no file under %s, such as %q", plural(len(without), "object"), quote(o.from), without[0])
	}
	return chosen, nil
}

// fileOf returns the path of an object's file. Appliances choose names too,
// so one such as fleet/a1/../a2/config must not lead to another's file.
func (o *objectChoice) fileOf(object string) (string, error) {
	local, err := filepath.Localize(object)
	if err != nil {
		return "", fmt.Errorf("%q can't be the name of a file under --from", object)
	}
	file := filepath.Join(o.from, local)
	info, err := os.Stat(file)
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is not a plain file", quote(file))
	}
	return file, err
}

func (o *objectChoice) contentsOf(cmd *cobra.Command) func(object string) ([]byte, error) {
	return func(object string) ([]byte, error) {
		file, err := o.fileOf(object)
		if err != nil {
			return nil, err
		}
		if file == "-" {
			file = "./-" // This file is not standard input.
		}
		return o.contents.read(cmd, file)
	}
}
