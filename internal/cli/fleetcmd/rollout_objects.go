package fleetcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
)

// objectChoice is the flags that choose a rollout's objects and their contents.
type objectChoice struct {
	prefix, match, objects, from  string
	list                          cli.ListFlags
	template, selector            string
	create, openPrefix, overwrite bool
	contents                      *cli.ContentsFlags

	objectsText string // This is the file of --objects, once it has been read.
}

func (o *objectChoice) addFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&o.prefix, "prefix", "", "the `text` that the objects' names start with")
	cobra.CheckErr(cmd.MarkFlagRequired("prefix"))
	cli.AddOpenPrefixFlag(cmd, &o.openPrefix)
	flags.StringVar(&o.match, "match", "", "plan only the objects whose whole names match this `pattern`, such as 'fleet/*/config'")
	flags.StringVar(&o.selector, "select", "", "plan only the objects of the names whose labels match this `selector`, such as 'site=ber,ring in (1,2)'")
	flags.StringVar(&o.objects, "objects", "", "a `file` that names objects, one a line")
	flags.StringVar(&o.list.Path, "list", "", "a `file` that names appliances, as enroll takes it")
	flags.StringVar(&o.list.Column, "column", "", "the list is a table (CSV or TSV), and the names have this `heading`")
	flags.StringVar(&o.template, "template", "", "the object of each name, for --list or a selector: a `pattern` such as 'fleet/{name}/config'")
	flags.BoolVar(&o.create, "create", false, "create the objects of --objects, --list or --from that don't exist, or are deleted")
	flags.StringVar(&o.from, "from", "", "in place of FILE, give each object the file of its name under this `directory`")
	flags.BoolVar(&o.overwrite, "overwrite", false, "with --from, also replace hotfixes: heads that another name made outside a rollout")
	o.contents = cli.AddContentsFlags(cmd)
	cmd.Args = fileOrFrom
}

func fileOrFrom(cmd *cobra.Command, args []string) error {
	if cmd.Flags().Changed("from") {
		return cli.Arguments()(cmd, args)
	}
	return cli.Arguments("FILE")(cmd, args)
}

func (o *objectChoice) namesObjects() bool { return o.objects != "" || o.list.Path != "" }

func (o *objectChoice) check(cmd *cobra.Command, args []string) error {
	if err := cli.RefuseEmpty(cmd, "match", "objects", "from", "list", "column", "template", "select"); err != nil {
		return err
	}
	fromInput := slices.DeleteFunc(slices.Concat(args, []string{o.objects, o.list.Path}), func(path string) bool { return path != "-" })
	switch _, err := path.Match(o.match, ""); {
	case o.prefix == "":
		return cli.UsageErrorf("--prefix is empty, which would mean every object in the cluster")
	case err != nil:
		return cli.UsageErrorf("--match %s: %w", cli.Quote(o.match), err)
	case o.list.Path == "" && (o.list.Column != "" || o.template != "" && !o.usesLabels(cmd)):
		return cli.UsageErrorf("--template and --column go with --list, and --template also with a selector")
	case o.list.Path != "" && !strings.Contains(o.template, enrolment.NamePlace):
		return cli.UsageErrorf("--list needs a --template with %s in it, such as '%s%[1]s/config'", enrolment.NamePlace, o.prefix)
	case o.list.Path != "" && strings.Contains(o.template, "*"):
		return cli.UsageErrorf("--list needs each object's whole name, so its --template can't have a *")
	case strings.ContainsAny(strings.ReplaceAll(o.template, enrolment.NamePlace, ""), "{}"):
		return cli.UsageErrorf("--template %s: only %s is filled in", cli.Quote(o.template), enrolment.NamePlace)
	case o.create && !o.namesObjects() && o.from == "":
		return cli.UsageErrorf("--create needs --objects, --list or --from")
	case o.overwrite && o.from == "":
		return cli.UsageErrorf("--overwrite goes with --from")
	case !o.create && o.objects != "" && o.list.Path != "":
		return cli.UsageErrorf("beside --objects, --list only names objects to create, and so needs --create")
	case len(fromInput) > 1:
		return cli.UsageErrorf("standard input can be only one of FILE, --objects and --list")
	}
	if _, err := label.Parse(o.selector); err != nil && o.selector != "" {
		return cli.UsageErrorf("--select: %w", err)
	}
	if _, err := label.ParseLayout(o.template, o.prefix); err != nil && o.usesLabels(cmd) {
		return cli.UsageErrorf("--template: %w", err)
	}
	return nil
}

