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

// layout has those fields of a message that hold more fields, by their numbers. The others are nil.
type layout struct{ fields []*layout }

// packedNumbers is the layout of a packed list of numbers.
var packedNumbers = new(layout)

func (l *layout) of(field protowire.Number) *layout {
	if int(field) < len(l.fields) {
		return l.fields[field]
	}
	return nil
}

var requestLayout = sync.OnceValue(func() *layout {
	return layoutOf(new(Request).ProtoReflect().Descriptor(), map[protoreflect.FullName]*layout{})
})

func layoutOf(message protoreflect.MessageDescriptor, known map[protoreflect.FullName]*layout) *layout {
	if l, ok := known[message.FullName()]; ok {
		return l
	}
	l, fields := new(layout), message.Fields()
	known[message.FullName()] = l
	for i := range fields.Len() {
		f := fields.Get(i)
		if f.Message() == nil && !f.IsPacked() {
			continue
		}
		l.fields = append(l.fields, make([]*layout, max(int(f.Number())+1-len(l.fields), 0))...)
		if f.Message() != nil {
			l.fields[f.Number()] = layoutOf(f.Message(), known)
		} else {
			l.fields[f.Number()] = packedNumbers
		}
	}
	return l
}

// PrepareScreen builds what Screen needs, which its first call would otherwise do. That decodes the descriptors of most messages.
func PrepareScreen() { requestLayout() }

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

func (s *screening) walk(data []byte, l *layout, outermost bool) error {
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
			if inner := l.of(field); inner == packedNumbers {
				if s.left -= len(value); s.left < 0 {
					return ErrTooManyFields
				}
			} else if inner != nil {
				if err := s.walk(value, inner, false); err != nil {
					return err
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
