package launch

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/node/home"
)

const (
	// DefaultMembers is the smallest group that outlives any one machine.
	DefaultMembers = 3
	// portStep keeps the members of one machine clear of the validators' ports, which count up from the anchor's.
	portStep = 10
	// membersDir is where the first member's home keeps the others', until they are moved to their machines.
	membersDir = "members"
)

// An AnchorPlan is what the anchor's operator asks for. Each part may be left out.
type AnchorPlan struct {
	Listen, Advertise string
	// URLs are where the members reach one another. Without them, Count members share the first one's host.
	URLs  []string
	Count int
	// Certificate and CertificateKey are where each member's machine has its PEM files. The first member serves them on TLSPort.
	Certificate, CertificateKey string
	TLSPort                     uint16
}

// Settle returns the first member's settings, and the address to publish.
func (p AnchorPlan) Settle() (config home.AnchorConfig, address string, err error) {
	config = home.DefaultAnchorConfig()
	if len(p.URLs) > 0 && p.Count > 0 && p.Count != len(p.URLs) {
		return config, "", fmt.Errorf("--members is %d, but --member names %d", p.Count, len(p.URLs))
	}
	if len(p.URLs) > 0 {
		config.Listen = ListenFor(p.URLs[0], "")
	}
	config.Listen = cmp.Or(p.Listen, config.Listen)
	urls := p.URLs
	if len(urls) == 0 {
		if urls, err = p.onOneHost(config.Listen); err != nil {
			return config, "", err
		}
	}
	if p.Certificate != "" {
		host, _, _ := net.SplitHostPort(config.Listen) // the check of the settings names a mistake
		config.TLS = &home.TLSConfig{Listen: net.JoinHostPort(host, fmt.Sprint(p.TLSPort)), Certificate: p.Certificate, Key: p.CertificateKey}
	}
	if address = p.Advertise; address == "" || address == urls[0] {
		address = strings.Join(publicURLs(&config, urls), ",")
	}
	if len(urls) == 1 {
		return config, address, nil
	}
	roster := group.Roster{Version: 1}
	for i, u := range urls {
		// An operator who named no members may start only the first, as with a release that had no others.
		roster.Seats = append(roster.Seats, group.Seat{Name: group.NameOf(i), URL: u, Votes: i == 0 || len(p.URLs) > 0})
	}
	config.Group = home.GroupOf(group.DefaultName, roster)
	return config, address, roster.Check()
}

// publicURLs says where nodes and wallets reach the members.
func publicURLs(first *home.AnchorConfig, members []string) (urls []string) {
	if first.TLS == nil {
		return members
	}
	for _, member := range members {
		_, port, _ := net.SplitHostPort(first.TLSBeside(ListenFor(member, first.Listen)).Listen)
		urls = append(urls, "https://"+net.JoinHostPort(hostOfURL(member), port))
	}
	return urls
}

func (p AnchorPlan) onOneHost(listen string) (urls []string, err error) {
	host, portText, err := net.SplitHostPort(listen)
	port, badPort := strconv.Atoi(portText)
	if err != nil || badPort != nil {
		return nil, fmt.Errorf("--listen is %q; want HOST:PORT", listen)
	}
	if isAnywhere(host) && p.Advertise != "" {
		host = hostOfURL(p.Advertise)
	}
	for i := range cmp.Or(p.Count, DefaultMembers) {
		urls = append(urls, "http://"+net.JoinHostPort(host, strconv.Itoa(port+i*portStep)))
	}
	return urls, nil
}

func isAnywhere(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// ListenFor returns where the member at a URL listens: on all addresses if another does, and else on its own.
func ListenFor(memberURL, other string) string {
	u, err := url.Parse(memberURL)
	if err != nil {
		return memberURL // the check of the settings names it
	}
	host, _, err := net.SplitHostPort(other)
	if err != nil || !isAnywhere(host) {
		host = u.Hostname()
	}
	return net.JoinHostPort(host, cmp.Or(u.Port(), "80"))
}

// A MemberHome is the home of one of the anchor's members.
type MemberHome struct {
	group.Seat
	Dir string
}

// MakeMembers gives each other member of an anchor that has joined a home, inside the first one's. It can be run again.
func MakeMembers(dir string) (homes []MemberHome, err error) {
	first, err := home.LoadAnchor(dir)
	if err != nil {
		return nil, err
	}
	own, roster := first.Config.Seat()
	for _, seat := range roster.Seats {
		if seat.Name == own {
			continue
		}
		other := MemberHome{seat, filepath.Join(dir, membersDir, seat.Name)}
		if err := checkNoOtherChain(other.Dir, first.Genesis); err != nil {
			return nil, err
		}
		// One that has never run is made afresh, since the application or the chain may have been corrected.
		if !mayHaveRun(other.Dir) {
			if err := os.RemoveAll(filepath.Join(other.Dir, home.KeyFile)); err != nil {
				return nil, err
			}
			if err := first.CreateMember(other.Dir, ListenFor(seat.URL, first.Config.Listen), home.GroupOf(seat.Name, roster)); err != nil {
				return nil, err
			}
		}
		homes = append(homes, other)
	}
	return homes, nil
}
