package anchor

import "sort"

// LedgerHolders returns the cursors of the sets that may have signed for the newest anchored fresh batch. A quorum of one of
// them has executed on the anchored ledger. A later set need not have it, since idle blocks and fork blocks need only headers.
func (l *Log) LedgerHolders() [2]uint64 {
	for anchored := l.anchored; ; {
		tip := anchored[len(anchored)-1].Tip.Seq
		i := sort.Search(len(anchored), func(i int) bool { return anchored[i].Tip.Seq == tip })
		if i == 0 {
			return [2]uint64{anchored[0].SetCursor, anchored[0].SetCursor}
		}
		if !anchored[i].Carrying {
			return [2]uint64{anchored[i-1].Cursor, anchored[i].SetCursor}
		}
		anchored = anchored[:i]
	}
}
