package fetch

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/network"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/replay"
)

// OnBatch offers a whole batch to the chain and to the replay, since either may have asked for it.
func (f *Fetcher) OnBatch(p *network.Peer, whole *chain.Batch, cover *wire.Proposal) {
	ref := whole.Header.Ref()
	if f.takesBody(p, whole, cover) {
		f.Checks.Body(ref, whole.Body, whole.Attached)
	}
	if len(whole.Body) <= int(whole.Header.Count)*chain.EntrySize && f.Orphans.Replay.Fetcher.OnBatch(p.Key, ref.ID) {
		f.Checker.CheckOrphan(p.Key, whole, func(read *ledger.Orphan, err error) {
			f.Net.Complain(p, err)
			f.Orphans.Replay.Fetcher.BatchChecked(p.Key, replay.Body{Batch: whole, Read: read}, err)
		})
	}
}

// takesBody lets the chain have a body from a peer that was asked for it, or once from its proposer.
func (f *Fetcher) takesBody(p *network.Peer, whole *chain.Batch, cover *wire.Proposal) bool {
	ref := whole.Header.Ref()
	b := f.Chain.Batch(ref.ID)
	mayWait := b.Stage == chainstate.Checking && len(whole.Body) <= int(b.Header.Count)*chain.EntrySize
	if (b.Stage != chainstate.Missing && !mayWait) || b.Header.Count == 0 {
		return false
	}
	if p.Answered(peers.Question{Kind: wire.WantBatch, Batch: ref.ID}) {
		f.Pulled++
		f.Tree.FeedFailed()
		return true
	}
	return cover != nil && f.Spread.Receiver.TakeWhole(p.Key, cover.Vote().Position, ref)
}

// OnPushed takes a batch from a follower's upstream.
func (f *Fetcher) OnPushed(whole *chain.Batch) {
	ref := whole.Header.Ref()
	if !f.Tree.Pushes.Expects(ref) || f.Upkeep.Disk().Full {
		return
	}
	f.Chain.Note(whole.Header)
	f.Orphans.CarryChanged()
	f.Checker.CheckHashed(whole)
}

// OnBatchHeaders offers headers to the chain and to the replay.
func (f *Fetcher) OnBatchHeaders(p *network.Peer, headers []chain.BatchHeader) {
	for _, header := range f.CatchUp.OnBatchHeaders(headers, f.Orphans.CarryLacks()...) {
		f.Chain.Note(header)
		f.Orphans.CarryChanged()
	}
	f.Orphans.Replay.Fetcher.OnHeaders(p.Key, headers)
}
