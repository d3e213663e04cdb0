//go:build !linux

package transport

import (
	"net"
	"time"
)

func suitLink(net.Conn) (isDistant bool) { return false }

func suitAgain(net.Conn) (isOpen bool) { return false }

func delayAcks(any) {}

func isCongested(net.Conn) bool { return false }

func deliveryOn(net.Conn, time.Duration) Delivery { return Delivered }
