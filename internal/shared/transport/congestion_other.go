//go:build !linux

package transport

import "net"

func suitLink(net.Conn) (isDistant bool) { return false }

func suitAgain(net.Conn) (isOpen bool) { return false }

func delayAcks(any) {}

func isCongested(net.Conn) bool { return false }
