package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// names keeps each name's last addresses, for when the nameservers are slow or down.
type names struct {
	asking singleflight.Group
	last   sync.Map // from a host's name to its []net.IPAddr
	// lookUp stands in for the system's resolver in tests.
	lookUp func(context.Context, string) ([]net.IPAddr, error)
}

// resolve prefers a fresh answer. The look-up outlives a caller that gives up, so that the next one finds the answer.
func (n *names) resolve(ctx context.Context, host string) ([]net.IPAddr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return []net.IPAddr{{IP: ip.AsSlice(), Zone: ip.Zone()}}, nil
	}
	var tooSlow <-chan time.Time
	last, known := n.last.Load(host)
	if known {
		tooSlow = time.After(headStart)
	}
	select {
	case fresh := <-n.asking.DoChan(host, func() (any, error) { return n.refresh(host) }):
		return fresh.Val.([]net.IPAddr), fresh.Err
	case <-tooSlow:
		return last.([]net.IPAddr), nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// refresh forgets a name only when a nameserver says that it is gone.
func (n *names) refresh(host string) ([]net.IPAddr, error) {
	lookUp := n.lookUp
	if lookUp == nil {
		lookUp = net.DefaultResolver.LookupIPAddr
	}
	addresses, err := lookUp(context.Background(), host) // the resolver has time limits of its own
	if err == nil {
		n.last.Store(host, addresses)
	} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
		n.last.Delete(host)
	} else if last, known := n.last.Load(host); known {
		return last.([]net.IPAddr), nil
	}
	return addresses, err
}
