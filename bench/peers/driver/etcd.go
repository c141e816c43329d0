package main

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/etcdserver/etcdserverpb"
	"google.golang.org/grpc"
)

// As in etcd's own locks, a lock is a key that is attached to its session's lease. So acquiring
// takes one replicated write, where a lease for each lock would take two.
type etcdSession struct {
	kv    pb.KVClient
	lease int64

	sending  sync.Mutex
	renewals pb.Lease_LeaseKeepAliveClient
	awaiting chan chan error // Renewals are answered in order.
}

// etcd fails writes once 5,000 wait to be applied, so any beyond these wait in the driver.
var writing = make(chan struct{}, 2048)

// It connects to the leader, which spares each operation a hop.
func dialEtcd(members []string, _ int) (session, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, member := range members {
		connection, err := grpc.Dial(member, grpc.WithInsecure(), grpc.WithNoProxy())
		if err != nil {
			return nil, err
		}
		status, err := pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{})
		if err == nil && status.Leader == status.Header.MemberId {
			return openEtcdSession(ctx, connection)
		}
		connection.Close()
	}
	return nil, errors.New("no member leads")
}

func openEtcdSession(ctx context.Context, connection *grpc.ClientConn) (session, error) {
	leases := pb.NewLeaseClient(connection)
	lease, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 3600})
	if err != nil {
		return nil, err
	}
	renewals, err := leases.LeaseKeepAlive(context.Background())
	if err != nil {
		return nil, err
	}
	s := &etcdSession{kv: pb.NewKVClient(connection), lease: lease.ID, renewals: renewals,
		awaiting: make(chan chan error, maxInFlight)}
	go func() {
		for answer := range s.awaiting {
			renewed, err := renewals.Recv()
			if err == nil && renewed.TTL <= 0 {
				err = errors.New("the lease is gone")
			}
			answer <- err
		}
	}()
	return s, nil
}

// A key that does not exist counts as created at revision zero.
func (s *etcdSession) acquire(name string) (lock, error) {
	absent := &pb.Compare{Key: []byte(name), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{}}
	put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(name), Lease: s.lease}}
	writing <- struct{}{}
	defer func() { <-writing }()
	reply, err := s.kv.Txn(context.Background(),
		&pb.TxnRequest{Compare: []*pb.Compare{absent}, Success: []*pb.RequestOp{{Request: put}}})
	if err == nil && !reply.Succeeded {
		err = errors.New("somebody else has the lock")
	}
	return lock{name: name}, err
}

func (s *etcdSession) renew(lock) error {
	answer := make(chan error, 1)
	s.sending.Lock()
	s.awaiting <- answer
	_ = s.renewals.Send(&pb.LeaseKeepAliveRequest{ID: s.lease}) // A failure shows in the answer.
	s.sending.Unlock()
	return <-answer
}

// A plain delete, as in etcd's own locks. It costs etcd far less than a transaction.
func (s *etcdSession) release(held lock) error {
	writing <- struct{}{}
	defer func() { <-writing }()
	_, err := s.kv.DeleteRange(context.Background(), &pb.DeleteRangeRequest{Key: []byte(held.name)})
	return err
}

// The lease outlasts all the runs, so its keys are never cleared away.
func (s *etcdSession) close() {}
