package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/lab/slow"
)

func loopback(last byte) net.IPAddr { return net.IPAddr{IP: net.IPv4(127, 0, 0, last)} }

func TestALookUpMayTakeLongerThanADial(t *testing.T) {
	slow.Test(t)
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	d := &Dialer{Timeout: time.Second}
	d.names.lookUp = func(context.Context, string) ([]net.IPAddr, error) {
		time.Sleep(d.Timeout + headStart)
		return []net.IPAddr{loopback(1)}, nil
	}
	must.Get(d.DialContext(t.Context(), "tcp", "node.test:"+port)).Close()
}

func TestANamesLastAddressesServeUntilANameserverSaysOtherwise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 5 * time.Second
		var n names
		for i, step := range []struct {
			takes, patience time.Duration
			says, want      byte
			err             error
		}{
			{takes: slow, patience: 3 * time.Second, says: 1},
			{takes: slow, patience: time.Second, says: 2, want: 1},
			{patience: time.Second, says: 3, want: 3},
			{patience: time.Second, err: &net.DNSError{IsTemporary: true}, want: 3},
			{patience: time.Second, err: &net.DNSError{IsNotFound: true}},
			{patience: time.Second, err: &net.DNSError{IsTemporary: true}},
		} {
			synctest.Wait()
			n.lookUp = func(context.Context, string) ([]net.IPAddr, error) {
				time.Sleep(step.takes)
				return []net.IPAddr{loopback(step.says)}, step.err
			}
			ctx, cancel := context.WithTimeout(t.Context(), step.patience)
			got, err := n.resolve(ctx, "node.test")
			if cancel(); (err != nil) != (step.want == 0) || (err == nil && !got[0].IP.Equal(loopback(step.want).IP)) {
				t.Errorf("step %d gave %v, %v", i, got, err)
			}
			time.Sleep(2 * slow)
		}
	})
}

func TestDeadAddressesCostOnlyTheirHeadStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, refused := time.Now(), errors.New("refused")
		connect := func(ctx context.Context, ip net.IPAddr) (net.Conn, error) {
			switch ip.String() {
			case "127.0.0.1":
				return nil, refused
			case "127.0.0.4":
				near, _ := net.Pipe()
				return near, nil
			}
			_ = wait.For(ctx, 2*time.Second)
			return nil, context.DeadlineExceeded
		}
		all := []net.IPAddr{loopback(1), loopback(2), loopback(3), loopback(4)}
		if _, err := race(t.Context(), all, connect); err != nil || time.Since(began) != 2*headStart {
			t.Errorf("got %v after %s", err, time.Since(began))
		}
		if _, err := race(t.Context(), all[:3], connect); !errors.Is(err, refused) {
			t.Errorf("got %v", err)
		}
	})
}

func get(client *http.Client, url string, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	response, err := client.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, url, nil)))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestASilentTLSServerDoesNotKeepAConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		client := httpOver(func(context.Context, string, string) (net.Conn, error) { return near, nil })
		go func() { _ = get(client, "https://0.0.0.0", time.Second) }()
		_ = far.SetDeadline(time.Now().Add(time.Hour))
		if _, err := io.Copy(io.Discard, far); err != nil {
			t.Errorf("the client never hung up: %v", err)
		}
	})
}

// A forgotten connection loses what is written to it, as one does that a NAT has dropped.
type forgotten struct {
	net.Conn
	dropped *atomic.Bool
}

func (f forgotten) Write(p []byte) (int, error) {
	if f.dropped.Load() {
		return len(p), nil
	}
	return f.Conn.Write(p)
}

func TestConnectionsThatDiedInSilenceCostOneCall(t *testing.T) {
	const kept = 8
	var together sync.WaitGroup
	together.Add(kept)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/together" {
			together.Done()
			together.Wait()
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var dropped atomic.Bool
	client := httpOver(func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		if dropped.Load() {
			return conn, err
		}
		return forgotten{conn, &dropped}, err
	})
	trusting := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	trusting.NextProtos, client.Transport.(*transport).TLSClientConfig = nil, trusting
	var callers sync.WaitGroup
	for range kept {
		callers.Go(func() { _ = get(client, server.URL+"/together", time.Minute) })
	}
	callers.Wait()
	dropped.Store(true)
	if get(client, server.URL, 50*time.Millisecond) == nil {
		t.Fatal("no connection was kept")
	}
	must.Pass(t, get(client, server.URL, 5*time.Second))
}
