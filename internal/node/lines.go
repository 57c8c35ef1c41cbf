package node

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/statement"
)

// mostUnheard bounds the frames of entries that wait for the loop. The poll brings any that are dropped.
const mostUnheard = 16

func (l *loop) newLines(chainID chain.Hash, key statement.Signer) *remote.Lines {
	unheard := make(chan struct{}, mostUnheard)
	hear := func(entries []anchor.Entry) {
		<-unheard
		if l.anchor.CheckUndisputed(l.replica.Poll.KeysAfter(&remote.Page{Entries: entries})) == nil {
			l.replica.Poll.TakeNews(entries)
		}
	}
	return l.anchor.Lines(remote.LinesConfig{
		ChainID: chainID, Key: key, Wanted: l.wantsLines.Load,
		Entries: func(entries []anchor.Entry) {
			select {
			case unheard <- struct{}{}:
				l.post(func() { hear(entries) })
			default:
			}
		},
		NewLeader: func() { l.post(func() { l.replica.Prove.ProveAgain() }) },
	})
}
