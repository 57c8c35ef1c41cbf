package dial

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// OutlastExpiry has a client from HTTP go on accepting the very certificate that it has verified for a server, after that
// has ended. An open connection does so too, so this only makes a restart of the server no worse than none. It must come before any call.
func OutlastExpiry(client *http.Client) { client.Transport.(*transport).verified = new(sync.Map) }

// An acquaintance is the certificate that a server last proved, and a way to it that takes no other.
type acquaintance struct {
	leaf   *x509.Certificate
	way    *http.Transport
	lapsed atomic.Bool
}

var errOtherCertificate = errors.New("the server has another certificate")

func (t *transport) roundTrip(request *http.Request) (*http.Response, error) {
	if t.verified == nil || request.URL.Scheme != "https" {
		return t.Guard.RoundTrip(request)
	}
	found, _ := t.verified.Load(request.URL.Host)
	known, _ := found.(*acquaintance)
	lapsed := known != nil && known.lapsed.Load()
	response, err := t.sendBy(known, lapsed, request)
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	_, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	hasLapsed := known != nil && isInvalid && invalid.Reason == x509.Expired
	again, canRepeat := rewound(request)
	if !canRepeat || (lapsed && !isUnverified && !errors.Is(err, errOtherCertificate)) || (!lapsed && !hasLapsed) {
		return response, err
	}
	// The handshake failed, so the server has not had the call.
	response, otherwise := t.sendBy(known, !lapsed, again)
	if otherwise != nil && !lapsed {
		return nil, err
	}
	known.lapsed.Store(!lapsed)
	return response, otherwise
}

func (t *transport) sendBy(known *acquaintance, lapsed bool, request *http.Request) (*http.Response, error) {
	if lapsed {
		return known.way.RoundTrip(request)
	}
	response, err := t.Guard.RoundTrip(request)
	if err == nil && (known == nil || !known.leaf.Equal(response.TLS.PeerCertificates[0])) {
		t.verified.Store(request.URL.Host, t.acquaint(response.TLS.VerifiedChains[0]))
	}
	return response, err
}

// acquaint checks all as usual, but as of the last moment at which the chain was good.
func (t *transport) acquaint(chain []*x509.Certificate) *acquaintance {
	known := &acquaintance{leaf: chain[0], way: t.Clone()}
	ends := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	known.way.TLSClientConfig = &tls.Config{
		RootCAs: cmp.Or(known.way.TLSClientConfig, new(tls.Config)).RootCAs,
		Time:    func() time.Time { return ends },
		VerifyConnection: func(state tls.ConnectionState) error {
			if !known.leaf.Equal(state.PeerCertificates[0]) {
				return errOtherCertificate
			}
			return nil
		},
	}
	return known
}
