package scenario

import (
	"context"
	"net/netip"
	"slices"

	"harbor.example/kestrel/internal/lab/devnet"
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

// listenMemberProxies knows nodes and wallets by the address that Linux gives a caller which chooses none.
// The nodes of each site come last, and have no address.
func listenMemberProxies(members []testnet.Endpoint, sites int) (*proxy.Network, error) {
	var routes []proxy.Route
	for _, member := range members {
		routes = append(routes, proxy.Route{Listen: netip.MustParseAddrPort(member.Public), Target: netip.MustParseAddrPort(member.Listen)})
	}
	routes = append(routes, proxy.Route{Listen: netip.MustParseAddrPort("127.0.0.1:0")})
	return proxy.Listen(append(routes, make([]proxy.Route, sites)...))
}

func (r *run) partition(_ context.Context, step *Step) error {
	r.changeLinks(step, func(c *proxy.Condition) { c.Cut = true })
	return nil
}

func (r *run) delay(_ context.Context, step *Step) error {
	r.changeLinks(step, func(c *proxy.Condition) { c.Delay = step.By.Duration })
	return nil
}

func (r *run) lose(_ context.Context, step *Step) error {
	r.changeLinks(step, func(c *proxy.Condition) { c.Loss = float64(step.Percent) / 100 })
	return nil
}

func (r *run) throttle(_ context.Context, step *Step) error {
	for _, node := range step.Nodes.among(r.size()) {
		r.network.Throttle(node, float64(step.Mbit)*1e6)
	}
	return nil
}

func (r *run) heal(context.Context, *Step) error {
	for _, network := range []*proxy.Network{r.network, r.memberNetwork} {
		if network != nil {
			network.Change(func(links map[proxy.Link]proxy.Condition) { clear(links) })
		}
	}
	return nil
}

// changeLinks edits the links from the step's nodes or members to the rest, and back unless
// it is one-way. "all" has no rest, and means every link.
func (r *run) changeLinks(step *Step, edit func(*proxy.Condition)) {
	if step.WholeSite {
		r.changeSiteLinks(step, edit)
		return
	}
	others := func(size int, chosen Nodes) []int {
		return where(size, func(i int) bool { return chosen.all || !chosen.has(i) })
	}
	if step.Nodes.given() {
		changeLinks(r.network, step.Nodes.among(r.size()), others(r.size(), step.Nodes), step.OneWay, edit)
	}
	if step.Members.given() {
		size, chosen := int(r.Cluster.Anchors)+1+len(r.Cluster.Sites), Nodes{all: step.Members.numbers.all, indexes: r.chosen}
		changeLinks(r.memberNetwork, chosen.among(size), others(size, chosen), step.OneWay, edit)
	}
}

// changeSiteLinks edits every link between the step's sites and the others, those from nodes to members too. Clients stay in reach.
func (r *run) changeSiteLinks(step *Step, edit func(*proxy.Condition)) {
	sites, members := r.Cluster.Sites, int(r.Cluster.Anchors)
	isNear := func(site int) bool { return slices.ContainsFunc(r.targets(step), sites[site].has) }
	isFar := func(site int) bool {
		return !isNear(site) && (!step.From.given() || slices.ContainsFunc(step.From.among(r.size()), sites[site].has))
	}
	nodesIn := func(chosen func(site int) bool) []int {
		return where(r.size(), func(node int) bool { return chosen(sites.of(node)) })
	}
	endsIn := func(chosen func(site int) bool) []int {
		return where(members+1+len(sites), func(end int) bool {
			return (end < members && chosen(sites.of(devnet.Member(end)))) || (end > members && chosen(end-members-1))
		})
	}
	changeLinks(r.network, nodesIn(isNear), nodesIn(isFar), step.OneWay, edit)
	changeLinks(r.memberNetwork, endsIn(isNear), endsIn(isFar), step.OneWay, edit)
}

func changeLinks(network *proxy.Network, chosen, others []int, oneWay bool, edit func(*proxy.Condition)) {
	network.Change(func(links map[proxy.Link]proxy.Condition) {
		change := func(link proxy.Link) {
			condition := links[link]
			edit(&condition)
			links[link] = condition
		}
		for _, inside := range chosen {
			for _, outside := range others {
				if outside == inside {
					continue
				}
				change(proxy.Link{From: inside, To: outside})
				if !oneWay {
					change(proxy.Link{From: outside, To: inside})
				}
			}
		}
	})
}

// reachesMember reports whether the nodes can hear a member.
func (r *run) reachesMember(i int) bool {
	return r.memberNetwork == nil || !r.memberNetwork.Condition(proxy.Link{From: i, To: int(r.Cluster.Anchors)}).Cut
}

// linked reports whether two nodes can hear each other.
func (r *run) linked(a, b int) bool {
	return r.network == nil ||
		(!r.network.Condition(proxy.Link{From: a, To: b}).Cut && !r.network.Condition(proxy.Link{From: b, To: a}).Cut)
}
