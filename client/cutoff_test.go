package client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

func mockedClient(t *testing.T, nodes ...string) *client.Client {
	c, err := client.New(client.Config{Genesis: anchortest.New(1, 1, time.Second).Genesis, Anchor: nodes[0], Nodes: nodes})
	must.Pass(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestCutOffIsNoRefusalEvenFromEveryNode(t *testing.T) {
	var posts atomic.Int32
	node := map[string]any{"": func(w http.ResponseWriter, _ *http.Request) {
		if posts.Add(1) <= 4 {
			api.Refuse(api.CodeCutOff, "no").Send(w, http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write((&chain.Receipt{Status: chain.StatusPending}).AppendJSON(nil))
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	must.Pass(t, mockedClient(t, mock(t, node), mock(t, node)).Send(ctx, &chain.Payment{}))
}

func TestWatchLeavesANodeThatIsCutOff(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cutOff := mock(t, map[string]any{"": func(w http.ResponseWriter, r *http.Request) {
		for line := api.CutOffComment; r.Context().Err() == nil; line = ": alive" {
			fmt.Fprint(w, line, "\n\n")
			w.(http.Flusher).Flush()
			time.Sleep(10 * time.Millisecond)
		}
	}})
	other := mock(t, map[string]any{"": func(http.ResponseWriter, *http.Request) { cancel() }})
	mockedClient(t, cutOff, other).Watch(ctx, chain.Key{1}, func() {})
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the other node was never asked")
	}
}
