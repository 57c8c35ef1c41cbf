// Callers plays 150 validators' calls at three real members of the anchor, over the reference cluster's distances, and with no
// chain behind them. It prints how long blocks wait from their commit, what that costs each member, and how often the lead changes.
// journal/lines-to-the-anchor.md has the results.
package main

import (
	"context"
	"flag"
	"fmt"
	"net/netip"
	"time"

	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/proxy"
)

var (
	count    = flag.Int("callers", 150, "validators")
	interval = flag.Duration("block-interval", 130*time.Millisecond, "the time between commits")
	protocol = flag.Uint64("protocol", 8, "the version that is on; on 7, each block waits for its notice")
	lines    = flag.Bool("lines", true, "keep a line to each member, which some gateways don't allow")
	length   = flag.Duration("for", 20*time.Second, "how long each phase lasts")
	fault    = flag.String("fault", "", "what strikes the leader at the start of each later phase, for half of it: freeze, kill or cut")
	phases   = flag.Int("phases", 1, "how many phases to play")
	stall    = flag.Duration("stalls", 0, "the longest of the stalls that each member suffers about once a second, as on a crowded host")
	cores    = flag.String("member-cores", "", "the cores that the members share, as taskset takes them")
	port     = flag.Int("port", 21000, "the first of 20 ports, on 127.0.1.1 to 127.0.1.4")
	member   = flag.Int("member", -1, "run as this member")
)

const members = 3

// trips are in milliseconds. The first three sites each have a member and 30% of the callers.
var trips = [4][4]time.Duration{{0, 60, 80, 30}, {60, 0, 140, 70}, {80, 140, 0, 100}, {30, 70, 100, 0}}

func siteOf(caller int) int { return min(caller%10/3, members) }

func address(site, offset int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(1 + site)}), uint16(*port+offset))
}

// A member listens behind a proxy for the other members, and one for each site's callers.
func own(member int) netip.AddrPort        { return address(member, 0) }
func advertised(member int) netip.AddrPort { return address(member, 1) }
func door(site, member int) netip.AddrPort { return address(member, 2+site) }

func connect() *proxy.Network {
	routes := []proxy.Route{members: {Listen: advertised(members)}}
	for i := range members {
		routes[i] = proxy.Route{Listen: advertised(i), Target: own(i)}
	}
	network := must.Get(proxy.Listen(routes))
	for site := range trips {
		for i := range members {
			network.Separate(site, i, trips[site][i]*time.Millisecond/2)
			must.Do(network.OpenDoor(proxy.Link{From: site, To: i}, proxy.Route{Listen: door(site, i), Target: own(i)}))
		}
	}
	return network
}

func main() {
	flag.Parse()
	c := anchortest.New(*count, *count, time.Minute)
	if *member >= 0 {
		serve(c, *member)
		return
	}
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	g := startGroup(ctx, connect())
	defer g.stop()
	set := startSet(ctx, c)
	time.Sleep(5 * time.Second)
	for phase := range *phases {
		before, began := g.read(), time.Now()
		if phase > 0 && *fault != "" {
			time.AfterFunc(*length/2, g.strike(*fault, before))
		}
		time.Sleep(*length)
		after := g.read()
		fmt.Printf("%s; %s\n", set.waitsSince(began), after.since(before, time.Since(began)))
	}
}
