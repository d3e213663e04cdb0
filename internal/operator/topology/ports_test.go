package topology

import (
	"net"
	"testing"
)

func TestReservedPortIsFreeButNotHandedOutAgain(t *testing.T) {
	first, err := ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Release()
	var second Ports
	defer second.Release()
	if second.reserve(first.Addresses[0]) == nil {
		t.Error("the port was reserved twice")
	}
	if first.Release(); second.reserve(first.Addresses[0]) == nil {
		t.Error("the port was reserved again before its server could start")
	}
	listener, err := net.Listen("tcp", first.Addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
}
