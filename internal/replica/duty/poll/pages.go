package poll

import (
	"errors"
	"slices"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
)

// KeysAfter returns the anchor's keys as they would be once a page is taken. Nothing in the page has been verified.
func (p *Poller) KeysAfter(page *remote.Page) anchor.Keys {
	line := p.Anchor.Keys()
	if page.Summary != nil && len(page.Summary.Handovers) > len(line.Handovers) {
		line.Handovers = slices.Clip(page.Summary.Handovers)
	}
	for i := range page.Entries {
		if h := page.Entries[i].Handover(); h != nil && !line.Has(h.Key) {
			line.Handovers = append(line.Handovers, *h)
		}
	}
	return line
}

// Answered notes that a poll has come back, even with nothing.
func (p *Poller) Answered() { p.Ready.AnchorAnswered = p.Now() }

// TakeSummary takes a page's, if it has one. It comes before TakeEntries, since the entries may follow the summary.
func (p *Poller) TakeSummary(page *remote.Page) (err error) {
	switch {
	case page.Summary == nil:
	case page.Gap:
		err = p.Feed.Gap(page.Summary, page.Bridge)
	default:
		err = p.Feed.Summary(page.Summary, page.Bridge)
	}
	p.Freshness.Refused(err)
	return err
}

// TakeEntries takes a page's, and then its notice.
func (p *Poller) TakeEntries(page *remote.Page) error {
	if len(page.Entries) > 0 {
		p.Sources.AnchorBrought()
	}
	err := p.Feed.Entries(page.Entries)
	p.Freshness.Refused(err)
	if page.Notice != nil {
		err = errors.Join(err, p.Feed.Notice(page.Notice))
	}
	return err
}

// WantsLines reports that the node should keep one to each member of the anchor.
func (p *Poller) WantsLines() bool {
	return p.Anchor.Allows(release.Lines) && p.Anchor.HasStake(p.Self)
}

// TakeNews takes the entries that a line has brought, by the rules for a peer's. Any fault in them is for a poll to find.
func (p *Poller) TakeNews(entries []anchor.Entry) {
	held := p.Anchor.Len()
	if !p.Freshness.AwaitsHandover() && p.Feed.Hear(nil, entries) == nil && p.Anchor.Len() > held {
		p.Sources.LineBrought()
	}
}
