package poll

import (
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// HandBack returns up to limit entries for an anchor that has so many, and that refused a poll. It also returns what
// to send if the anchor then wants a summary. To an anchor that has signed other entries, the page is proof of that.
func (p *Poller) HandBack(refused remote.Holding, anchorHas uint64, limit int) (page, summary remote.HandBack) {
	page = remote.PageToHandBack(p.Anchor, min(anchorHas, refused.Len-1), limit)
	page.Notice, page.Footing = p.Feed.SavedNotice(), p.footing()
	return page, remote.HandBack{Summary: p.Copy.Base(), Lineage: page.Lineage}
}

// Refill returns the last entries of a gap that a restore has left in the anchor's log. The page has none if this node can't help.
func (p *Poller) Refill(lostBefore uint64, limit int) remote.HandBack {
	log := p.Anchor
	if lostBefore <= log.First() || lostBefore > log.Len() {
		return remote.HandBack{}
	}
	count := min(lostBefore-log.First(), uint64(limit))
	return remote.HandBack{Refill: true, Handovers: log.Keys().Handovers, Entries: log.Entries(lostBefore-count, int(count))}
}

// Waiver drops the entries that the anchor has gone on without. The replica then stops with anchorcopy.ErrWaived, and must be opened again.
func (p *Poller) Waiver(w *anchor.Waiver) error {
	return p.Feed.Waive(w, p.footing().Needs(w.Footing))
}

// footing returns what this node's certificates rest on.
func (p *Poller) footing() anchor.Footing {
	if !p.BlockLog.IsOpen() {
		return anchor.Footing{Entries: p.Anchor.Len()}
	}
	return p.Anchor.Footing(p.BlockLog.Reach())
}
