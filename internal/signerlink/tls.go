package signerlink

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/mesh"
	"harbor.example/kestrel/keys"
)

// A certificate is only a key's wrapper: no name or date is involved.
func certificate(key, issuer *keys.Private) []tls.Certificate {
	private, blank := mesh.Identity(key), &x509.Certificate{}
	der := must.Get(x509.CreateCertificate(rand.Reader, blank, blank, private.Public(), mesh.Identity(issuer)))
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}
}

// serverTLS shows a key that the validator's has vouched for. To prove the validator's own
// would show nothing, since the signer does that for its node too.
func serverTLS(validator *keys.Private) *tls.Config {
	return &tls.Config{
		Certificates: certificate(keys.Generate(), validator), MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
	}
}

func clientTLS(node *keys.Private, validator chain.Key) *tls.Config {
	return &tls.Config{
		Certificates: certificate(node, node), MinVersion: tls.VersionTLS13,
		InsecureSkipVerify: true, // VerifyConnection stands in for authorities
		VerifyConnection: func(state tls.ConnectionState) error {
			if shown := state.PeerCertificates[0]; !ed25519.Verify(validator[:], shown.RawTBSCertificate, shown.Signature) {
				return fmt.Errorf("whatever listens there is not the signer of %s", validator)
			}
			return nil
		},
	}
}

// callerOf returns the key that a node has proved, or zero.
func callerOf(state *tls.ConnectionState) chain.Key {
	if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
		return chain.Key(key)
	}
	return chain.Key{}
}
