package intake

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"time"
)

const notTLS = "HTTP/1.0 400 Bad Request\r\nContent-Type: application/json\r\n\r\n" +
	`{"error":{"code":"bad_request","message":"this port takes TLS, so begin its URL with https://"}}` + "\n"

// ListenTLS is Listen with a certificate and its key from PEM files, which are reread until ctx ends.
func ListenTLS(ctx context.Context, address, certificate, key string, log *slog.Logger) (net.Listener, error) {
	current, err := reread(ctx, log, parseCertificate, certificate, key)
	if err != nil {
		return nil, err
	}
	listener, err := Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return tlsListener{listener, current, time.Now(), &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil },
		NextProtos:     []string{"h2", "http/1.1"},
	}}, nil
}

func parseCertificate(files reading, inForce *tls.Certificate) (*tls.Certificate, error) {
	if files.err != nil {
		return nil, files.err
	}
	pair, err := tls.X509KeyPair(TrimJSON(files.contents[0]), TrimJSON(files.contents[1]))
	switch {
	case err != nil || inForce == nil: // a poor certificate must not keep a validator from starting
		return &pair, err
	case isCutShort(files.contents[0]):
		return nil, errors.New("the file ends within a certificate")
	case !sharesAHost(&pair, inForce):
		return nil, fmt.Errorf("the certificate is for none of the hosts %q; if this server's name has changed, restart it", hostsOf(inForce))
	case !isCurrent(inForce):
		return &pair, nil
	case len(issuersOf(&pair)) == 0 && len(issuersOf(inForce)) > 0:
		return nil, errors.New("the file lacks its certificate's issuer; if clients now trust that issuer directly, restart this server")
	}
	return &pair, checkDates(&pair)
}

// isCutShort finds a block that never ends, which package tls passes over.
func isCutShort(text []byte) bool {
	for block := new(pem.Block); block != nil; {
		block, text = pem.Decode(TrimJSON(text))
	}
	return bytes.HasPrefix(text, []byte("-")) || bytes.Contains(text, []byte("\n-"))
}

func isCurrent(pair *tls.Certificate) bool { return checkDates(pair) == nil }

// checkDates stops at the leaf's issuer, since a chain may have an expired link that only old clients need.
func checkDates(pair *tls.Certificate) error {
	isValidNow := func(c *x509.Certificate) bool { return time.Now().After(c.NotBefore) && time.Now().Before(c.NotAfter) }
	name, c := "the certificate", pair.Leaf
	if issuers := issuersOf(pair); len(issuers) > 0 && !slices.ContainsFunc(issuers, isValidNow) {
		name, c = "the certificate's issuer", issuers[0]
	}
	if isValidNow(c) {
		return nil
	}
	return fmt.Errorf("%s is valid only from %s until %s", name, c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
}

func issuersOf(pair *tls.Certificate) (issuers []*x509.Certificate) {
	for _, link := range pair.Certificate[1:] {
		if c, err := x509.ParseCertificate(link); err == nil && pair.Leaf.CheckSignatureFrom(c) == nil {
			issuers = append(issuers, c)
		}
	}
	return issuers
}

// sharesAHost asks both ways, since either may have only a wildcard.
func sharesAHost(next, inForce *tls.Certificate) bool {
	serves := func(pair *tls.Certificate, hosts []string) bool {
		return slices.ContainsFunc(hosts, func(host string) bool { return pair.Leaf.VerifyHostname(host) == nil })
	}
	return len(hostsOf(inForce)) == 0 || serves(next, hostsOf(inForce)) || serves(inForce, hostsOf(next))
}

func hostsOf(pair *tls.Certificate) []string {
	hosts := slices.Clone(pair.Leaf.DNSNames)
	for _, ip := range pair.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

type tlsListener struct {
	net.Listener
	current *rereading[tls.Certificate]
	opened  time.Time
	config  *tls.Config
}

// Accept leaves the handshake to the first read, so it falls under the header's deadline and the limit of connections.
func (l tlsListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tlsConn{tls.Server(conn, l.config)}, nil
}

type tlsConn struct{ *tls.Conn }

func (c tlsConn) Read(buf []byte) (int, error) {
	n, err := c.Conn.Read(buf)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, notTLS) // a client that left needs no telling
		c.Close()
	}
	return n, err
}

// Close sends no alert, which would wait for seconds on a client that does not read. HTTP marks each answer's end itself.
func (c tlsConn) Close() error { return c.NetConn().Close() }
