package scenario

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/proxy"
	"harbor.example/kestrel/internal/lab/testnet"
)

// A Site is one of cluster.sites. Links inside it have no delay.
type Site struct {
	Nodes   Nodes   `toml:"nodes"`
	Members Members `toml:"members"`
	// RoundTrips are to each of the sites before it.
	RoundTrips []tomlfile.Duration `toml:"round_trips"`
}

// has takes a node or a member, as the cluster counts them.
func (s Site) has(machine int) bool {
	if machine <= devnet.Anchor {
		return s.Members.numbers.has(devnet.Member(machine) + 1)
	}
	return s.Nodes.has(machine)
}

// Sites hold every node and member once, if there are any.
type Sites []Site

func (s Sites) check(nodes, members int) error {
	for i, site := range s {
		if err := cmp.Or(site.Nodes.check("nodes", nodes), site.Members.check(members)); err != nil {
			return fmt.Errorf("site %d: %w", i+1, err)
		}
		if site.Members.word != "" {
			return fmt.Errorf("site %d must name its members by number", i+1)
		}
		if len(site.RoundTrips) != i || slices.ContainsFunc(site.RoundTrips, func(d tomlfile.Duration) bool { return d.Duration < 0 }) {
			return fmt.Errorf("site %d needs %d round_trips, one to each site before it, and none negative", i+1, i)
		}
	}
	for machine := -members; machine < nodes && len(s) > 0; machine++ {
		if in := where(len(s), func(i int) bool { return s[i].has(machine) }); len(in) != 1 {
			return fmt.Errorf("%s is in %d of cluster.sites; want 1", devnet.Name(machine), len(in))
		}
	}
	return nil
}

func (s Sites) of(machine int) int {
	return slices.IndexFunc(s, func(site Site) bool { return site.has(machine) })
}

func (s Sites) oneWay(a, b int) time.Duration {
	if a == b {
		return 0
	}
	return s[max(a, b)].RoundTrips[min(a, b)].Duration / 2
}

// door returns where a site's nodes call a member. They don't call it from their own addresses, so only the port can tell their site.
func door(member testnet.Endpoint, site int) netip.AddrPort {
	public := netip.MustParseAddrPort(member.Public)
	return netip.AddrPortFrom(public.Addr(), public.Port()+1+uint16(site))
}

func doorURLs(members []testnet.Endpoint, site int) string {
	var urls []string
	for _, member := range members {
		urls = append(urls, "http://"+door(member, site).String())
	}
	return strings.Join(urls, ",")
}

// separateSites gives each link its distance. Clients have none, as though each were in the site of the node that it calls.
func (r *run) separateSites() error {
	sites := r.Cluster.Sites
	if len(sites) == 0 {
		return nil
	}
	for a := range r.size() {
		for b := range a {
			r.network.Separate(a, b, sites.oneWay(sites.of(a), sites.of(b)))
		}
	}
	for a, member := range r.plan.Anchors() {
		home := sites.of(devnet.Member(a))
		for b := range a {
			r.memberNetwork.Separate(a, b, sites.oneWay(home, sites.of(devnet.Member(b))))
		}
		for site := range sites {
			callers := int(r.Cluster.Anchors) + 1 + site
			r.memberNetwork.Separate(a, callers, sites.oneWay(home, site))
			route := proxy.Route{Listen: door(member, site), Target: netip.MustParseAddrPort(member.Listen)}
			if err := r.memberNetwork.OpenDoor(proxy.Link{From: callers, To: a}, route); err != nil {
				return err
			}
		}
	}
	return nil
}

// widen returns the step for all the machines in the sites of those that it names.
func (r *run) widen(step Step) *Step {
	sites, named := r.Cluster.Sites, r.targets(&step)
	beside := func(machine int) bool { return slices.ContainsFunc(named, sites[sites.of(machine)].has) }
	r.chosen = where(int(r.Cluster.Anchors), func(i int) bool { return beside(devnet.Member(i)) })
	step.Nodes, step.Members = Nodes{indexes: where(r.size(), beside)}, Members{word: sameMembers}
	return &step
}
