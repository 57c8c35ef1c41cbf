package devnettest

import (
	"net/netip"
	"testing"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/proxy"
	"harbor.example/kestrel/internal/lab/testnet"
)

// place finds addresses for a cluster, and starts its proxies if it has any.
func place(t *testing.T, setup Setup) (testnet.Endpoint, []testnet.Place, *proxy.Network) {
	if !setup.Proxied {
		anchor, places, err := testnet.OnFreePorts(len(setup.Stakes))
		must.Pass(t, err)
		return anchor, places, nil
	}
	anchor, places := testnet.OnOwnAddresses(len(setup.Stakes), true)
	var routes []proxy.Route
	for _, p := range places {
		routes = append(routes, proxy.Route{Listen: netip.MustParseAddrPort(p.Peers.Public), Target: netip.MustParseAddrPort(p.Peers.Listen)})
	}
	links, err := proxy.Listen(routes)
	must.Pass(t, err)
	t.Cleanup(links.Close)
	return anchor, places, links
}

// CutOff parts a node from its peers, but not from its clients or the anchor, and waits until it has noticed.
func (n *Net) CutOff(node int) (heal func()) {
	n.links.Change(func(links map[proxy.Link]proxy.Condition) {
		for peer := range n.Manifest.Nodes {
			links[proxy.Link{From: node, To: peer}] = proxy.Condition{Cut: true}
			links[proxy.Link{From: peer, To: node}] = proxy.Condition{Cut: true}
		}
	})
	must.Pass(n.t, n.Await(n.Context, []int{node}, func(s api.Status) bool { return s.CutOff }))
	return func() {
		n.links.Change(func(links map[proxy.Link]proxy.Condition) { clear(links) })
		must.Pass(n.t, n.Await(n.Context, []int{node}, func(s api.Status) bool { return s.Ready && !s.CutOff }))
	}
}
