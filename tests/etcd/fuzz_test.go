package etcd

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	epb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	lpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// It makes requests from etcd's own descriptors, so they reach every method and field.
type fuzzer struct {
	*rand.Rand
	methods  []protoreflect.MethodDescriptor
	revision *atomic.Int64
}

func allMethods() (methods []protoreflect.MethodDescriptor) {
	for _, message := range []proto.Message{&pb.PutRequest{}, &lpb.LockRequest{}, &epb.LeaderKey{}} {
		services := message.ProtoReflect().Descriptor().ParentFile().Services()
		for i := range services.Len() {
			service := services.Get(i)
			weight := map[protoreflect.Name]int{"KV": 12, "Watch": 30, "Lease": 6, "Lock": 8, "Election": 4}[service.Name()]
			for j := range service.Methods().Len() * max(weight, 1) {
				methods = append(methods, service.Methods().Get(j%service.Methods().Len()))
			}
		}
	}
	return methods
}

func (f fuzzer) value(field protoreflect.FieldDescriptor, depth int) protoreflect.Value {
	number := []int64{1, 2, 3, 600, -1, math.MaxInt64, math.MinInt64, f.revision.Load() - f.Int64N(40)}[f.IntN(8)]
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(f.message(field.Message(), depth+1))
	case protoreflect.BytesKind:
		if f.IntN(40) == 0 {
			return protoreflect.ValueOfBytes(make([]byte, f.IntN(70_000)))
		}
		return protoreflect.ValueOfBytes([]byte([]string{"\x00", "a", "a/", "a/1", "a/2", "a0", "b", "\xff"}[f.IntN(8)]))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString("a")
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(f.IntN(3) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(f.IntN(field.Enum().Values().Len()+2) - 1))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(uint64(number))
	}
	return protoreflect.ValueOfInt64(number)
}

func (f fuzzer) message(kind protoreflect.MessageDescriptor, depth int) *dynamicpb.Message {
	message := dynamicpb.NewMessage(kind)
	for _, i := range f.Perm(kind.Fields().Len()) {
		field := kind.Fields().Get(i)
		isWanted := field.Name() == "key" || field.ContainingOneof() != nil || f.IntN(2) == 0
		if !isWanted || (field.Message() != nil && depth > 4) {
			continue
		}
		if !field.IsList() {
			message.Set(field, f.value(field, depth))
			continue
		}
		for range f.IntN(3) {
			message.Mutable(field).List().Append(f.value(field, depth))
		}
	}
	return message
}

func (f fuzzer) damage(data []byte, oneIn int) []byte {
	for len(data) > 0 && f.IntN(oneIn) == 0 {
		at := f.IntN(len(data))
		switch f.IntN(3) {
		case 0:
			data[at] = byte(f.Uint32())
		case 1:
			data = data[:at]
		default:
			data = append(data[:at:at], data[f.IntN(len(data)):]...)
		}
	}
	return data
}

func (f fuzzer) overHTTP2() []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	var head bytes.Buffer
	framer, encoder := http2.NewFramer(out, nil), hpack.NewEncoder(&head)
	framer.AllowIllegalWrites = true
	check(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: []uint32{0, 7, 1 << 20, 1 << 20}[f.IntN(4)]}))
	for id := uint32(1); id < 24; id += 2 {
		m := f.methods[f.IntN(len(f.methods))]
		head.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "front"},
			{":path", fmt.Sprint("/", m.Parent().FullName(), "/", m.Name())}, {"content-type", string(f.damage([]byte("application/grpc"), 40))}} {
			check(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: head.Bytes(), EndHeaders: true, EndStream: f.IntN(40) == 0}))
		var body []byte
		for more := true; more; more = f.IntN(10) < map[bool]int{true: 8, false: 1}[m.IsStreamingClient()] {
			message := f.damage(must(proto.Marshal(f.message(m.Input(), 0))), 15)
			body = append(binary.BigEndian.AppendUint32(append(body, 0), uint32(len(message))), message...)
		}
		for body = f.damage(body, 20); len(body) > 0; {
			size := min(len(body), 1+f.IntN([]int{9, 16384, 16384}[f.IntN(3)]))
			check(framer.WriteData(id, size == len(body) && f.IntN(5) > 0, body[:size]))
			body = body[size:]
		}
		switch earlier := 1 + 2*f.Uint32N(id/2+1); f.IntN(12) {
		case 0, 1:
			check(framer.WriteRSTStream(earlier, http2.ErrCodeCancel))
		case 2:
			check(framer.WriteWindowUpdate(earlier, f.Uint32N(300)))
		}
	}
	return f.damage(out.Bytes(), 6)
}

