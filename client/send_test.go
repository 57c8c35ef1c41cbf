package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
)

// A refusal tells the payer that it is safe to sign another payment.
func TestAPaymentIsNotRefusedIfANodeMayHoldIt(t *testing.T) {
	slow.Test(t)
	refusing := map[string]any{"": api.CodeUnknownSender}
	settle := func(first string) error {
		c := mockedClient(t, first, mock(t, refusing), mock(t, refusing))
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := c.Settle(ctx, new(chain.Payment), client.Final)
		return err
	}
	answerLost := mock(t, map[string]any{"": func(_ http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		panic(http.ErrAbortHandler)
	}})
	if err := settle(answerLost); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with a node whose answer was lost, got %v", err)
	}
	down := httptest.NewServer(nil)
	down.Close()
	if _, refused := errors.AsType[*client.Refusal](settle(down.URL)); !refused {
		t.Error("a node that was never reached hid the refusal")
	}
}

func TestANodeThatStallsItsHandshakeKeepsNoSocket(t *testing.T) {
	slow.NeedsFaultsTag(t)
	if testing.Short() {
		t.Skip("it waits for a real timeout")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must.Pass(t, err)
	defer listener.Close()
	url := "https://" + listener.Addr().String()
	c, err := client.New(client.Config{
		Genesis: anchortest.New(1, 1, time.Second).Genesis, Anchor: url, Nodes: []string{url}, Patience: 200 * time.Millisecond,
	})
	must.Pass(t, err)
	go func() { _ = c.Send(t.Context(), new(chain.Payment)) }()
	conn, err := listener.Accept()
	must.Pass(t, err)
	defer conn.Close()
	must.Pass(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	if _, err := io.Copy(io.Discard, conn); err != nil {
		t.Errorf("the client never hung up: %v", err)
	}
}
