package intake

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// An issued certificate comes with its key.
type issued struct {
	*x509.Certificate
	key *ecdsa.PrivateKey
}

// issue makes one that expires after some time. With no issuer it signs itself.
func issue(issuer *issued, host string, lasts time.Duration) *issued {
	made := &issued{
		&x509.Certificate{DNSNames: []string{host}, NotAfter: time.Now().Add(lasts), IsCA: true, BasicConstraintsValid: true},
		must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
	}
	if issuer == nil {
		issuer = made
	}
	signed := must.Get(x509.CreateCertificate(rand.Reader, made.Certificate, issuer.Certificate, made.key.Public(), issuer.key))
	return &issued{must.Get(x509.ParseCertificate(signed)), made.key}
}

func filesOf(chain ...*issued) reading {
	var text []byte
	for _, l := range chain {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: l.Raw})...)
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(chain[0].key))})
	return reading{contents: [][]byte{text, key}}
}

func TestOnlyAChainThatClientsAcceptReplacesOne(t *testing.T) {
	root := issue(nil, "root", time.Hour)
	issuer, next, expired := issue(root, "issuer", time.Hour), issue(root, "next", time.Hour), issue(root, "expired", -time.Hour)
	leaf := func(by *issued) *issued { return issue(by, "pay.example", time.Hour) }
	good, withSpare, lapsed := filesOf(leaf(issuer), issuer), filesOf(leaf(root), expired), filesOf(issue(root, "pay.example", -time.Hour))
	for name, its := range map[string]struct {
		inForce, renewal reading
		replaces         bool
	}{
		"a new issuer":                 {good, filesOf(leaf(next), next), true},
		"a wildcard":                   {good, filesOf(issue(issuer, "*.example", time.Hour), issuer), true},
		"an expired spare link":        {good, filesOf(leaf(issuer), expired, issuer), true},
		"a spare link and no issuer":   {withSpare, filesOf(leaf(root), expired), true},
		"an expired issuer":            {good, filesOf(leaf(expired), expired), false},
		"the former issuer":            {good, filesOf(leaf(next), issuer), false},
		"cut between two links":        {good, filesOf(leaf(issuer)), false},
		"expired, after a spare link":  {withSpare, lapsed, false},
		"another host's, after expiry": {lapsed, filesOf(issue(root, "other.example", time.Hour)), false},
	} {
		if _, err := parseCertificate(its.renewal, must.Get(parseCertificate(its.inForce, nil))); (err == nil) != its.replaces {
			t.Errorf("%s: got the error %v", name, err)
		}
	}
}

func TestACertificateIsOverdueInItsLastTenthOrOnceItsIssuerIs(t *testing.T) {
	const day = 24 * time.Hour
	now, root := time.Now(), issue(nil, "root", 4000*day)
	soon := issue(root, "issuer", 5*day)
	for name, c := range map[string]struct {
		chain      []*issued
		open, left time.Duration
		overdue    bool
	}{
		"a third is left":          {[]*issued{issue(root, "a", 30*day)}, time.Hour, 30 * day, false},
		"a week is left":           {[]*issued{issue(root, "a", 7*day)}, time.Hour, 7 * day, true},
		"the machine has just run": {[]*issued{issue(root, "a", 7*day)}, time.Second, 7 * day, false},
		"it has ended":             {[]*issued{issue(root, "a", -day)}, time.Second, -day, true},
		"its issuer ends first":    {[]*issued{issue(soon, "a", 30*day), soon}, time.Hour, 5 * day, true},
		"a spare link ends first":  {[]*issued{issue(root, "a", 30*day), soon}, time.Hour, 30 * day, false},
	} {
		pair := must.Get(parseCertificate(filesOf(c.chain...), nil))
		pair.Leaf.NotBefore = pair.Leaf.NotAfter.Add(-90 * day)
		if got := ending(pair, now.Add(-c.open), now); got.Overdue != c.overdue || got.Ends.Sub(chain.TimeOf(now)).Round(time.Hour) != c.left {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
