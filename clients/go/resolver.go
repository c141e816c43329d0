package tidelock

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"
)

const firstRetriesPerInterval, intervalsOfRest = 16, 30

// A nameService says how to look a host up, and how often. Tests replace systemDNS.
type nameService struct {
	interval time.Duration
	lookUp   func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

var systemDNS = nameService{10 * time.Second, net.DefaultResolver.LookupNetIP}

// A hostPort is an address as a person writes it: a DNS name or an IP address, and a port.
type hostPort struct {
	host string
	port uint16
}

func parseHostPort(text string) (hostPort, error) {
	host, digits, err := net.SplitHostPort(text)
	port, _ := strconv.Atoi(digits)
	if err != nil || host == "" || port < 1 || port > 65535 {
		return hostPort{}, fmt.Errorf("the address %q is not a host and a port, such as 10.0.0.20:7405", text)
	}
	return hostPort{host, uint16(port)}, nil
}

// A resolver keeps the addresses of some names up to date, so that no call waits for a name server.
// Each name has a goroutine, so a slow one delays no other. A failed lookup leaves the name's last
// addresses in use, so an outage of DNS is no outage of ours.
type resolver struct {
	nameService
	names   []hostPort
	proxies int // The first so many names are those of proxies.

	// While this is true, a host that resolves is looked up intervalsOfRest times as seldom. A lookup that is
	// overdue follows within a first retry's time of its end. It is called without any lock.
	rests func() bool

	publishing sync.Mutex // Keeps the calls of onChange in order. It is taken before mu.
	mu         sync.Mutex
	found      [][]netip.AddrPort // For each name.
	problems   []string           // For each name; empty if its last lookup succeeded.
}

func newResolver(names []hostPort, proxies int) *resolver {
	return &resolver{nameService: systemDNS, names: names, proxies: proxies, rests: func() bool { return false },
		found: make([][]netip.AddrPort, len(names)), problems: make([]string, len(names))}
}

// start gives onChange every address of every name: once before it returns, with the names that are
// IP addresses, and then from other goroutines at each change, until closed is closed.
func (r *resolver) start(closed <-chan struct{}, onChange func(knownFrontends)) {
	var unresolved []int
	for i, name := range r.names {
		if ip, err := netip.ParseAddr(name.host); err == nil {
			r.found[i] = usable([]netip.Addr{ip}, name.port)
		} else {
			r.problems[i] = fmt.Sprintf("no name server has answered for %q", name.host)
			unresolved = append(unresolved, i)
		}
	}
	onChange(r.all())
	for _, i := range unresolved {
		go r.keepLookingUp(i, closed, onChange)
	}
}

func (r *resolver) keepLookingUp(i int, closed <-chan struct{}, onChange func(knownFrontends)) {
	for retry := r.interval / firstRetriesPerInterval; ; {
		ips, err := r.lookUp(context.Background(), "ip", r.names[i].host)
		r.publishing.Lock()
		if r.record(i, ips, err) && !isClosed(closed) {
			onChange(r.all())
		}
		r.publishing.Unlock()

		delay := r.interval
		if err == nil {
			retry = r.interval / firstRetriesPerInterval
		} else if retry < r.interval {
			delay, retry = retry, 2*retry
		}
		if !nap(delay/2+time.Duration(uint64(randomOpaque())%uint64(delay/2)), nil, closed) {
			return
		}
		for naps := intervalsOfRest * firstRetriesPerInterval; err == nil && naps > 0 && r.rests(); naps-- {
			if !nap(r.interval/firstRetriesPerInterval, nil, closed) {
				return
			}
		}
	}
}

func (r *resolver) record(i int, ips []netip.Addr, err error) (changed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.problems[i] = fmt.Sprintf("cannot resolve the host %q: %v", r.names[i].host, err)
		return false
	}
	before := r.found[i]
	r.found[i], r.problems[i] = usable(ips, r.names[i].port), ""
	return fmt.Sprint(before) != fmt.Sprint(r.found[i])
}

func (r *resolver) all() (all knownFrontends) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, addresses := range r.found {
		if i < r.proxies {
			all.proxies = append(all.proxies, addresses...)
		} else {
			all.sequencers = append(all.sequencers, addresses...)
		}
	}
	return all
}

// describe gives the names, their addresses, and why any of them does not resolve.
func (r *resolver) describe() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	parts := make([]string, len(r.names))
	for i, name := range r.names {
		parts[i] = net.JoinHostPort(name.host, fmt.Sprint(name.port))
		if _, err := netip.ParseAddr(name.host); err != nil && len(r.found[i]) > 0 {
			var ips []string
			for _, address := range r.found[i] {
				ips = append(ips, address.Addr().String())
			}
			parts[i] += " at " + strings.Join(ips, ", ")
		}
		if r.problems[i] != "" {
			parts[i] += " (" + r.problems[i] + ")"
		}
	}
	return strings.Join(parts, " or ")
}

// usable gives the addresses in order.
func usable(ips []netip.Addr, port uint16) (addresses []netip.AddrPort) {
	sort.Slice(ips, func(a, b int) bool { return ips[a].Unmap().Less(ips[b].Unmap()) }) // IPv4 first.
	for _, ip := range ips {
		addresses = append(addresses, netip.AddrPortFrom(ip.Unmap(), port))
	}
	return addresses
}

func hasAddress(addresses []netip.AddrPort, wanted netip.AddrPort) bool {
	for _, address := range addresses {
		if address == wanted {
			return true
		}
	}
	return false
}
