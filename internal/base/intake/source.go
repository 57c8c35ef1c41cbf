package intake

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// siteBits is the IPv6 prefix that one customer is commonly given, and so can use for nothing.
const siteBits = 48

// mappedBits come before the IPv4 address in ::ffff:10.0.0.1.
const mappedBits = 96

// A Source is whoever shares in a limit as one: an IPv4 address, an IPv6 site, or a name that the server has checked.
type Source string

// SourceAt returns the source of a host:port.
func SourceAt(address string) Source { return sourceOf(parseAddress(address)) }

func sourceOf(address netip.Addr) Source {
	if address.Is6() {
		return Source(netip.PrefixFrom(address, siteBits).Masked().String())
	}
	return Source(address.String())
}

// parseAddress takes an address with or without a port. All that it can't read are one invalid address.
func parseAddress(text string) netip.Addr {
	text = strings.TrimSpace(text)
	withPort, err := netip.ParseAddrPort(text)
	address := withPort.Addr()
	if err != nil {
		address, _ = netip.ParseAddr(strings.Trim(text, "[]"))
	}
	return address.Unmap().WithZone("")
}

// Proxies are the addresses that are trusted to name their clients.
type Proxies []netip.Prefix

// ParseProxies reads addresses and CIDR prefixes.
func ParseProxies(texts []string) (Proxies, error) {
	var proxies Proxies
	for _, text := range texts {
		prefix, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil {
			address, err := netip.ParseAddr(strings.TrimSpace(text))
			if err != nil {
				return nil, fmt.Errorf("%q is neither an IP address nor a prefix such as 10.0.0.0/8", text)
			}
			prefix = netip.PrefixFrom(address, address.BitLen())
		}
		// Clients' addresses are unmapped before they are compared.
		if prefix.Addr().Is4In6() && prefix.Bits() >= mappedBits {
			prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-mappedBits)
		}
		proxies = append(proxies, prefix)
	}
	return proxies, nil
}

func (p Proxies) trust(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// client reads X-Forwarded-For from the right, since a client can write whatever comes before its own address.
func (p Proxies) client(from netip.Addr, header http.Header) netip.Addr {
	for _, hop := range slices.Backward(strings.Split(strings.Join(header.Values("X-Forwarded-For"), ","), ",")) {
		address := parseAddress(hop)
		if !p.trust(from) || !address.IsValid() {
			break
		}
		from = address
	}
	return from
}
