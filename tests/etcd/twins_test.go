package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

type object = map[string]any

// Twins are a real etcd and some fronts, which get the same requests. A test speaks in etcd's
// revisions. The fronts' are other numbers, so the twins pair those that the answers show.
type twins struct {
	t         *testing.T
	ctx       context.Context
	etcd      server
	cluster   *cluster
	fronts    []server
	processes []*front // Of the fronts.
	avoided   int      // The index of a front that gets no request, or -1.
	turn      int
	revisions []int64 // The fronts', by etcd's.
}

type server struct {
	url        string
	connection *grpc.ClientConn
}

func dial(t *testing.T, url string) server { return server{url, connect(t, url).ActiveConnection()} }

func startTwins(t *testing.T) *twins {
	w := &twins{t: t, ctx: patient(t), etcd: dial(t, startEtcd(t)), cluster: startCluster(t), avoided: -1, revisions: []int64{0}}
	for i := range 3 {
		w.processes = append(w.processes, w.cluster.startFront())
		w.fronts = append(w.fronts, dial(t, w.processes[i].url))
	}
	return w
}

func (w *twins) newest() int64 { return int64(len(w.revisions) - 1) }

func (w *twins) nextFront() server {
	if w.turn++; w.turn%len(w.fronts) == w.avoided {
		w.turn++
	}
	return w.fronts[w.turn%len(w.fronts)]
}

func (w *twins) turnTo(front int) { w.turn = front + len(w.fronts) - 1 }

func (w *twins) toFront(revision int64) int64 {
	if revision < 0 {
		return revision
	}
	return w.revisions[min(revision, w.newest())] + max(0, revision-w.newest())
}

func (w *twins) toEtcd(revision int64) int64 {
	if index, found := slices.BinarySearch(w.revisions, revision); found {
		return int64(index)
	}
	return revision
}

// It changes each revision in some JSON, and drops what names a server.
func rewrite(value any, change func(int64) int64) any {
	switch value := value.(type) {
	case []any:
		for i := range value {
			value[i] = rewrite(value[i], change)
		}
	case object:
		for _, name := range []string{"cluster_id", "member_id", "raft_term"} {
			delete(value, name)
		}
		for name, field := range value {
			if name == "rev" || strings.HasSuffix(name, "revision") {
				field = strconv.FormatInt(change(must(strconv.ParseInt(field.(string), 10, 64))), 10)
			}
			value[name] = rewrite(field, change)
		}
	}
	return value
}

func parse(text []byte) (value object) {
	check(json.Unmarshal(text, &value))
	return value
}

func objectOf(message proto.Message) object {
	return parse(must(protojson.MarshalOptions{UseProtoNames: true}.Marshal(message)))
}

func text(value any) string { return string(must(json.Marshal(value))) }

func (w *twins) forFront(request proto.Message) proto.Message {
	translated := request.ProtoReflect().New().Interface()
	check(protojson.Unmarshal([]byte(text(rewrite(objectOf(request), w.toFront))), translated))
	return translated
}

type method struct {
	grpc, json string
	response   proto.Message
}

func (s server) call(ctx context.Context, m method, request proto.Message, asJSON bool) object {
	if asJSON {
		response := must(http.Post(s.url+m.json, "application/json", strings.NewReader(text(objectOf(request)))))
		defer response.Body.Close()
		answer := parse(bytes.TrimSpace(must(io.ReadAll(response.Body))))
		delete(answer, "error") // Fronts also have this field of etcd 3.5.
		answer["http"] = response.StatusCode
		return answer
	}
	response := m.response.ProtoReflect().New().Interface()
	if err := s.connection.Invoke(ctx, m.grpc, request, response); err != nil {
		return object{"code": status.Code(err).String(), "message": status.Convert(err).Message()}
	}
	return objectOf(response)
}

func headerRevision(answer object) int64 {
	header, _ := answer["header"].(object)
	revision, _ := strconv.ParseInt(fmt.Sprint(header["revision"]), 10, 64)
	return revision
}

// Fails unless both give the same answer, which it returns. `blur` removes what may differ.
func (w *twins) call(m method, request proto.Message, asJSON bool, blur ...func(object)) object {
	w.t.Helper()
	got := w.nextFront().call(w.ctx, m, w.forFront(request), asJSON)
	wanted := w.etcd.call(w.ctx, m, request, asJSON)
	if headerRevision(wanted) > w.newest() && headerRevision(got) > w.toFront(w.newest()) {
		w.revisions = append(w.revisions, headerRevision(got))
	}
	for _, each := range blur {
		each(got)
		each(wanted)
	}
	w.compare(m.json+" "+text(objectOf(request)), got, wanted)
	return wanted
}

func (w *twins) compare(what string, fromFront, fromEtcd any) {
	w.t.Helper()
	got, wanted := text(rewrite(fromFront, w.toEtcd)), text(rewrite(fromEtcd, func(same int64) int64 { return same }))
	if got != wanted {
		w.t.Fatalf("at revision %d: %.3000s\nfront: %.3000s\netcd:  %.3000s", w.newest(), what, got, wanted)
	}
}
