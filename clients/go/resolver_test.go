package tidelock

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// fakeDNS serves the test's clients from the map that it returns. It never answers for "hung".
func fakeDNS(t *testing.T) *sync.Map {
	records, real, ended := &sync.Map{}, systemDNS, make(chan struct{})
	t.Cleanup(func() { systemDNS = real; close(ended) })
	systemDNS = nameService{16 * time.Millisecond, func(_ context.Context, _, host string) (ips []netip.Addr, _ error) {
		if host == "hung" {
			<-ended
		}
		texts, found := records.Load(host)
		if !found {
			return nil, errors.New("no such host")
		}
		for _, text := range strings.Fields(texts.(string)) {
			ips = append(ips, netip.MustParseAddr(text))
		}
		return ips, nil
	}}
	return records
}

// named gives the sequencers the host name "cluster", and returns their IP address.
func named(config *Config) (ip string) {
	config.Proxies = nil
	for i, text := range config.Sequencers {
		address := must(parseHostPort(text))
		ip, config.Sequencers[i] = address.host, fmt.Sprint("cluster:", address.port)
	}
	return ip
}

func TestAClientTriesEveryAddressOfANameAndNeedsNoOtherName(t *testing.T) {
	config := patient(t)
	fakeDNS(t).Store("cluster", "127.0.0.2 ::1 127.0.0.3 "+named(&config))
	config.Sequencers = append([]string{"hung:1", "missing:1"}, config.Sequencers...)
	equal(t, must(connect(t, config).TryAcquire(ctx, t.Name(), long)).Safe(), true)
}

func TestAClientFollowsANameAsItAppearsAndMovesAndKeepsItWhenItGoes(t *testing.T) {
	config, records := patient(t), fakeDNS(t)
	ip := named(&config)
	c := connect(t, config)
	explainsMissingName := func(want bool) func() bool {
		return func() bool {
			soon, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
			defer cancel()
			err := errOf(c.Get(soon, t.Name()))
			return err != nil && strings.Contains(err.Error(), `cannot resolve the host "cluster"`) == want
		}
	}
	eventually(t, explainsMissingName(true))
	records.Store("cluster", "127.0.0.2") // Where nothing listens.
	eventually(t, explainsMissingName(false))

	records.Store("cluster", ip)
	lease := must(c.TryAcquire(ctx, t.Name(), long))
	records.Delete("cluster")
	eventually(t, func() bool { return strings.Contains(c.session.connection.resolver.describe(), "no such host") })
	failsAs(t, lease.Release(ctx), nil)
}

// The name's IPv4 address is silent. Only its IPv6 address leads to the cluster, by way of a relay.
func TestAClientTriesTheOtherFamilyAndAnErrorNamesEveryAddress(t *testing.T) {
	config, records := patient(t), fakeDNS(t)
	front, err := net.ListenUDP("udp6", &net.UDPAddr{IP: net.IPv6loopback})
	if err != nil {
		t.Skip("no IPv6: ", err)
	}
	back, sequencer := must(net.ListenUDP("udp4", nil)), netip.MustParseAddrPort(config.Sequencers[0])
	t.Cleanup(func() { front.Close(); back.Close() })
	records.Store("cluster", "::1 127.0.0.2")
	config.Proxies, config.Sequencers = nil, []string{fmt.Sprint("cluster:", front.LocalAddr().(*net.UDPAddr).Port)}
	c := connect(t, config)
	eventually(t, func() bool {
		soon, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		return strings.Contains(errOf(c.Get(soon, t.Name())).Error(), " at 127.0.0.2, ::1;")
	})

	var client atomic.Value
	go eachDatagram(front, func(datagram []byte, from netip.AddrPort) {
		client.Store(from)
		_, _ = back.WriteToUDPAddrPort(datagram, sequencer)
	})
	go eachDatagram(back, func(datagram []byte, _ netip.AddrPort) {
		if to, ok := client.Load().(netip.AddrPort); ok {
			_, _ = front.WriteToUDPAddrPort(datagram, to)
		}
	})
	equal(t, must(c.TryAcquire(ctx, t.Name(), long)).Safe(), true)
}

func TestARestingResolverAsksSeldomAndCatchesUpWhenItIsNeeded(t *testing.T) {
	var lookups atomic.Int64
	var isNeeded atomic.Bool
	r, closed := newResolver([]hostPort{{"cluster", 1}}, 0), make(chan struct{})
	defer close(closed)
	r.rests = func() bool { return !isNeeded.Load() }
	r.nameService = nameService{160 * time.Millisecond, func(context.Context, string, string) ([]netip.Addr, error) {
		lookups.Add(1)
		return []netip.Addr{netip.IPv6Unspecified()}, nil
	}}
	began := time.Now()
	r.start(closed, func(knownFrontends) {})
	time.Sleep(time.Second)
	resting := lookups.Load()
	equal(t, resting <= 1+int64(time.Since(began)/(intervalsOfRest*r.interval)), true)
	isNeeded.Store(true)
	eventually(t, func() bool { return lookups.Load() > resting+1 })
}
