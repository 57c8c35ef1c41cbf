// Package anchortest makes the genesis, registrations and certificates that
// tests need, with real signatures and no running validators.
package anchortest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/keys"
)

// A Chain holds every key of one chain. It is not safe for concurrent use.
type Chain struct {
	Genesis *chain.Genesis
	ID      chain.Hash
	Anchor  *keys.Private
	byIndex map[int]*keys.Private
	byKey   map[chain.Key]*keys.Private
}

// New returns a chain founded by validators 0 to founders-1, with stake 100 each.
func New(founders, maxValidators int, epoch time.Duration) *Chain {
	c := &Chain{Anchor: keys.TestWallet("anchor", 0), byIndex: map[int]*keys.Private{}, byKey: map[chain.Key]*keys.Private{}}
	c.Genesis = &chain.Genesis{Name: "test", Anchor: c.Anchor.Public(), Epoch: epoch, MaxValidators: maxValidators, MaxBatch: 1}
	for i := range founders {
		c.Genesis.Validators = append(c.Genesis.Validators, chain.Validator{Key: c.Key(i).Public(), Stake: 100})
	}
	c.ID = c.Genesis.ChainID()
	return c
}

// Key returns the key of validator i.
func (c *Chain) Key(i int) *keys.Private {
	if c.byIndex[i] == nil {
		key := keys.TestWallet("validator", i)
		c.byIndex[i], c.byKey[key.Public()] = key, key
	}
	return c.byIndex[i]
}

// Registration returns a signed registration for validator i.
func (c *Chain) Registration(i int, stake chain.Stake, nonce uint64) chain.Registration {
	r := chain.Registration{Stake: stake, Nonce: nonce, Address: fmt.Sprintf("validator%d.example:7000", i)}
	r.Sign(c.ID, c.Key(i))
	return r
}

// Certify returns the precommits of the first signers voters of set.
func (c *Chain) Certify(block chain.Header, set *chain.Set, signers int) chain.Certificate {
	cert := chain.Certificate{Header: block, Step: chain.Precommit}
	c.Sign(&cert, set, signers)
	return cert
}

// Sign replaces a certificate's signatures with those of the first signers voters of set.
func (c *Chain) Sign(cert *chain.Certificate, set *chain.Set, signers int) {
	digest := cert.Ballot().Digest(c.ID)
	cert.Signers, cert.Signatures = nil, nil
	for _, v := range set.Voters()[:signers] {
		i, _ := set.Index(v.Key)
		cert.Signers = append(cert.Signers, uint16(i))
		cert.Signatures = append(cert.Signatures, c.byKey[v.Key].Sign(digest))
	}
}

// Commit returns the certificate of a block that its whole set has signed.
func (c *Chain) Commit(log *anchor.Log, block chain.Header) chain.Certificate {
	set := log.SetAt(block.SetCursor)
	return c.Certify(block, set, len(set.Voters()))
}

// Custodians returns the word of a block's whole set that it holds that block.
func (c *Chain) Custodians(log *anchor.Log, block chain.Header) (custodians []anchor.Custodian) {
	for _, v := range log.SetAt(block.SetCursor).Voters() {
		custodians = append(custodians, anchor.Custodian{Key: v.Key, Custody: anchor.SignCustody(c.ID, c.byKey[v.Key], block)})
	}
	return custodians
}

// Run commits count blocks after parent, each with a fresh batch and with the
// first cursor registrations included.
func (c *Chain) Run(log *anchor.Log, parent chain.Header, cursor uint64, count int) []chain.Certificate {
	run := make([]chain.Certificate, count)
	for i := range run {
		block := log.Child(parent, cursor)
		block.Tip, block.Carrying = chain.BatchRef{ID: sha256.Sum256(parent.Tip.ID[:]), Seq: parent.Tip.Seq + 1}, false
		run[i], parent = c.Commit(log, block), block
	}
	return run
}

// Request returns a node's request, signed.
func Request(log *anchor.Log, need anchor.Need, key chain.Signer, record chain.Hash, head chain.Height) anchor.Request {
	return Signed(log.ChainID(), key, log.Request(need, key.Public(), record, head))
}

// Signed returns a request with its key's signature.
func Signed(chainID chain.Hash, key chain.Signer, r anchor.Request) anchor.Request {
	r.Signature = key.Sign(r.Claim(chainID).Digest)
	return r
}
