package fetch

import (
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica/blocklog"
	"harbor.example/kestrel/internal/replica/catchup"
)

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
