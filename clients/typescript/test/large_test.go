package test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

var running = flag.Int("running", 4, "how many of the 150 validators to start")

func TestALargeSetInWhichOneSignsTwice(t *testing.T) {
	t.Parallel()
	site, stakes := openSite(t), slices.Repeat([]chain.Stake{1}, 150)
	for i := range *running {
		stakes[i] = 10_000
	}
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: stakes, Absent: len(stakes) - *running})
	p := site.connect(t, net, 0, net.URLs[:3]...)
	net.SignTwice(149, func() bool {
		_, overview := fetch(net.Context, net.URLs[0]+"/v1/overview")
		seen := read[struct {
			Evidence  int
			Suspended int `json:"suspended_validators"`
		}](overview)
		return seen.Evidence > 0 && seen.Suspended == 1 // so the set has a keyless member
	})
	net.Hold() // so that only a certificate, checked against the whole set, can end the wait
	p.want(payBob+`.then((o) => (window.id = o.id, o.status))`, "committed")
	net.Release()
	p.want(`client.wait(id, "final")`+status, "final")
	p.want(`client.balance(bob).then((b) => b.balance)`, fmt.Sprint(net.Manifest.Balance+5))
}