// usesLabels reports whether the command has a selector, for its objects or as a wave.
func (o *objectChoice) usesLabels(cmd *cobra.Command) bool {
	waves, _ := fleet.ParseWaves(cmd.Flag("waves").Value.String()) // The flag's own check refuses bad ones.
	return o.selector != "" || slices.ContainsFunc(waves, func(w fleet.Wave) bool { return w.Selector != "" })
}

// given returns the flags that make the same choice.
func (o *objectChoice) given(cmd *cobra.Command) []string {
	flags := cli.GivenFlags(cmd, "from", "prefix", "match", "select")
	if cmd.Name() != "plan" || o.namesObjects() || o.selector != "" { // A run of a plan needs no template for the plan's waves.
		flags = append(flags, cli.GivenFlags(cmd, "objects", "list", "column", "template")...)
	}
	if o.create && (cmd.Name() != "plan" || o.namesObjects()) {
		flags = append(flags, "--create")
	}
	if o.openPrefix {
		flags = append(flags, "--open-prefix")
	}
	if o.overwrite {
		flags = append(flags, "--overwrite")
	}
	if o.contents.AllowEmpty {
		flags = append(flags, "--allow-empty")
	}
	return flags
}

// read fills in a rollout's objects and contents. It needs no cluster.
func (o *objectChoice) read(cmd *cobra.Command, args []string, r *ledgerlock.Rollout) (err error) {
	r.Prefix, r.Match, r.All = o.prefix, o.match, !o.namesObjects()
	r.IncludeReports, r.IncludeDeleted, r.OnlyExisting = o.namesObjects(), o.create, !o.create
	if o.usesLabels(cmd) {
		r.Select, r.Template = o.selector, o.template
	}
	if o.from == "" {
		r.Contents, err = o.contents.Read(cmd, args[0])
	} else {
		r.ContentsOf, r.SkipUnchanged, r.Overwrite = o.contentsOf(cmd), true, o.overwrite
		r.Include, err = o.listFiles()
	}
	if err == nil && o.list.Path != "" {
		r.Objects, err = o.list.Names(cmd, nil)
		for i, name := range r.Objects {
			r.Objects[i] = strings.ReplaceAll(o.template, enrolment.NamePlace, name)
		}
	}
	if err == nil && o.objects != "" {
		r.Include = append(r.Include, r.Objects...)
		r.Objects, err = o.readObjects(cmd)
	}
	return err
}

func (o *objectChoice) readObjects(cmd *cobra.Command) ([]string, error) {
	list, err := cli.ReadInput(cmd, o.objects, enrolment.MaxList)
	if err != nil {
		return nil, err
	}
	o.objectsText = string(profile.Text(list))
	objects := slices.DeleteFunc(o.lines(), func(name string) bool { return name == "" })
	if len(objects) == 0 {
		return nil, fmt.Errorf("%s names no object", cli.Quote(o.objects))
	}
	return objects, nil
}

func (o *objectChoice) lines() []string {
	lines := strings.Split(o.objectsText, "\n")
	for i := range lines {
		lines[i] = strings.TrimSpace(lines[i])
	}
	return lines
}

// explain adds to a problem with one object where that was named, and how to mend it.
func (o *objectChoice) explain(err error) error {
	problem, ok := errors.AsType[*fleet.ObjectError](err)
	if !ok {
		return err
	}
	if i := slices.Index(o.lines(), problem.Object); i >= 0 {
		err = fmt.Errorf("%s, line %d: %w", cli.Quote(o.objects), i+1, err)
	} else if file, _, missing := o.fileOf(problem.Object); o.from != "" && missing == nil {
		err = fmt.Errorf("the file %s: %w", cli.Quote(file), err)
	}
	if errors.Is(err, ledgerlock.ErrNoObject) {
		err = fmt.Errorf("%w; --create would make it", err)
		if o.from != "" && o.match == "" {
			err = fmt.Errorf("%w, and --match would pack each directory that fits it as one object", err)
		}
	}
	return err
}

