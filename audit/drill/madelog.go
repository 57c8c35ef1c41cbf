package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/audit/guest"
	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
	"harbor.example/audit/testnet"
)

// madeLog is a history that the audit signs with the anchor's key, to put an anchor in a state that a run can't hold it in.
type madeLog struct {
	*spec.Log
	net     *testnet.Net
	chain   spec.Hash
	anchor  spec.Secret
	at      time.Time
	entries []spec.Entry
}

func (c *Cluster) newLog(from time.Time) (*madeLog, error) {
	secret, err := testnet.ReadKey(c.members[0].home)
	return &madeLog{Log: spec.NewLog(&c.Net.Genesis), net: c.Net, chain: c.Net.Genesis.ChainID(), anchor: secret, at: from}, err
}

func (l *madeLog) add(e spec.Entry) {
	e.Index, e.Prev, e.Time = uint64(len(l.entries)), l.chain, uint64(l.at.UnixMilli())
	if e.Index > 0 {
		e.Prev = l.entries[e.Index-1].Link(l.chain)
	}
	e.Signature = l.anchor.Sign(e.Digest(l.chain))
	l.Add(e)
	l.entries = append(l.entries, e)
}

func (l *madeLog) epoch(number uint64) {
	length := l.net.Genesis.Epoch
	l.at = l.at.Add(length)
	l.add(spec.Entry{Epoch: &spec.Epoch{Number: number, Ends: uint64(l.at.Add(length).UnixMilli())}, New: number == 0})
}

func (l *madeLog) register(node int, stake, nonce uint64) {
	n := l.net.Nodes[node]
	registration := spec.Registration{Key: n.Key, Stake: stake, Address: n.Address, Nonce: nonce}
	registration.Signature = n.Secret.Sign(registration.Digest(l.chain))
	l.add(spec.Entry{Registration: &registration, New: node >= validators && nonce == 0})
}

func (l *madeLog) prove(seq, setCursor, cursor uint64, carrying bool) {
	l.add(spec.Entry{Proof: &spec.Header{
		Fork: l.Fork, Height: seq, Cursor: cursor, CursorHash: l.CursorHash(cursor), SetCursor: setCursor,
		SetHash: l.Set(setCursor).Hash(), Tip: spec.Tip{Seq: seq}, Carrying: carrying,
	}})
}

// anchorWith hands a log to an empty anchor, as the founders would. That anchor signs alone from its next start.
func (c *Cluster) anchorWith(ctx context.Context, name string, entries []spec.Entry) (*process, error) {
	body, err := guest.Marshal(map[string]any{"entries": entries, "handovers": handoversIn(entries)})
	if err != nil {
		return nil, err
	}
	c.forgetNotes()
	anchor, err := c.loneAnchor(name)
	if err := errors.Join(err, writeNextKey(anchor.home)); err != nil {
		return nil, err
	}
	r := &recorder.Recorder{Net: c.Net}
	id, length := c.Net.Genesis.ChainID(), uint64(len(entries))
	after := entries[length-1].Link(id)
	// It takes no entry until a quorum has been heard.
	handBack := func() (err error) {
		for _, founder := range c.Net.Nodes[:validators] {
			signature := founder.Secret.Sign(spec.H("kestrel/reader/v2", []spec.Hash{id, after, {}}, length, 0, 0, 0))
			path := fmt.Sprintf("/v1/log?from=%d&after=%v&reader=%v&signature=%x", length, after, founder.Key, signature[:])
			if err = r.CallAnchor(ctx, "POST", path, recorder.CBOR(body), nil); err == nil {
				break
			}
		}
		return err
	}
	if err := anchor.insist(ctx, handBack); err != nil {
		return nil, fmt.Errorf("handing a log to an empty anchor: %w", err)
	}
	anchor.flags = []string{"--alone"}
	return anchor, nil
}

// renewAlone runs an anchor without --alone, since the flag counts only at the first start after such a run.
func (p *process) renewAlone(ctx context.Context) error {
	flags, r := p.flags, &recorder.Recorder{Net: p.cluster.Net}
	p.flags = nil
	defer func() { p.flags = flags }()
	return p.insist(ctx, func() error { return r.CallAnchor(ctx, "GET", "/v1/status", nil, nil) })
}

// insist starts the process, makes a call until it succeeds, and kills it.
func (p *process) insist(ctx context.Context, call func() error) error {
	defer p.kill()
	err := p.start()
	if err == nil {
		recorder.Await(ctx, 20*time.Second, func() bool { err = call(); return err == nil })
	}
	return err
}
