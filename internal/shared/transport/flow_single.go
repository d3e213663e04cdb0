//go:build !linux

package transport

import "errors"

func (*udpFlow) sendJoined([]byte) error { return errors.ErrUnsupported }
