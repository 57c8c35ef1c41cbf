package launch

import (
	"fmt"
	"net"
	"net/url"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
)

// These checks are for new chains only, so that the bundle of one that runs still verifies.

func checkAnchorURL(list string) error {
	for _, address := range api.SplitURLs(list) {
		if isAnywhere(hostOfURL(address)) {
			return fmt.Errorf("nobody can reach the anchor at %s, which is only where it listens; it must apply with --advertise http://HOST:PORT", address)
		}
	}
	return nil
}

// checkReach allows addresses that only their own machine can reach, if no validator is elsewhere.
func checkReach(anchorURL string, validators []chain.Validator) error {
	var local, public string
	for _, address := range api.SplitURLs(anchorURL) {
		if IsLocalURL(address) {
			local = "the anchor at " + address
		}
	}
	for _, v := range validators {
		host, _, _ := net.SplitHostPort(v.Address) // a hidden one has none
		if isLocal(host) {
			local = fmt.Sprintf("validator %.12s at %s", v.Key, v.Address)
		} else if host != "" {
			public = v.Address
		}
	}
	if local != "" && public != "" {
		return fmt.Errorf("%s can be reached only from its own machine, and not from %s; it must apply again with --listen and --advertise", local, public)
	}
	return checkAnchorURL(anchorURL)
}

func hostOfURL(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return u.Hostname()
}

// IsLocalURL reports that only its own machine can reach a URL.
func IsLocalURL(address string) bool { return isLocal(hostOfURL(address)) }

func isLocal(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
