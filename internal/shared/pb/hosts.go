package pb

import (
	"net"
	"net/netip"
	"strings"
)

// HostIn returns an address's host in one spelling: "localhost" for all of loopback, and "" for every interface or a malformed address.
func HostIn(address string) string {
	host, _, _ := net.SplitHostPort(address)
	switch ip, err := netip.ParseAddr(host); {
	case err != nil:
		return strings.ToLower(strings.TrimSuffix(host, "."))
	case ip.IsUnspecified():
		return ""
	case ip.IsLoopback():
		return "localhost"
	default:
		return ip.Unmap().String()
	}
}

// SameHost reports whether two addresses name one host. A node and an anchor that share one must spell it alike.
func SameHost(a, b string) bool { return HostIn(a) != "" && HostIn(a) == HostIn(b) }
