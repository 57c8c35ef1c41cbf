package fetch

import (
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
	"harbor.example/kestrel/internal/replica/jobs"
)

// headerPatience lets followers link to a node that has just started.
const headerPatience = 5 * time.Second

// passLostBlocks takes a node that is a quorum by itself past blocks which its disk has lost. No other node need
// have them, or a snapshot. The checkpoint vouches for all the batches, and those lead to its state.
func (f *Fetcher) passLostBlocks() {
	checkpoint, set := f.Anchor.Checkpoint(), f.Height.Set
	stuck := f.Chain.LacksHeaders() && f.Chain.Published().Height < checkpoint.Height && !f.CatchUp.Downloading()
	switch {
	case f.passing:
	case !stuck || !f.Chain.Keeps(checkpoint.Tip) || !set.IsQuorum(set.StakeOf(func(key chain.Key) bool { return key == f.Self })):
		f.headerless = 0
	case f.headerless == 0:
		f.headerless = f.Now()
	case f.Clock.Reached(f.headerless.Add(headerPatience)):
		f.passing = true
		f.Jobs.Run(jobs.Final, "apply anchored batches", func() error { return f.Store.Finalize(checkpoint) }, func() {
			f.passing, f.headerless = false, 0
			if f.Chain.Published().Height < checkpoint.Height {
				f.Log.Warn("no peer has the blocks that this node has lost, so its history starts after them", "height", checkpoint.Height)
				f.Refill.SkipTo(checkpoint)
				f.Publish.Rebase(checkpoint)
			}
		})
	}
}

func (f *Fetcher) verifyCommits(answer *catchup.Commits) {
	certs := answer.Certificates
	if end := slices.IndexFunc(certs, func(cert chain.Certificate) bool {
		return cert.Step != chain.Precommit || cert.Header.Fork != f.Fork() || cert.Header.SetCursor > f.Anchor.Registrations()
	}); end >= 0 {
		certs = certs[:end]
	}
	f.Checks.Certificates(f.Net.Find(answer.From), certs, func(good []chain.Certificate) {
		f.Vote.Commit(good...)
		f.CatchUp.CommitsDone()
	})
}

// OnHeaders takes blocks' headers from a peer.
func (f *Fetcher) OnHeaders(headers []chain.Header) {
	f.Height.LearnHeaders(headers)
	var records []blocklog.Record
	for _, header := range f.CatchUp.OnHeaders(headers) {
		records = append(records, blocklog.Record{Header: header})
	}
	if len(records) > 0 {
		f.BlockLog.Keep(records...)
	}
}
