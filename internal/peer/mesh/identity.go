package mesh

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// Identity returns a key of this process in the form that TLS takes.
func Identity(key *keys.Private) crypto.Signer {
	seed := key.Seed()
	return ed25519.NewKeyFromSeed(seed[:])
}

// tlsConfig proves this node's key and demands one of the peer. A certificate
// is only a key's wrapper: no authority, name or date is involved. What TLS
// signs is never 32 bytes long, so it can't pass for a vote's digest.
func tlsConfig(private crypto.Signer) (*tls.Config, error) {
	// Nobody checks a wrapper's own signature, and a signer would not make one.
	blank := &x509.Certificate{}
	der, err := x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), Identity(keys.Generate()))
	if err != nil {
		return nil, fmt.Errorf("make the node's certificate: %w", err)
	}
	return &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}},
		MinVersion:         tls.VersionTLS13,
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true, // open checks the key
		// Links carry only public data, so a post-quantum exchange would protect nothing.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}, nil
}

// peerKey returns the key that the other end proved in the handshake.
func peerKey(state tls.ConnectionState) (chain.Key, error) {
	if state.NegotiatedProtocol == "" {
		return chain.Key{}, errors.New("the peer names no version of the protocol")
	}
	key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !ok {
		return chain.Key{}, errors.New("the peer's key is not Ed25519")
	}
	if chain.Key(key).Forgeable() {
		return chain.Key{}, errors.New("the peer's key is one that anyone can sign for")
	}
	return chain.Key(key), nil
}

// An identity is the key that a link is opened under.
type identity struct {
	key chain.Key
	tls *tls.Config
	// succeeds says that the node has the key after another process, for which their signer no longer proves it.
	succeeds bool
}

func (m *Mesh) assume(key crypto.Signer, succeeds bool) error {
	config, err := tlsConfig(key)
	if err != nil {
		return err
	}
	config.NextProtos = m.config.protocol.Offers(linkName)
	m.own.Store(&identity{chain.Key(key.Public().(ed25519.PublicKey)), config, succeeds})
	return nil
}

var errTookOver = errors.New("this node has taken over as a validator")

// TakeOver ends all links, and opens new ones under a validator's key. They displace those of the process that had it.
func (m *Mesh) TakeOver(key crypto.Signer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.assume(key, true); err != nil {
		return err
	}
	for _, l := range m.links {
		m.dropLocked(l, errTookOver)
	}
	for peer, d := range m.wanted { // the next Connect dials all at once
		d.stop()
		delete(m.wanted, peer)
	}
	return nil
}
