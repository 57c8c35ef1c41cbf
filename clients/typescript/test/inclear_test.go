package test

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// sendsTo stands in for fetch and for the resolver, so nothing leaves the process.
const sendsTo = `{
	process.env.KESTREL_PRIVATE_NETWORKS = "203.0.113.0/24, 2001:db8:1::/48";
	const names = {"inside.test": ["10.0.0.7"], "both.test": ["10.0.0.7", "198.51.100.7"], "10.test": ["198.51.100.7"]};
	process.getBuiltinModule("node:dns/promises").lookup = async (host) => (names[host] ?? [host]).map((address) => ({address}));
	const called = [];
	globalThis.fetch = async (url) => { called.push(url); throw new Error("no network") };
	const {problems} = await new kestrel.Client({genesis: client.genesis, anchor: "http://anchor.test", nodes: [%q]}).check();
	return called.some((url) => !url.includes("anchor.test")) || (!problems.join().includes("never sent in clear") && problems);
}`

func TestAnAPIKeyGoesInClearOnlyToAPrivateAddress(t *testing.T) {
	t.Parallel()
	w := newWorker(t, devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}}), 0)
	for url, want := range map[string]bool{
		"http://a:key@198.51.100.7": false, "a:key@172.32.0.1:7101": false, "http://a:key@[2001:db8::7]": false,
		"http://a:key@both.test": false, "http://a:key@10.test": false,
		"https://a:key@198.51.100.7": true, "http://198.51.100.7": true, "http://a:key@inside.test": true,
		"http://a:key@[::1]": true, "http://a:key@100.64.0.1": true, "http://a:key@203.0.113.7": true,
	} {
		if got := w.get(fmt.Sprintf(sendsTo, url)); got != fmt.Sprint(want) {
			t.Errorf("is %s called? Got %s", url, got)
		}
	}
}
