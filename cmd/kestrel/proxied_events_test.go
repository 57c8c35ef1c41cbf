package main

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// bufferingProxy holds an answer until it ends, unless the answer forbids both buffering and compressing.
func bufferingProxy(t *testing.T, node string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		request := must.Get(http.NewRequestWithContext(r.Context(), r.Method, node+r.URL.RequestURI(), r.Body))
		request.Header.Set("Content-Type", r.Header.Get("Content-Type"))
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		defer answer.Body.Close()
		maps.Copy(w.Header(), answer.Header)
		if answer.Header.Get("X-Accel-Buffering") == "no" && strings.Contains(answer.Header.Get("Cache-Control"), "no-transform") {
			w.WriteHeader(answer.StatusCode)
			_, _ = io.Copy(flushing{w}, answer.Body)
			return
		}
		whole, _ := io.ReadAll(answer.Body)
		w.WriteHeader(answer.StatusCode)
		_, _ = w.Write(whole)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

type flushing struct{ http.ResponseWriter }

func (w flushing) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p)
	return n, errors.Join(err, http.NewResponseController(w.ResponseWriter).Flush())
}

func TestEventsPassThroughABufferingProxy(t *testing.T) {
	cluster(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}})
	proxy, payee := bufferingProxy(t, net.URLs[0]), devnettest.Wallet(1).Public()
	ctx, cancel := context.WithCancel(net.Context)
	defer cancel()
	stream, err := http.DefaultClient.Do(must.Get(http.NewRequestWithContext(ctx, http.MethodGet, proxy+"/v1/events?account="+payee.String(), nil)))
	must.Pass(t, err)
	defer stream.Body.Close()

	paid, err := net.Client(proxy).Settle(ctx, net.Plain(devnettest.Wallet(0), client.Order{To: payee, Amount: 5}), client.Committed)
	must.Pass(t, err)
	arrived := errors.New("arrived")
	err = api.ReadEvents(stream.Body, func(name string, data []byte) error {
		if text := string(data); name == api.EventPayment && strings.Contains(text, paid.Receipt.ID.String()) && strings.Contains(text, `"final"`) {
			return arrived
		}
		return nil
	})
	if !errors.Is(err, arrived) {
		t.Fatalf("the final receipt never came through the open stream: %v", err)
	}
}
