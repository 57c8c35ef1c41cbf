package chainstate

import "harbor.example/kestrel/chain"

// Recent is an unbroken run of headers from the head down, newest first. It outlasts pruning and snapshots.
type Recent []chain.Header

// NewRecent takes up to count headers from a head down, as far as some source has them.
func NewRecent(head chain.Header, count int, sources ...func(chain.Height) (chain.Header, bool)) Recent {
	recent := Recent{head}
	for had := 0; had < len(recent) && len(recent) < count; had++ {
		for _, source := range sources {
			if header, found := source(recent[had].Height - 1); found && recent.extend(header) {
				break
			}
		}
	}
	return recent
}

// At looks a header up by its height.
func (r Recent) At(height chain.Height) (chain.Header, bool) {
	if len(r) == 0 || height > r[0].Height || height < r.Oldest() {
		return chain.Header{}, false
	}
	return r[r[0].Height-height], true
}

// Oldest returns the height of the last.
func (r Recent) Oldest() chain.Height { return r[len(r)-1].Height }

// Add takes those of a peer's headers, newest first, that the hashes lead to, until it has count.
func (r *Recent) Add(headers []chain.Header, count int) {
	for _, header := range headers[:min(len(headers), count)] {
		if len(*r) < count {
			r.extend(header)
		}
	}
}

func (r *Recent) extend(header chain.Header) bool {
	if header.Hash() != (*r)[len(*r)-1].Parent {
		return false
	}
	*r = append(*r, header)
	return true
}
