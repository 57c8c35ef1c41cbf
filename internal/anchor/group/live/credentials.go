package live

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net"
	"slices"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/must"
)

const certificateName = "member.kestrel.invalid"

// credentials show that a process holds one of the anchor's keys. All members derive the same ones, so there are no
// certificates to hand out or renew. Whoever has that key can sign as the anchor anyway.
type credentials struct {
	tls *tls.Config
	// knock keeps outsiders from holding connections open. It travels in the clear, and proves nothing more.
	knock string
	key   *keyring.Key
}

func credentialsOf(chainID chain.Hash, anchorKey *keyring.Key) *credentials {
	// The signature is the secret: nothing else signs under this tag, and it never leaves the process.
	secret := anchorKey.Sign(chain.Digest("kestrel/members/v1", []chain.Hash{chainID}))
	seed := sha256.Sum256(secret[:])
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), DNSNames: []string{certificateName},
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	der := must.Get(x509.CreateCertificate(nil, template, template, key.Public(), key))
	trusted := x509.NewCertPool()
	trusted.AddCert(must.Get(x509.ParseCertificate(der)))
	return &credentials{
		key:   anchorKey,
		knock: chain.Digest("kestrel/members-knock/v1", []chain.Hash{seed}).String(),
		tls: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
			ServerName: certificateName, RootCAs: trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled: true,
		},
	}
}

// passes are a member's credentials, for each key that it has not retired. Two members link by any that both have, so
// one that is behind a hand-over can still catch up.
type passes struct {
	chainID chain.Hash
	ring    *keyring.Ring
	derived sync.Map // from *keyring.Key to *credentials
}

// all puts the latest key first, whose links will last longest.
func (p *passes) all() (all []*credentials) {
	for _, key := range slices.Backward(p.ring.Live()) {
		c, found := p.derived.Load(key)
		if !found {
			c, _ = p.derived.LoadOrStore(key, credentialsOf(p.chainID, key))
		}
		all = append(all, c.(*credentials))
	}
	return all
}

func (p *passes) knocks() (knocks []string) {
	for _, c := range p.all() {
		knocks = append(knocks, c.knock)
	}
	return knocks
}

// among returns nil unless one has any of some knocks.
func (p *passes) among(knocks []string) *credentials {
	for _, c := range p.all() {
		if slices.ContainsFunc(knocks, func(knock string) bool { return subtle.ConstantTimeCompare([]byte(knock), []byte(c.knock)) == 1 }) {
			return c
		}
	}
	return nil
}

// bind has a connection end when the key is retired, since a thief may be at its other end.
func (c *credentials) bind(conn net.Conn) net.Conn {
	return boundConn{conn, context.AfterFunc(c.key.Life, func() { conn.Close() })}
}

type boundConn struct {
	net.Conn
	unbind func() bool
}

func (c boundConn) Close() error {
	c.unbind()
	return c.Conn.Close()
}
