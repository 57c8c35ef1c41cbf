package signerlink

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

var (
	validator, node = keys.TestWallet("validator", 0), keys.TestWallet("node", 0)
	genesis         = &chain.Genesis{Name: "link"}
	chainID         = genesis.ChainID()
)

type rig struct {
	client *Client
	lease  *signer.Lease
	denied atomic.Bool
	ended  chan error
}

func serve(t testing.TB, dir disk.Dir) *rig {
	r, listener := &rig{ended: make(chan error, 1)}, must.Get(net.Listen("tcp", "127.0.0.1:0"))
	ctx, stop := context.WithCancel(t.Context())
	go func() {
		defer close(r.ended)
		r.ended <- Serve(ctx, listener, ServerConfig{
			Key: validator, Genesis: genesis, Dir: dir, Memory: disk.NewMemory(), Log: slog.New(slog.DiscardHandler),
			Allows: func(key chain.Key) bool { return key == node.Public() && !r.denied.Load() },
		})
	}()
	t.Cleanup(func() { stop(); must.Pass(t, <-r.ended) })
	r.client = NewClient(ctx, listener.Addr().String(), node, validator.Public())
	r.lease = must.Get(signer.OpenLease(disk.NewMemory(), disk.NewMemory(), chainID, validator.Public(), r.client))
	if !must.Get(r.lease.Apply(chain.Hash{2}, nil)) {
		t.Fatal(r.lease.Failure())
	}
	return r
}

func prevote(builds chain.Hash, height chain.Height) signer.Write {
	ballot := chain.Ballot{Position: chain.Position{Height: height, Step: chain.Prevote}}
	return signer.Write{Builds: builds, Digest: chain.Digest("test", nil, uint64(height)), Request: &signer.Request{Ballot: ballot}}
}

func TestASignerSignsNothingThatMovesStakeOrMoney(t *testing.T) {
	r := serve(t, disk.NewMemory())
	poll := statement.Of("kestrel/build/v1", []chain.Hash{{3}}, 8)
	if signature, err := r.lease.Sign(poll); err != nil || signature != validator.Sign(poll.Digest()) {
		t.Fatalf("a listed statement gave %v", err)
	}
	for _, tag := range []string{"kestrel/registration/v1", "kestrel/rule-approval/v1", "kestrel/payment/v1", "kestrel/vote/v1", "kestrel/", ""} {
		if _, err := r.lease.Sign(statement.Of(tag, []chain.Hash{chainID})); !errors.Is(err, signer.ErrRefused) {
			t.Errorf("the tag %q gave %v", tag, err)
		}
	}
	proof := strings.Repeat(" ", 64) + "TLS 1.3, client CertificateVerify\x00" + strings.Repeat("\x00", 32)
	for message, signed := range map[string]bool{proof: true, proof[:32]: false, proof[1:]: false, proof + "x": false, strings.Replace(proof, "1.3", "1.4", 1): false} {
		if _, err := r.client.Identity(r.lease).Sign(nil, []byte(message), nil); (err == nil) != signed {
			t.Errorf("the handshake %q gave %v", message, err)
		}
	}
}

func TestASignerServesOnlyAnAllowedNodeThatKnowsItsRecord(t *testing.T) {
	r := serve(t, disk.NewMemory())
	stranger := NewClient(t.Context(), r.client.address, keys.Generate(), validator.Public())
	if _, err := stranger.Lease(signer.Application{}); err == nil || !strings.Contains(err.Error(), "kestrel signer allow") {
		t.Errorf("a stranger got %v", err)
	}
	r.denied.Store(true)
	if r.lease.Renew(); r.lease.Failure() == nil {
		t.Error("a node that is no longer allowed goes on over its open connection")
	}
	r.denied.Store(false)
	if _, err := r.client.Lease(signer.Application{}); !errors.Is(err, signer.ErrHeld) && err != nil {
		t.Errorf("a second process got %v", err)
	}
	if _, err := r.client.Write(prevote(chain.Hash{9}, 1)); !errors.Is(err, signer.ErrStale) {
		t.Errorf("a write on another record gave %v", err)
	}
}

// The node's own peers' port proves the validator's key, and so can any node that has the lease.
func TestProofOfTheValidatorsKeyDoesNotPassForItsSigner(t *testing.T) {
	impostor := httptest.NewUnstartedServer(http.NotFoundHandler())
	impostor.TLS = &tls.Config{Certificates: certificate(validator, node), MinVersion: tls.VersionTLS13}
	impostor.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug)
	impostor.StartTLS()
	defer impostor.Close()
	_, err := NewClient(t.Context(), impostor.Listener.Addr().String(), node, validator.Public()).Lease(signer.Application{})
	if err == nil || !strings.Contains(err.Error(), "is not the signer of") {
		t.Errorf("got %v", err)
	}
}

func TestASignerWhoseDiskFailsSignsNothingAndStops(t *testing.T) {
	dir := disk.NewMemory()
	r := serve(t, dir)
	dir.FailAfter(1, syscall.EIO)
	if _, err := r.client.Write(prevote(r.lease.Copy().Record().Digest, 1)); err == nil {
		t.Error("it signed")
	}
	if err := <-r.ended; !errors.Is(err, syscall.EIO) {
		t.Errorf("it ended with %v", err)
	}
}

// A write's figure leaves out the sync, which overlaps the node's own.
func BenchmarkCalls(b *testing.B) {
	b.Run("write", func(b *testing.B) {
		r := serve(b, disk.NewMemory())
		w := signer.Write{Digest: r.lease.Copy().Record().Digest}
		for height := chain.Height(1); b.Loop(); height++ {
			w = prevote(w.Digest, height)
			must.Get(r.client.Write(w))
		}
	})
	b.Run("statement", func(b *testing.B) {
		r := serve(b, disk.NewMemory())
		for b.Loop() {
			must.Get(r.lease.Sign(statement.Of("kestrel/bulletin/v2", []chain.Hash{chainID, {}}, 1)))
		}
	})
}
