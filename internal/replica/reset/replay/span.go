package replay

import "harbor.example/kestrel/internal/peer/wire"

type span wire.Span

func (s span) with(seq uint64) span {
	if s == (span{}) {
		return span{seq, seq}
	}
	return span{min(s.From, seq), max(s.To, seq)}
}

func (s span) has(seq uint64) bool { return s.From <= seq && seq <= s.To }
