package pb

import "testing"

func TestOnlyTheIDOfACommitOrAResolveIsFoundInARequest(t *testing.T) {
	id := []byte("an ID")
	for _, c := range []struct {
		request *Request
		want    string
	}{
		{&Request{Object: "o", Seen: &Head{Version: 1}, Caller: "c", Call: &Request_Commit{Commit: &Transaction{Id: id, Attempt: 2, Ciphertext: []byte{1}}}}, "an ID"},
		{&Request{Object: "o", Call: &Request_Resolve{Resolve: &Resolve{Id: id}}}, "an ID"},
		{&Request{Object: "o", Call: &Request_Lookup{Lookup: &Lookup{Id: id}}}, ""},
	} {
		encoded, _ := c.request.MarshalVT()
		if got := string(IDInRequest(encoded)); got != c.want {
			t.Errorf("%v has the ID %q", c.request, got)
		}
		for cut := range encoded {
			if got := string(IDInRequest(encoded[:cut])); got != "" && got != c.want {
				t.Errorf("the first %d bytes of %v have the ID %q", cut, c.request, got)
			}
		}
	}
}
