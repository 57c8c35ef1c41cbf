//go:build faults

package test

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// The keyless member ranks above the three small validators, of which every certificate needs one.
func TestAWalletChecksCertificatesWhileAValidatorIsSuspended(t *testing.T) {
	t.Parallel()
	site := openSite(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100, 15, 15, 15, 70}, Absent: 1})
	p := site.connect(t, net, 0, net.URLs[:3]...)
	net.SuspendAbsent()
	net.Hold() // so that only a certificate can end the wait
	p.want(payBob+`.then((o) => o.status)`, "committed")
}
