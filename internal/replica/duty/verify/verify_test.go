package verify_test

import (
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/replicatest"
)

func TestCertificatesAreGoodUpToTheFirstForgery(t *testing.T) {
	c := replicatest.New(t)
	certs := c.Run(c.Log, c.Genesis.Header(), 0, 3)
	certs[1].Signatures[0][0]++
	good := -1
	c.Nodes[0].Checks.Certificates(nil, certs, func(passed []chain.Certificate) { good = len(passed) })
	c.Settle()
	if good != 1 {
		t.Errorf("%d passed", good)
	}
}
