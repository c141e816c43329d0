package main

import (
	"io"
	"log"
	"time"

	"github.com/samuel/go-zookeeper/zk"
)

// A lock is an ephemeral node.
type zooKeeperSession struct{ connection *zk.Conn }

// Sessions are spread over the members, which share the work of answering.
func dialZooKeeper(members []string, index int) (session, error) {
	connection, _, err := zk.Connect([]string{members[index%len(members)]}, 40*time.Second,
		zk.WithLogger(log.New(io.Discard, "", 0)))
	if err != nil {
		return nil, err
	}
	if _, _, err := connection.Exists("/"); err != nil {
		connection.Close()
		return nil, err
	}
	return zooKeeperSession{connection}, nil
}

func (s zooKeeperSession) acquire(name string) (lock, error) {
	_, err := s.connection.Create(name, nil, zk.FlagEphemeral, zk.WorldACL(zk.PermAll))
	return lock{name: name}, err
}

// Any request keeps a session alive. This is the cheapest that also shows that the lock is there.
func (s zooKeeperSession) renew(held lock) error {
	_, _, err := s.connection.Exists(held.name)
	return err
}

func (s zooKeeperSession) release(held lock) error {
	return s.connection.Delete(held.name, int32(held.version))
}

func (s zooKeeperSession) close() { s.connection.Close() }
