package adminapi

import (
	"bytes"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// ServeLabels takes over a call that reads labels. Its answer has every change that was made before it.
func (a *API) ServeLabels(c *call.Call) {
	a.UnlessRevoked(c, func(c *call.Call) {
		a.changeAccess(c, new(pb.ControlCall), func() {
			v := a.Access.View()
			page := labelPage(v.Table, c.Request.GetLabels())
			page.Number = v.State.GetNumber()
			c.Answer(&pb.Reply{Labels: page})
		})
	})
}

// hasLevel4 refuses a call for a feature that the control group leaves out of an entry below that level.
func (a *API) hasLevel4(c *call.Call, feature string) bool {
	if a.Map().LevelInUse() < pb.Level4 {
		c.Fail(pb.Reply_INVALID, "%s need feature level %d: %s", feature, pb.Level4, pb.HowToUpgrade)
		return false
	}
	return true
}

func labelPage(t *register.Table, call *pb.LabelsCall) *pb.LabelPage {
	const perName = 4
	page, places, size := &pb.LabelPage{Edition: t.Edition()}, map[label.Set]uint32{}, 0
	if bytes.Equal(call.KnownEdition, page.Edition) {
		return page
	}
	all := t.AllLabels(call.Prefix, call.After)
	if len(call.Names) > 0 {
		all = func(yield func(string, label.Set) bool) {
			for _, name := range call.Names {
				if set, known := t.Labels(name); known && !yield(name, set) {
					return
				}
			}
		}
	}
	for name, set := range all {
		if size > maxPage {
			page.More = true
			break
		}
		place, found := places[set]
		if !found {
			place, size = uint32(len(page.Sets)), size+len(set)+perName
			places[set], page.Sets = place, append(page.Sets, string(set))
		}
		if t.IsRevoked(name) {
			page.Revoked, size = append(page.Revoked, uint32(len(page.Names))), size+perName
		}
		page.Names, page.SetOf, size = append(page.Names, name), append(page.SetOf, place), size+len(name)+perName
	}
	return page
}

// relabel carries out an admin's change of labels, once the node's map is current.
func (a *API) relabel(c *call.Call, call *pb.Relabel) {
	if !a.hasLevel4(c, "labels") {
		return
	}
	for _, l := range call.GetLabels() {
		if err := register.CheckLabelling(l); err != nil {
			c.Fail(pb.Reply_INVALID, "%v", err)
			return
		}
	}
	record, _ := (&pb.AccessChange{Labels: call.GetLabels()}).MarshalVT() // The message has no field that can fail to encode.
	a.changeAccess(c, &pb.ControlCall{Record: record, JudgedAt: new(call.GetSeen())}, func() { c.Answer(&pb.Reply{Access: a.read(new(pb.AccessCall))}) })
}
