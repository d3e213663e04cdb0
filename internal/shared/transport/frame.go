package transport

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// FrameHeader is the size of the length that starts a frame.
const FrameHeader = 4

// AppendFrame appends a message's frame. The caller may go on with so many more bytes of encoded fields.
func AppendFrame(b []byte, m Outgoing, more int) []byte {
	size := m.SizeVT()
	b = binary.BigEndian.AppendUint32(slices.Grow(b, FrameHeader+size), uint32(size+more))
	_, _ = m.MarshalToSizedBufferVT(b[len(b) : len(b)+size]) // It has room, and no message has a field that can fail.
	return b[:len(b)+size]
}

// FrameSize returns the size of the frame that data starts with, header included, or 0 if the header is not whole yet.
// The limit is for the message.
func FrameSize(data []byte, limit int) (int, error) {
	if len(data) < FrameHeader {
		return 0, nil
	}
	size := binary.BigEndian.Uint32(data)
	if uint64(size) > uint64(limit) {
		return 0, fmt.Errorf("%w: a frame of %d bytes is over the limit of %d", ErrProtocol, size, limit)
	}
	return FrameHeader + int(size), nil
}
