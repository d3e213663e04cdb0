package transport

import (
	"fmt"
	"testing"
)

func TestWhichAddressesHaveAProxy(t *testing.T) {
	t.Setenv("HTTPS_PROXY", "proxy.invalid:3128")
	t.Setenv("ALL_PROXY", "socks5://other.invalid")
	t.Setenv("NO_PROXY", ".near.invalid,192.0.2.0/24")
	for address, want := range map[string]string{
		"node.invalid:7400": "http://proxy.invalid:3128", "198.51.100.1:7400": "http://proxy.invalid:3128",
		"node.near.invalid:7400": "<nil>", "192.0.2.7:7400": "<nil>", "127.0.0.1:7400": "<nil>", "localhost:7400": "<nil>",
	} {
		if got, err := proxyFor(address); fmt.Sprint(got) != want || err != nil {
			t.Errorf("%s has the proxy %v, not %s: %v", address, got, want, err)
		}
	}
}
