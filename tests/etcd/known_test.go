package etcd

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"
)

func knownIssue(t *testing.T, isFixed bool) {
	if isFixed {
		t.Fatal("this known issue did not show; if it is fixed, take it out of docs/known-issues.md")
	}
	t.Skip("failed as expected, a known issue")
}

// A known issue: a withdrawal cannot know that another call still waits with the key.
func TestARetryKeepsItsPlaceThoughItsFirstTryJoinsLater(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	s := shareKey(t, ctx, client)
	retry := s.campaign(ctx, client)
	s.awaitVersion(1)
	brief, cancel := context.WithCancel(ctx)
	s.campaign(brief, client)
	s.awaitVersion(2)
	cancel()
	eventually(t, "the retry failed, as the known issue says", func() bool { return len(retry) > 0 })
	expectError(t, concurrency.ErrSessionExpired)(nil, <-retry)
	knownIssue(t, false)
}

// A known issue: renewals share the core's one queue with reads.
func TestAKeepAliveOvertakesCostlyReads(t *testing.T) {
	c, ctx := startCluster(t), patient(t)
	client := connect(t, c.Etcd)
	fill(ctx, client, 3000, func(i int) string { return fmt.Sprint("k/", i) }, "")
	counts := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), CountOnly: true, Serializable: true}}}

	out := bytes.NewBufferString(http2.ClientPreface)
	var head bytes.Buffer
	framer, encoder := http2.NewFramer(out, nil), hpack.NewEncoder(&head)
	check(framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
	check(framer.WriteWindowUpdate(0, 1<<24))
	send := func(id uint32, path string, request proto.Message) {
		head.Reset()
		for _, field := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":authority", "front"}, {":path", path}, {"content-type", "application/grpc"}} {
			check(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		check(framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: head.Bytes(), EndHeaders: true}))
		check(framer.WriteData(id, true, framed(request)))
	}
	const reads, renewal = 20, 41
	for i := range uint32(reads) {
		send(2*i+1, txn.grpc, &pb.TxnRequest{Success: slices.Repeat([]*pb.RequestOp{counts}, 128)})
	}
	send(renewal, "/etcdserverpb.Lease/LeaseKeepAlive", &pb.LeaseKeepAliveRequest{ID: int64(must(client.Grant(ctx, 600)).ID)})
	connection := must(net.Dial("tcp", strings.TrimPrefix(c.Etcd, "http://")))
	defer connection.Close()
	must(connection.Write(out.Bytes()))
	answered := map[uint32]bool{}
	for answers := http2.NewFramer(nil, connection); !answered[renewal]; {
		if frame, ok := must(answers.ReadFrame()).(*http2.HeadersFrame); ok {
			answered[frame.StreamID] = true
		}
	}
	knownIssue(t, len(answered) < reads/2)
}

// A known issue: only each connection's unfinished messages are bounded.
func TestAFrontKeepsToItsMemoryForRequests(t *testing.T) {
	f := startCluster(t).startFront()
	start := append(binary.BigEndian.AppendUint32([]byte{0}, 390_000), make([]byte, 389_000)...)
	for range 10 {
		client := plainHTTP2()
		for range 330 {
			body, writer := io.Pipe()
			defer writer.Close()
			call := must(http.NewRequest("POST", f.url+put.grpc, body))
			call.Header.Set("Content-Type", "application/grpc")
			go client.Do(call)
			_, _ = writer.Write(start) // It may be refused.
		}
	}
	status := must(os.ReadFile(fmt.Sprintf("/proc/%d/status", f.Process.Pid)))
	kibibytes := must(strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1])))
	t.Logf("its peak was %d MiB", kibibytes>>10)
	knownIssue(t, kibibytes < 1100<<10)
}
