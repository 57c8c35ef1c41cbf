package scenario

import (
	"context"
	"net/netip"

	"harbor.example/kestrel/internal/lab/proxy"
	"harbor.example/kestrel/internal/lab/testnet"
)

func listenProxies(nodes []testnet.Node) (*proxy.Network, error) {
	routes := make([]proxy.Route, len(nodes))
	for i, node := range nodes {
		// OnOwnAddresses wrote both.
		routes[i] = proxy.Route{Listen: netip.MustParseAddrPort(node.Peers.Public), Target: netip.MustParseAddrPort(node.Peers.Listen)}
	}
	return proxy.Listen(routes)
}

func (r *run) partition(_ context.Context, step *Step) error {
	r.changeLinks(step, func(c *proxy.Condition) { c.Cut = true })
	return nil
}

func (r *run) delay(_ context.Context, step *Step) error {
	r.changeLinks(step, func(c *proxy.Condition) { c.Delay = step.By.Duration })
	return nil
}

func (r *run) throttle(_ context.Context, step *Step) error {
	for _, node := range step.Nodes.among(r.size()) {
		r.network.Throttle(node, float64(step.Mbit)*1e6)
	}
	return nil
}

func (r *run) heal(context.Context, *Step) error {
	r.network.Change(func(links map[proxy.Link]proxy.Condition) { clear(links) })
	return nil
}

// changeLinks edits the links from the step's nodes to the rest, and back unless
// it is one-way. "all" has no rest, and means every link.
func (r *run) changeLinks(step *Step, edit func(*proxy.Condition)) {
	r.network.Change(func(links map[proxy.Link]proxy.Condition) {
		change := func(link proxy.Link) {
			condition := links[link]
			edit(&condition)
			links[link] = condition
		}
		for _, inside := range step.Nodes.among(r.size()) {
			for _, outside := range where(r.size(), func(i int) bool { return i != inside && (step.Nodes.all || !step.Nodes.has(i)) }) {
				change(proxy.Link{From: inside, To: outside})
				if !step.OneWay {
					change(proxy.Link{From: outside, To: inside})
				}
			}
		}
	})
}

// linked reports whether two nodes can hear each other.
func (r *run) linked(a, b int) bool {
	return r.network == nil ||
		(!r.network.Condition(proxy.Link{From: a, To: b}).Cut && !r.network.Condition(proxy.Link{From: b, To: a}).Cut)
}
