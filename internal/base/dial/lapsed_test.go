package dial

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/intake/intaketest"
	"harbor.example/kestrel/internal/base/must"
)

func TestOnlyTheCertificateThatAClientHasVerifiedOutlastsItsEnd(t *testing.T) {
	roots := x509.NewCertPool()
	certify := func(from time.Duration) *tls.Certificate {
		certificate, key, _ := intaketest.CertifyFrom(time.Now().Add(from), t.TempDir())
		roots.AppendCertsFromPEM(must.Get(os.ReadFile(certificate)))
		return new(must.Get(tls.LoadX509KeyPair(certificate, key)))
	}
	first, twin, renewed := certify(-time.Hour), certify(-time.Hour), certify(2*time.Hour)
	var served atomic.Pointer[tls.Certificate]
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = w.Write(must.Get(io.ReadAll(r.Body))) }))
	server.Listener = tls.NewListener(server.Listener, &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return served.Load(), nil }})
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.Config.SetKeepAlivesEnabled(false)
	server.Start()
	defer server.Close()

	var later atomic.Int64
	newClient := func(outlasts bool) *http.Client {
		client := HTTP()
		client.Transport.(*transport).TLSClientConfig = &tls.Config{RootCAs: roots, Time: func() time.Time { return time.Now().Add(time.Duration(later.Load())) }}
		if outlasts {
			OutlastExpiry(client)
		}
		return client
	}
	node, wallet, stranger := newClient(true), newClient(false), newClient(true)
	for i, step := range []struct {
		later   time.Duration
		serves  *tls.Certificate
		client  *http.Client
		accepts bool
	}{
		{0, first, node, true}, {0, first, wallet, true},
		{3 * time.Hour, twin, node, false}, {3 * time.Hour, first, node, true}, {3 * time.Hour, first, node, true},
		{3 * time.Hour, first, wallet, false}, {3 * time.Hour, first, stranger, false}, {3 * time.Hour, twin, node, false},
		{3 * time.Hour, first, node, true}, {3 * time.Hour, renewed, node, true}, {3 * time.Hour, first, node, false},
	} {
		later.Store(int64(step.later))
		served.Store(step.serves)
		answer, err := step.client.Post("https://"+server.Listener.Addr().String(), "text/plain", strings.NewReader("call"))
		if (err == nil) != step.accepts {
			t.Fatalf("step %d gave %v", i, err)
		} else if err == nil {
			if echo := must.Get(io.ReadAll(answer.Body)); string(echo) != "call" {
				t.Errorf("step %d sent %q", i, echo)
			}
			answer.Body.Close()
		}
	}
}
