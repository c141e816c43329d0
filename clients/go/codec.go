package tidelock

import (
	"encoding/binary"
	"math"
	"reflect"
	"time"
)

// Every message's encoding follows from its type: see docs/internals/protocol.md. A pointer is an optional,
// and an interface is one of the variants that messages.go lists.

// An opaque is 64 bits that look random.
type opaque uint64

var (
	opaqueType   = reflect.TypeOf(opaque(0))
	nameInfoType = reflect.TypeOf(NameInfo{})
	holderType   = reflect.TypeOf(Holder{})
	changeType   = reflect.TypeOf(Change{})
	durationType = reflect.TypeOf(time.Duration(0))
)

// One goroutine takes a batch's answers and makes the next batch's calls while the service waits. So
// those two messages do without reflection, as do the pieces of streams.
const callTag, answerTag, writeTag, keepAliveTag = 0, 1, 0, 9

var pulledTag = encode[toClient](pulled{})[0]

func encode[T any](value T) []byte {
	if c, ok := any(value).(call); ok {
		return c.encoded()
	}
	reflected := value // Only this copy escapes to the heap.
	return put(make([]byte, 0, 64), reflect.ValueOf(&reflected).Elem())
}

func (c call) encoded() []byte {
	out := append(make([]byte, 0, len(c.Body)+2+2*binary.MaxVarintLen64), callTag)
	out = append(binary.AppendUvarint(binary.AppendUvarint(out, c.ID), uint64(len(c.Body))), c.Body...)
	if c.Urgent {
		return append(out, 1)
	}
	return append(out, 0)
}

// decode reads exactly one T.
func decode[T any](bytes []byte) (value T, ok bool) {
	in := reader{rest: bytes}
	in.get(reflect.ValueOf(&value).Elem())
	return value, !in.failed && len(in.rest) == 0
}

// decodeEach reads a concatenation, up to the first T that is malformed.
func decodeEach[T any](bytes []byte) (values []T) {
	var value T
	message, isToClient := any(&value).(*toClient)
	for in := (reader{rest: bytes}); len(in.rest) > 0; {
		if isToClient && in.rest[0] == answerTag {
			in.take(1)
			*message = answer{in.varint(math.MaxUint64), string(in.take(in.varint(uint64(len(in.rest)))))}
		} else if isToClient && in.rest[0] == pulledTag {
			*message = in.pulled()
		} else {
			value = *new(T)
			in.get(reflect.ValueOf(&value).Elem())
		}
		if !in.failed {
			values = append(values, value)
		}
	}
	return values
}

func put(out []byte, v reflect.Value) []byte {
	switch kind := v.Kind(); {
	case v.Type() == opaqueType:
		return binary.LittleEndian.AppendUint64(out, v.Uint())
	case v.Type() == durationType:
		return binary.AppendUvarint(out, millisRoundedUp(time.Duration(v.Int())))
	case v.CanUint():
		return binary.AppendUvarint(out, v.Uint())
	case kind == reflect.String:
		return append(binary.AppendUvarint(out, uint64(v.Len())), v.String()...)
	case kind == reflect.Slice:
		out = binary.AppendUvarint(out, uint64(v.Len()))
		for i := 0; i < v.Len(); i++ {
			out = put(out, v.Index(i))
		}
	case kind == reflect.Struct:
		for i := 0; i < wireFields(v); i++ {
			out = put(out, v.Field(i))
		}
	case kind == reflect.Interface:
		for index, alternative := range variants[v.Type()] {
			if reflect.TypeOf(alternative) == v.Elem().Type() {
				return put(append(out, byte(index)), v.Elem())
			}
		}
		panic("tidelock: not an alternative of " + v.Type().Name())
	case v.IsZero(): // False, or absent.
		return append(out, 0)
	case kind == reflect.Pointer:
		return put(append(out, 1), v.Elem())
	default:
		return append(out, 1)
	}
	return out
}

// wireFields is how many of a struct's first fields are encoded.
func wireFields(v reflect.Value) int {
	switch v.Type() {
	case nameInfoType:
		return 4
	case holderType, changeType:
		return 6
	}
	return v.NumField()
}

func millisRoundedUp(d time.Duration) uint64 {
	if d <= 0 {
		return 0
	}
	return uint64((d-1)/time.Millisecond) + 1
}

// A reader that has failed is empty, and gives zeros.
type reader struct {
	rest   []byte
	failed bool
}

func (in *reader) fail() { *in = reader{failed: true} }

func (in *reader) varint(highest uint64) uint64 {
	value, size := binary.Uvarint(in.rest)
	if padded := size > 1 && in.rest[size-1] == 0; size <= 0 || padded || value > highest {
		in.fail()
		return 0
	}
	in.rest = in.rest[size:]
	return value
}

func (in *reader) take(size uint64) []byte {
	if size > uint64(len(in.rest)) {
		in.fail()
		return make([]byte, size)
	}
	taken := in.rest[:size]
	in.rest = in.rest[size:]
	return taken
}

func (in *reader) get(v reflect.Value) {
	// Every element takes at least a byte, so a forged count cannot exhaust memory.
	count := func() uint64 { return in.varint(uint64(len(in.rest))) }

	switch kind := v.Kind(); {
	case v.Type() == opaqueType:
		v.SetUint(binary.LittleEndian.Uint64(in.take(8)))
	case v.Type() == durationType:
		v.SetInt(int64(in.varint(math.MaxInt64/uint64(time.Millisecond))) * int64(time.Millisecond))
	case v.CanUint():
		v.SetUint(in.varint(math.MaxUint64 >> (64 - v.Type().Bits())))
	case kind == reflect.Bool:
		v.SetBool(in.varint(1) == 1)
	case kind == reflect.String:
		v.SetString(string(in.take(count())))
	case kind == reflect.Slice:
		for left := count(); left > 0 && !in.failed; left-- {
			v.Set(reflect.Append(v, in.make(v.Type().Elem())))
		}
	case kind == reflect.Struct:
		for i := 0; i < wireFields(v); i++ {
			in.get(v.Field(i))
		}
	case kind == reflect.Pointer:
		if in.varint(1) == 1 {
			v.Set(in.make(v.Type().Elem()).Addr())
		}
	case kind == reflect.Interface:
		alternatives := variants[v.Type()]
		if chosen := alternatives[in.varint(uint64(len(alternatives)-1))]; chosen != nil {
			v.Set(in.make(reflect.TypeOf(chosen)))
		} else {
			in.fail()
		}
	}
}

func (in *reader) make(t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	in.get(v)
	return v
}
