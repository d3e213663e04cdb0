package wal

import "github.com/ledgerlock/ledgerlock/internal/shared/host"

// A device may have larger sectors than the log's blocks. Each write then covers whole sectors, so none touches a sector that
// an earlier one made durable. The spare blocks hold empty batches, which every release reads, on any device.

func (l *Log) wholeUnits(size int) int {
	unit := max(l.unit, host.BlockSize)
	return (size + unit - 1) / unit * unit
}

// fillUnit extends the next write to whole units. Its buffer has room for that.
func (l *Log) fillUnit(data []byte) []byte {
	for end := l.wholeUnits(len(data)); len(data) < end; data = data[:len(data)+host.BlockSize] {
		_, _ = batch{}.encode(data[len(data):end], l.next.Plus(len(data))) // Only a record can fail to be encoded.
	}
	return data
}
