package tidelock

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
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