// checkReach refuses a prefix that covers more names than were probably meant.
func (o *objectChoice) checkReach(c *cli.Invocation, r *ledgerlock.Rollout) error {
	if o.openPrefix || !r.All {
		return nil
	} else if o.from != "" {
		return cli.CheckReach(o.prefix, r.Include)
	}
	return c.CheckListedReach(o.prefix, o.match)
}

// listFiles returns the names of the objects that have contents under --from.
func (o *objectChoice) listFiles() ([]string, error) {
	names, err := o.addFiles(nil, "")
	if err == nil && len(names) == 0 {
		err = cli.CodeNotFound.Errorf("%s has no file for this rollout: each must have its object's whole name, which starts with %s", cli.Quote(o.from), cli.Quote(o.prefix))
	}
	return names, err
}

// addFiles adds the names of the files in a directory of --from that the plan would cover as objects. It follows links.
// The directory's name is empty, or ends with a slash.
func (o *objectChoice) addFiles(names []string, dir string) ([]string, error) {
	entries, err := os.ReadDir(o.inFrom(filepath.FromSlash(dir)))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		name, kind := dir+entry.Name(), entry.Type()
		covered := strings.HasPrefix(name, o.prefix)
		if !covered && !strings.HasPrefix(o.prefix, name+"/") {
			continue
		}
		if kind&fs.ModeSymlink != 0 {
			info, err := os.Stat(o.inFrom(filepath.FromSlash(name)))
			if err != nil {
				return nil, err
			}
			kind = info.Mode()
		}
		if kind.IsDir() && (!covered || !o.packs(name)) {
			if names, err = o.addFiles(names, name+"/"); err != nil {
				return nil, err
			}
		} else if covered && fleet.Matches(o.match, name) {
			names = append(names, name)
		}
	}
	return names, nil
}

// packs reports whether a directory under --from is one object's bundle. Nothing below a name that fits a pattern can fit it too.
func (o *objectChoice) packs(name string) bool { return o.match != "" && fleet.Matches(o.match, name) }

// inFrom always keeps the directory in the path, so that a file named - is not taken for standard input.
func (o *objectChoice) inFrom(local string) string {
	return strings.TrimSuffix(o.from, string(filepath.Separator)) + string(filepath.Separator) + local
}

// fileOf returns the path and the size of an object's file. That of a directory is over any limit. Appliances choose names too,
// so one such as fleet/a1/../a2/config must not lead to another's file.
func (o *objectChoice) fileOf(object string) (string, int64, error) {
	local, err := filepath.Localize(object)
	if err != nil {
		return "", 0, fmt.Errorf("%q can't be the name of a file under --from: %w", object, fs.ErrNotExist)
	}
	file := o.inFrom(local)
	switch info, err := os.Stat(file); {
	case errors.Is(err, fs.ErrPermission), errors.Is(err, fs.ErrNotExist):
		return "", 0, err
	case err == nil && info.IsDir() && o.packs(object):
		return file, math.MaxInt64, nil
	case err == nil && info.IsDir():
		return "", 0, fmt.Errorf("%s is a directory, which is packed only if its name fits --match: %w", cli.Quote(file), fs.ErrNotExist)
	case err != nil || !info.Mode().IsRegular():
		return "", 0, fmt.Errorf("%s is not a plain file: %w", cli.Quote(file), fs.ErrNotExist)
	default:
		return file, info.Size(), nil
	}
}

func (o *objectChoice) contentsOf(cmd *cobra.Command) func(object string) ([]byte, error) {
	checkNoModes := sync.OnceValue(func() error { return envelope.CheckNoModes(o.from) })
	return func(object string) ([]byte, error) {
		if err := checkNoModes(); err != nil {
			return nil, cli.CodeInvalid.Errorf("%w", err)
		}
		file, size, err := o.fileOf(object)
		if err != nil {
			return nil, err
		}
		if size <= ledgerlock.MaxContents { // A plain file can't block, so it needs no goroutine that a signal could abandon.
			if contents, err := os.ReadFile(file); len(contents) > 0 || err != nil {
				return contents, err
			}
		}
		return o.contents.Read(cmd, file) // This has the rules for a directory, and for a file that is empty or too large.
	}
}
