package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// makePolicy gives the rig's directory three roots and three approvers, of whom two must sign.
const makePolicy = `for name in r1 r2 r3 ann bob cy; do ssh-keygen -q -t ed25519 -N '' -C $name -f $name; done
{ echo need 2; cat r?.pub; } >trust
{ echo prefix site/; echo need 2; cat ann.pub bob.pub cy.pub; } >approvers
"$0" approve policy approvers --trust trust --number 1 --out policy
for root in r1 r2; do ssh-keygen -q -Y sign -n ledgerlock-policy -f $root <policy/policy >policy/$root.sig; done`

// timeApproved takes a bundle of 1 KiB in two files for each object, and then one file for all, through approvals.
func (r rig) timeApproved(names []string, newID func() ledgerlock.ID) {
	r.shell(makePolicy)
	var writers sync.WaitGroup
	own := names[:min(len(names), cmp.Or(*kinds, len(names)))]
	for some := range slices.Chunk(own, len(own)/8+1) {
		writers.Go(func() {
			for _, name := range some {
				dir, text := filepath.Join(r.dir, "out", name), text()
				must.Do(os.Mkdir(dir, 0o700))
				must.Do(errors.Join(os.WriteFile(dir+"/main.conf", text[:512], 0o600), os.WriteFile(dir+"/site.conf", text[512:], 0o600)))
			}
		})
	}
	writers.Wait()
	for i := len(own); i < len(names); i++ { // The first stays alone, for the edit. A hard link to a symbolic one takes no inode.
		if path := filepath.Join(r.dir, "out", names[i]); i < 2*len(own) {
			must.Do(os.Symlink(filepath.Base(own[max(i-len(own), 1)]), path))
		} else {
			must.Do(os.Link(filepath.Join(r.dir, "out", names[len(own)+i%len(own)]), path))
		}
	}
	const from = "--from out --match site/*"
	n, id := len(names), newID()
	r.approve("", n, from, "change", "approved")
	r.time("rollout --from", "committed", n, "rollout --from approved --id", id)
	must.Do(os.RemoveAll(filepath.Join(r.dir, "approved")))

	must.Do(os.WriteFile(filepath.Join(r.dir, "out", names[0], "site.conf"), text(), 0o600))
	r.approve(", one edit", 1, from, "edit", "edited")
	r.time("its rollout", "committed", 1, "rollout --from edited --id", newID())
	if *brief {
		return
	}
	r.approve(", one file", 0, "one", "same", "alike")
	id = newID()
	r.time("its rollout", "committed", n, "rollout alike --id", id)
	r.time("its revert", "reverted", n, "rollouts revert", id, "--id", newID())
}

// approve times the steps from some contents to their packed approval. The review is timed for one approver.
func (r rig) approve(title string, objects int, contents, change, packed string) {
	r.time("approve new"+title, "objects", objects, "approve new --prefix site/ --policy policy --out", change, contents)
	r.time("approve sign"+title, "token", -1, "approve sign --key ann", change)
	r.shell(fmt.Sprintf(`for name in ann bob; do ssh-keygen -q -Y sign -n ledgerlock-approval -f $name <%s/statement >%[1]s/$name.sig; done`, change))
	r.time("approve pack"+title, "objects", objects, "approve pack --out", packed, change)
	must.Do(os.RemoveAll(filepath.Join(r.dir, change)))
}

func (r rig) shell(script string) {
	cmd := exec.Command("sh", "-ec", script, r.command)
	cmd.Dir = r.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprint(err, ": ", strings.TrimSpace(string(out))))
	}
}
