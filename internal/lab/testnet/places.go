package testnet

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
)

// Ports are picked below the range that systems use for outgoing connections,
// so that none of those takes the port of a node while it is down.
const (
	lowestPort  = 10_000
	highestPort = 32_000
)

// reserved keeps the reservations from being collected, which would close them.
var reserved sync.Map

// Reserve keeps other clusters off a free TCP port until this process ends, even while
// nothing listens there. It holds the UDP port of the same number, which they try for too.
func Reserve(address string) error {
	token, err := net.ListenPacket("udp", address)
	if err != nil {
		return fmt.Errorf("another cluster on this machine has %s: %w", address, err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return errors.Join(err, token.Close())
	}
	reserved.Store(address, token)
	return listener.Close()
}

// Reserve takes the ports of a cluster that OnFreePorts placed, in this process or an earlier one.
func (m *Manifest) Reserve() error {
	addresses := strings.Split(m.AnchorURL(), ",")
	for _, node := range m.Nodes {
		addresses = append(addresses, node.API, node.Address)
		if node.Signer != "" {
			addresses = append(addresses, node.Signer)
		}
	}
	for _, address := range addresses {
		address = strings.TrimPrefix(address, "http://")
		if _, ours := reserved.Load(address); !ours {
			if err := Reserve(address); err != nil {
				return err
			}
		}
	}
	return nil
}

// OnFreePorts places the anchor and n nodes on unused ports of 127.0.0.1, and reserves them.
func OnFreePorts(n int) (anchor Endpoint, places []Place, err error) {
	free, err := FreePorts(1 + 2*n)
	if err != nil {
		return anchor, nil, err
	}
	for i := range n {
		places = append(places, Place{Peers: free[2*i+1], API: free[2*i+2]})
	}
	return free[0], places, nil
}

// FreePorts reserves n unused ports of 127.0.0.1.
func FreePorts(n int) (free []Endpoint, err error) {
	for _, offset := range rand.Perm(highestPort - lowestPort) {
		if len(free) >= n {
			return free, nil
		}
		if address := join("127.0.0.1", lowestPort+offset); Reserve(address) == nil {
			free = append(free, At(address))
		}
	}
	return nil, errors.New("too few free ports on 127.0.0.1")
}

// OnOwnAddresses gives the anchor and each of n nodes a loopback IP address, which
// only Linux allows unasked. If proxied, peers are sent to another port of it.
func OnOwnAddresses(n int, proxied bool) (anchor Endpoint, places []Place) {
	// Clusters that run side by side are all but sure to differ in range or in port.
	ip := netip.AddrFrom4([4]byte{127, byte(1 + rand.N(250)), byte(rand.N(240)), 1})
	port := lowestPort + rand.N(highestPort-lowestPort-3)
	anchor = At(join(ip.String(), port))
	for range n {
		ip = ip.Next()
		place := Place{API: At(join(ip.String(), port)), Peers: At(join(ip.String(), port+1))}
		if proxied {
			place.Peers.Public = join(ip.String(), port+2)
		}
		places = append(places, place)
	}
	return anchor, places
}

// Beside gives n members of the anchor their own addresses, near the one that OnOwnAddresses gave it.
func Beside(anchor Endpoint, n int, proxied bool) (members []Endpoint) {
	at := netip.MustParseAddrPort(anchor.Listen)
	ip := at.Addr().As4()
	for i := range n {
		ip[2], ip[3] = 255, byte(1+i) // no node's address comes this far
		member := At(join(netip.AddrFrom4(ip).String(), int(at.Port())))
		if proxied {
			member.Public = join(netip.AddrFrom4(ip).String(), int(at.Port())+2)
		}
		members = append(members, member)
	}
	return members
}

// OnHost returns an endpoint on a named host. It listens on bind, or on the host if that is empty.
func OnHost(host, bind string, port int) Endpoint {
	if bind == "" {
		bind = host
	}
	return Endpoint{Listen: join(bind, port), Public: join(host, port)}
}

// OnHosts deals n nodes out to the hosts in turn, so that node i is on host i
// modulo their number. The k-th node of a host uses the first ports plus k.
func OnHosts(hosts []string, bind string, n, apiPort, peerPort int) ([]Place, error) {
	places, onHost := make([]Place, n), map[string]int{}
	for i := range places {
		host := hosts[i%len(hosts)]
		k := onHost[host]
		if onHost[host]++; k >= max(apiPort-peerPort, peerPort-apiPort) {
			return nil, fmt.Errorf("with %d nodes on %s, API ports from %d run into peer ports from %d", k+1, host, apiPort, peerPort)
		}
		places[i] = Place{API: OnHost(host, bind, apiPort+k), Peers: OnHost(host, bind, peerPort+k)}
	}
	return places, nil
}

func join(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// GiveSigners finds a port for each node's signer. That is the node's own address's, if it has one to itself.
func GiveSigners(places []Place) error {
	for i := range places {
		if api := netip.MustParseAddrPort(places[i].API.Listen); api.Addr().String() != "127.0.0.1" {
			places[i].Signer = join(api.Addr().String(), int(api.Port())+3)
			continue
		}
		free, err := FreePorts(1)
		if err != nil {
			return err
		}
		places[i].Signer = free[0].Listen
	}
	return nil
}
