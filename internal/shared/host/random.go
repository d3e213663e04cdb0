package host

import (
	"crypto/rand"
	"encoding/binary"
	"time"
)

// Random returns 64 random bits.
func Random() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// Jitter returns a random duration between d/2 and d.
func Jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(Random()%uint64(d/2+1))
}
