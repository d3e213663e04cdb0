package pb

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxFields bounds the fields of a client's request, at all depths together. A commit has about 40.
// The generated decoder allocates a struct for as little as two bytes, and nests without a limit, so size alone doesn't bound its work.
const MaxFields = 128

// These errors say that a request is well framed, but is not to be decoded.
var (
	ErrTooManyFields = fmt.Errorf("the request has over %d fields", MaxFields)
	ErrGroup         = errors.New("the request has a protobuf group, which this protocol does not use")
)

// layout has those fields of a message that hold more fields. A packed list of numbers has a nil layout.
type layout map[protowire.Number]layout

var requestLayout = sync.OnceValue(func() layout {
	return layoutOf(new(Request).ProtoReflect().Descriptor(), map[protoreflect.FullName]layout{})
})

func layoutOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]layout) layout {
	if l, ok := known[message.FullName()]; ok {
		return l
	}
	l, fields := layout{}, message.Fields()
	known[message.FullName()] = l
	for i := range fields.Len() {
		if f := fields.Get(i); f.Message() != nil {
			l[f.Number()] = layoutOf(f.Message(), known)
		} else if f.IsPacked() {
			l[f.Number()] = nil
		}
	}
	return l
}

// Screen checks, in a bounded time, that an encoded request is cheap to decode. It returns the tag if it has come across one.
func Screen(request []byte) (tag uint64, err error) {
	s := screening{left: MaxFields}
	err = s.walk(request, requestLayout(), true)
	return s.tag, err
}

type screening struct {
	left int // This many more fields are allowed.
	tag  uint64
}

func (s *screening) walk(data []byte, l layout, outermost bool) error {
	const tagField = 1
	for len(data) > 0 {
		if s.left--; s.left < 0 {
			return ErrTooManyFields
		}
		field, kind, n := protowire.ConsumeTag(data)
		if n < 0 {
			return protowire.ParseError(n)
		}
		switch data = data[n:]; {
		case kind == protowire.StartGroupType:
			return ErrGroup
		case kind == protowire.BytesType:
			var value []byte
			value, n = protowire.ConsumeBytes(data)
			if inner, nests := l[field]; inner != nil {
				if err := s.walk(value, inner, false); err != nil {
					return err
				}
			} else if nests {
				if s.left -= len(value); s.left < 0 {
					return ErrTooManyFields
				}
			}
		case outermost && field == tagField && kind == protowire.VarintType:
			s.tag, n = protowire.ConsumeVarint(data)
		default:
			n = protowire.ConsumeFieldValue(field, kind, data)
		}
		if n < 0 {
			return protowire.ParseError(n)
		}
		data = data[n:]
	}
	return nil
}
