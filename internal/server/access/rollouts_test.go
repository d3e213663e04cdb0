package access

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

func TestAWriterMayOnlyResolveAndLookUpWhereRolloutsAreMarked(t *testing.T) {
	writer, reader := pki.Identity{Role: pki.Client, Write: []string{"config"}}, pki.Identity{Role: pki.Client, Read: []string{"config"}}
	calls := new(pb.Request).ProtoReflect().Descriptor().Oneofs().ByName("call").Fields()
	for i := range calls.Len() {
		may := func(who pki.Identity, object string) bool {
			request := &pb.Request{Object: object}
			request.ProtoReflect().Mutable(calls.Get(i))
			_, err := permit(who, request)
			return err == nil
		}
		name, anyone := calls.Get(i).Name(), may(writer, proof.RolloutWaves+"x")
		if may(writer, proof.RolloutWaves) != (anyone || name == "resolve" || name == "lookup") || may(reader, proof.RolloutWaves) != anyone {
			t.Errorf("%s is allowed to the wrong callers", name)
		}
		if above := "con" + proof.RolloutAborts; may(writer, above) != (anyone || name == "lookup") || may(reader, above) != anyone || may(writer, "x"+proof.RolloutAborts) != anyone {
			t.Errorf("%s on the mark of an abort is allowed to the wrong callers", name)
		}
	}
}

// A leader of an earlier release takes a search for a listing, so its prefix must be one that no name has.
func TestOnlyAWriterSearchesForARolloutAndNeverUnderARealPrefix(t *testing.T) {
	writer, reader := pki.Identity{Role: pki.Client, Write: []string{"config"}}, pki.Identity{Role: pki.Client, Read: []string{"config"}}
	may := func(who pki.Identity, prefix string) bool {
		_, err := permit(who, &pb.Request{Call: &pb.Request_List{List: &pb.List{SearchRollout: make([]byte, 16), Prefix: []byte(prefix)}}})
		return err == nil
	}
	if !may(writer, proof.NoPrefix) || may(reader, proof.NoPrefix) || may(writer, "") || may(writer, "other") {
		t.Error("a search is allowed to the wrong callers")
	}
}
