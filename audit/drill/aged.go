package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"harbor.example/audit/guest"
	"harbor.example/audit/record"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
	"harbor.example/audit/testnet"
)

// AgeAnchor has an anchor sign a summary, which no short run is old enough for. It signs an old log with the anchor's
// key, hands that to an empty anchor as validators would, and asks again after a restart. The cluster must be closed.
func (c *Cluster) AgeAnchor(ctx context.Context) (*record.Aged, error) {
	r := &recorder.Recorder{Net: c.Net}
	secret, err := testnet.ReadKey(c.anchor.home)
	if err != nil {
		return nil, err
	}
	aged := &record.Aged{Given: oldLog(c.Net, secret)}
	body, err := guest.Marshal(map[string]any{"entries": aged.Given})
	if err != nil {
		return nil, err
	}
	anchor := &process{cluster: c, role: "anchor", home: c.anchor.home + "-aged"}
	if err := errors.Join(copyFolder(anchor.home, c.anchor.home), os.RemoveAll(filepath.Join(anchor.home, "data")), makePrivate(anchor.home)); err != nil {
		return nil, err
	}
	// insist starts the anchor, and makes a call until it succeeds.
	insist := func(call func() error) (err error) {
		defer anchor.kill()
		if err = anchor.start(); err == nil {
			recorder.Await(ctx, 20*time.Second, func() bool { err = call(); return err == nil })
		}
		return err
	}
	if err := insist(func() error { return r.CallAnchor(ctx, "POST", "/v1/log", recorder.CBOR(body), nil) }); err != nil {
		return nil, fmt.Errorf("handing an old log to an empty anchor: %w", err)
	}
	anchor.flags = []string{"--alone"}
	ask := func() error {
		var bridged struct {
			Summary *spec.Summary
			Bridge  *spec.Bridge
		}
		var whole struct{ Entries []spec.Entry }
		err := errors.Join(
			r.CallAnchor(ctx, "GET", fmt.Sprintf("/v1/log?from=2&after=%v&summary=0", aged.Given[2].Prev), nil, &bridged),
			r.CallAnchor(ctx, "GET", "/v1/log?from=0", nil, &whole), r.CallAnchor(ctx, "GET", "/v1/status", nil, &aged.Status))
		if aged.Summary, aged.Bridge, aged.Served = bridged.Summary, bridged.Bridge, whole.Entries; err == nil && aged.Summary == nil {
			return errors.New("an anchor with an old log has signed no summary")
		}
		return err
	}
	if err := errors.Join(insist(ask), insist(ask)); err != nil {
		return nil, err
	}
	return aged, nil
}

// makePrivate gives back the modes that a copy loses.
func makePrivate(home string) (err error) {
	for _, name := range []string{"key.toml", "token"} {
		err = errors.Join(err, os.Chmod(filepath.Join(home, name), 0o600))
	}
	return err
}

// oldLog has a reset, a registration that waits, and only one proof that is fit to end a summary.
func oldLog(net *testnet.Net, anchor spec.Secret) (entries []spec.Entry) {
	g := &net.Genesis
	chain, log, at := g.ChainID(), spec.NewLog(g), time.Now().Add(-3*time.Hour)
	add := func(e spec.Entry) {
		e.Index, e.Prev, e.Time = uint64(len(entries)), chain, uint64(at.UnixMilli())
		if e.Index > 0 {
			e.Prev = entries[e.Index-1].Link(chain)
		}
		e.Signature = anchor.Sign(e.Digest(chain))
		log.Add(e)
		entries = append(entries, e)
	}
	epoch := func(number uint64) {
		at = at.Add(g.Epoch)
		add(spec.Entry{Epoch: &spec.Epoch{Number: number, Ends: uint64(at.Add(g.Epoch).UnixMilli())}})
	}
	register := func(node int, stake, nonce uint64) {
		n := net.Nodes[node]
		registration := spec.Registration{Key: n.Key, Stake: stake, Address: n.Address, Nonce: nonce}
		registration.Signature = n.Secret.Sign(registration.Digest(chain))
		add(spec.Entry{Registration: &registration})
	}
	prove := func(seq, setCursor, cursor uint64, carrying bool) {
		add(spec.Entry{Proof: &spec.Header{
			Fork: log.Fork, Height: seq, Cursor: cursor, CursorHash: log.CursorHash(cursor), SetCursor: setCursor,
			SetHash: log.Set(setCursor).Hash(), Tip: spec.Tip{Seq: seq}, Carrying: carrying,
		}})
	}
	epoch(0)
	register(validators, 700, 0)
	register(1, 0, 0)
	prove(10, 0, 2, false)
	register(validators, 900, 1)
	epoch(1)
	epoch(2)
	prove(spec.SummaryBatches+4, 3, 3, true)
	register(0, 800, 0)
	prove(spec.SummaryBatches+100, 3, 3, false)
	at = time.Now().Add(-spec.SummaryAge + 10*time.Minute)
	prove(2*spec.SummaryBatches+200, 3, 4, false)
	prove(4*spec.SummaryBatches, 4, 4, false)
	return entries
}
