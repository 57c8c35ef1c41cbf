// Package intaketest makes certificates for tests.
package intaketest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net"
	"path/filepath"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wholefile"
)

// Certify writes a new self-signed certificate for 127.0.0.1 and some names into dir, over any earlier one.
func Certify(dir string, names ...string) (certificate, key string, roots *x509.CertPool) {
	return CertifyFrom(time.Now().Add(-time.Hour), dir, names...)
}

// CertifyFrom is Certify for the two hours from any time.
func CertifyFrom(from time.Time, dir string, names ...string) (certificate, key string, roots *x509.CertPool) {
	return CertifyAs(&x509.Certificate{DNSNames: names, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotBefore: from, NotAfter: from.Add(2 * time.Hour)}, dir)
}

// CertifyAs is Certify with any names and dates.
func CertifyAs(template *x509.Certificate, dir string) (certificate, key string, roots *x509.CertPool) {
	private := must.Get(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	signed := must.Get(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))
	write := func(name, kind string, der []byte) (path string) {
		path = filepath.Join(dir, name)
		must.Do(wholefile.WriteBytes(path, 0o600, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})))
		return path
	}
	roots = x509.NewCertPool()
	roots.AddCert(must.Get(x509.ParseCertificate(signed)))
	return write("certificate.pem", "CERTIFICATE", signed), write("key.pem", "PRIVATE KEY", must.Get(x509.MarshalPKCS8PrivateKey(private))), roots
}
