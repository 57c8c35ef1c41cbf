package live

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

const certificateName = "member.kestrel.invalid"

// credentials show that a process holds the anchor's key. All members derive the same ones, so there are no
// certificates to hand out or renew. Whoever has that key can sign as the anchor anyway.
type credentials struct {
	tls *tls.Config
	// knock keeps outsiders from holding connections open. It travels in the clear, and proves nothing more.
	knock string
}

func credentialsOf(chainID chain.Hash, anchorKey chain.Signer) credentials {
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
	return credentials{
		knock: chain.Digest("kestrel/members-knock/v1", []chain.Hash{seed}).String(),
		tls: &tls.Config{
			MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
			ServerName: certificateName, RootCAs: trusted, ClientCAs: trusted, ClientAuth: tls.RequireAndVerifyClientCert,
			SessionTicketsDisabled: true,
		},
	}
}