func (f fuzzer) overHTTP1() (out []byte) {
	for range 4 {
		m := f.methods[f.IntN(len(f.methods))]
		body := f.damage(must(protojson.Marshal(f.message(m.Input(), 0))), 4)
		if f.IntN(30) == 0 {
			body = bytes.Repeat([]byte(`{"success":[{"request_txn":`), f.IntN(3000))
			body = append(append(body, "{}"...), bytes.Repeat([]byte("}]}"), len(body)/27)...)
		}
		body = bytes.Repeat(body, 1+f.IntN(6)/5)
		path := proto.GetExtension(m.Options(), annotations.E_Http).(*annotations.HttpRule).GetPost()
		out = fmt.Appendf(out, "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
	}
	return f.damage(out, 8)
}

// It returns how much the front said before it fell silent.
func (f fuzzer) converse(address string, input []byte) (received int64) {
	connection := must(net.Dial("tcp", address))
	defer connection.Close()
	first := min(len(input), f.IntN(30))
	go func() {
		_, _ = connection.Write(input[:first])
		_, _ = connection.Write(input[first:])
	}()
	for silence := time.Duration(1+f.IntN(60)) * time.Millisecond; ; {
		check(connection.SetReadDeadline(time.Now().Add(silence)))
		size, err := io.CopyN(io.Discard, connection, 512)
		if received += size; err != nil {
			return received
		}
	}
}

func TestNothingOnItsPortHarmsAFront(t *testing.T) {
	c, ctx, first, rounds := startCluster(t), patient(t), seed(t), 150
	_, _ = fmt.Sscan(os.Getenv("FUZZ_ROUNDS"), &rounds)
	url := c.startFront().url
	client := connect(t, url)
	var revision, received atomic.Int64
	began := must(client.Get(ctx, "a")).Header.Revision
	var fuzzers sync.WaitGroup
	for i := range uint64(16) {
		fuzzers.Go(func() {
			f := fuzzer{rand.New(rand.NewPCG(first, i)), allMethods(), &revision}
			for range rounds {
				revision.Store(must(client.Get(ctx, "a")).Header.Revision)
				received.Add(f.converse(strings.TrimPrefix(url, "http://"), []func() []byte{f.overHTTP2, f.overHTTP2, f.overHTTP1}[f.IntN(3)]()))
			}
		})
	}
	fuzzers.Wait()

	// Its mirror, which its own commits have built, must equal one that was only fetched.
	eventually(t, "two fronts showed the same keys at one revision", func() bool {
		own, other := must(client.Get(ctx, "", clientv3.WithPrefix())), must(connect(t, c.Etcd).Get(ctx, "", clientv3.WithPrefix()))
		if own.Header.Revision == other.Header.Revision {
			expect(t, "the keys", fmt.Sprint(own.Kvs), fmt.Sprint(other.Kvs))
		}
		return own.Header.Revision == other.Header.Revision
	})
	t.Logf("%d revisions, and %d bytes of answers", revision.Load()-began, received.Load())
	expect(t, "it reached the store", revision.Load() > began+int64(rounds), true)
}
