// Package verify starts the checks of the certificates and the bodies that peers send, and blames a peer that forged a certificate.
package verify

import (
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/basis"
	"harbor.example/kestrel/internal/replica/checker"
	"harbor.example/kestrel/internal/replica/follow"
	"harbor.example/kestrel/internal/replica/network"
)

// Config is all that the package may touch.
type Config struct {
	*basis.Basis
	Store   *store.Store
	Net     *network.Network
	Tree    *follow.Tree
	Checker *checker.Checker
}

// Checks keeps no state of its own.
type Checks struct{ Config }

// Certificates passes done the certificates up to the first bad one. None may name a set past the log's.
// The job works out the sets, since that can take milliseconds each and anyone can name many.
func (c *Checks) Certificates(p *network.Peer, certs []chain.Certificate, done func(good []chain.Certificate)) {
	log := c.Anchor.Frozen()
	c.Jobs.Beside(func() func() {
		var err error
		for i := range certs {
			if err = certs[i].Verify(c.ChainID, log.SetAt(certs[i].Header.SetCursor), c.Verifier); err != nil {
				err, certs = fmt.Errorf("certificate at %s: %w", certs[i].Position(), err), certs[:i]
				break
			}
		}
		return func() {
			c.Net.Complain(p, err)
			if err != nil && p != nil {
				c.Tree.Lied(p.Key, err)
			}
			done(certs)
		}
	})
}

// Certificate is Certificates for one, from a validator that need not be up.
func (c *Checks) Certificate(from chain.Key, cert *chain.Certificate, done func(sound bool)) {
	c.Certificates(c.Net.Peer(from), []chain.Certificate{*cert}, func(good []chain.Certificate) { done(len(good) > 0) })
}

// Body takes a body as it came from a peer, which may have packed it, and what is attached to it.
func (c *Checks) Body(ref chain.BatchRef, body, attached []byte) {
	count := int(c.Chain.Batch(ref.ID).Header.Count)
	c.Checker.Check(ref, func() ([]byte, error) {
		body, err := c.Store.WholeBody(body, count)
		return (&chain.Batch{Body: body, Attached: attached}).Content(), err
	})
}
