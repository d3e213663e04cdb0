//go:build !linux

package faults

import "errors"

func limitFiles(int, uint64) error { return errors.New("the full disk fault needs Linux") }
