//go:build !linux

package faults

import "net"

func dialerFor(string) *net.Dialer { return &net.Dialer{KeepAlive: -1} }
