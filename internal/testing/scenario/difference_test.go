package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// edition returns contents that don't compress, and differ from another edition's in two places.
func edition(n int) string {
	b := make([]byte, 4000)
	must.Get(rand.NewChaCha8([32]byte{}).Read(b))
	copy(b[100*n:], fmt.Sprint("edition ", n))
	return string(b)
}

// recordForms returns the forms in which contents have reached the client since it was last called.
func (k *client) recordForms() func() string {
	get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	var forms []string
	for _, pipe := range k.cluster.Pipes() {
		if pipe.To != k.process {
			continue
		}
		pipe.OnWrite = func(frame []byte) {
			reply := new(pb.Reply)
			must.Do(reply.UnmarshalVT(frame[transport.FrameHeader:]))
			for _, sealed := range reply.Contents {
				forms = append(forms, formOf(sealed))
			}
		}
	}
	return func() (all string) {
		all, forms = strings.Join(forms, " "), nil
		return all
	}
}

func formOf(sealed *pb.Sealed) string {
	switch {
	case sealed.Transaction != nil:
		return "whole"
	case sealed.Difference != nil:
		return "difference"
	}
	return "none"
}

func TestGetSinceGivesTheHeadWhateverTheBase(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	k := c.newClientOf([]string{"b"}, applianceID, c.NewDisk("state"))
	forms := k.recordForms()
	first := c.ends(k.put(edition(1)), "v1").Receipt.Head()
	c.rotate(true)
	c.ends(k.put(edition(2)), "v2")
	last := c.ends(k.put(edition(3)), "v3").Receipt.Head()
	comesAs := func(base ledgerlock.Head, contents, want string) {
		t.Helper()
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) {
			return k.GetSince(ctx, object, base, []byte(contents))
		})
		must.Equal(t, value.Head() == last && string(value.Contents) == edition(3), true)
		must.Equal(t, forms(), want)
	}
	comesAs(first, edition(1), "difference")
	comesAs(last, edition(3), "difference")
	comesAs(first, "x"+edition(1)[1:], "difference whole")
	comesAs(first, edition(1)[:2000], "difference whole")
	comesAs(ledgerlock.Head{Version: 2, Hash: first.Hash}, edition(1), "whole")
	comesAs(ledgerlock.Head{Version: 9, Hash: first.Hash}, edition(1), "whole")
	comesAs(ledgerlock.Head{Hash: first.Hash}, edition(1), "whole")
	comesAs(ledgerlock.Head{Version: 1}, edition(1), "whole")
}

func TestAnotherObjectsVersionIsNoBase(t *testing.T) {
	c := newCluster(t)
	c.compresses = true
	c.ends(c.newClient().put(edition(1)), "v1")
	officer := c.officer()
	secret := get(officer, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return officer.Put(ctx, "secret", []byte(edition(1)))
	})
	request := readRequest()
	read := request.GetRead()
	read.Limit, read.Contents, read.Base = 1, true, secret.Receipt.Head().Message()
	must.Equal(t, formOf(c.send(applianceID, c.a, request).wait().Contents[0]), "whole")
	request.Object = "secret"
	must.Equal(t, c.send(applianceID, c.a, request).wait().Status, pb.Reply_DENIED)
}

func TestAWatchChainsDifferencesAndRecoversFromAWrongBase(t *testing.T) {
	for base, want := range map[string]string{
		edition(1):           "difference none difference difference",
		"x" + edition(1)[1:]: "difference none difference whole none whole difference",
	} {
		c := newCluster(t)
		c.compresses = true
		writer, k := c.newClient(), c.newClientOf([]string{"b"}, applianceID, c.NewDisk("state"))
		forms := k.recordForms()
		first := c.ends(writer.put(edition(1)), "v1").Receipt.Head()
		c.ends(writer.put(edition(2)), "v2")
		get(writer, func(ctx context.Context) (ledgerlock.Verdict, error) { return writer.Delete(ctx, object) })
		c.ends(writer.put(edition(4)), "v4")
		watching := begin(k, func(ctx context.Context) (seen []int, _ error) {
			for value, err := range k.Watch(ctx, object, first, ledgerlock.WithDifferences([]byte(base)), ledgerlock.WithAuthors()) {
				if err != nil && !errors.Is(err, ledgerlock.ErrDeleted) {
					return nil, err
				}
				version := int(value.Head().Version)
				if string(value.Contents) == edition(version) {
					seen = append(seen, version)
				}
				if clear(value.Contents); version == 5 { // The contents are the caller's to change.
					break
				}
			}
			return seen, nil
		})
		c.RunFor(time.Second)
		c.ends(writer.put(edition(5)), "v5")
		must.Equal(t, fmt.Sprint(must.Get(watching.wait())), "[2 4 5]")
		must.Equal(t, forms(), want)
	}
}

func TestADifferenceComesOnlyIfTheWritersOfBothVersionsAllowIt(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	forms, asks := k.recordForms(), []ledgerlock.WriteOption{ledgerlock.Compressed()}
	base := c.ends(k.put(edition(0)), "v1").Receipt.Head()
	for i, step := range []struct {
		options []ledgerlock.WriteOption
		form    string
	}{{nil, "whole"}, {asks, "whole"}, {asks, "difference"}, {nil, "whole"}} {
		head := c.ends(k.put(edition(i+1), step.options...), fmt.Sprint("v", i+2)).Receipt.Head()
		get(k, func(ctx context.Context) (ledgerlock.Value, error) {
			return k.GetSince(ctx, object, base, []byte(edition(i)))
		})
		must.Equal(t, forms(), step.form)
		base = head
	}
}
