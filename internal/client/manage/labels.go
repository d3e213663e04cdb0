package manage

import (
	"cmp"
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Labels returns the names with a prefix that the register knows, or that have labels. It has every change from before the call.
// It needs the control group, and is for admins, operators and those who may plan rollouts. It calls answered, unless that is nil, after each page.
func Labels(ctx context.Context, p Pool, prefix string, answered func()) (*label.Directory, error) {
	return RefreshLabels(ctx, p, prefix, nil, answered)
}

// RefreshLabels is Labels for a caller that may have an earlier result for that prefix. If that is still right, one small call returns it.
func RefreshLabels(ctx context.Context, p Pool, prefix string, last *label.Directory, answered func()) (*label.Directory, error) {
	all := new(label.Directory)
	last = cmp.Or(last, all)
	for call := (&pb.LabelsCall{Prefix: prefix, KnownEdition: []byte(last.Edition)}); ; {
		page, err := addLabels(ctx, p, call, all)
		if err != nil {
			return nil, err
		}
		if answered != nil {
			answered()
		}
		switch edition := string(page.Edition); {
		case edition != "" && edition == string(call.KnownEdition):
			return last, nil
		case call.After == "":
			all.Edition = edition
		case all.Edition != edition:
			all.Edition = ""
		}
		if !page.More {
			return all, nil
		}
		call = &pb.LabelsCall{Prefix: prefix, After: page.Names[len(page.Names)-1]}
	}
}

// LabelsOf is Labels for some names. The result has the access log's changes up to the number seen, at least.
func LabelsOf(ctx context.Context, p Pool, names []string) (_ *label.Directory, seen uint64, _ error) {
	all := new(label.Directory)
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	for first := true; len(names) > 0; first = false {
		count := NamesThatFit(names)
		page, err := addLabels(ctx, p, &pb.LabelsCall{Names: names[:count]}, all)
		if err != nil {
			return nil, 0, err
		}
		if first {
			seen = page.Number
		}
		if page.More {
			count = slices.Index(names[:count], page.Names[len(page.Names)-1]) + 1
			if count == 0 {
				return nil, 0, transport.ErrProtocol
			}
		}
		names = names[count:]
	}
	return all, seen, nil
}

// NamesThatFit returns how many of the first names go into one call.
func NamesThatFit(names []string) (count int) {
	for size := 0; count < len(names) && size < register.MaxChange; count++ {
		size += len(names[count]) + 4
	}
	return count
}

func addLabels(ctx context.Context, p Pool, call *pb.LabelsCall, to *label.Directory) (*pb.LabelPage, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_Labels{Labels: call}})
	if err != nil {
		return nil, err
	}
	page := reply.Labels
	if page == nil || len(page.SetOf) != len(page.Names) || page.More && len(page.Names) == 0 ||
		slices.ContainsFunc(page.SetOf, func(place uint32) bool { return int(place) >= len(page.Sets) }) {
		return nil, transport.ErrProtocol
	}
	for i, name := range page.Names {
		set := label.Set(page.Sets[page.SetOf[i]])
		if _, revoked := slices.BinarySearch(page.Revoked, uint32(i)); revoked {
			to.AddRevoked(name, set)
		} else {
			to.Add(name, set)
		}
	}
	return page, nil
}
