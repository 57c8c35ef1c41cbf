package poll

import (
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

// A Fetch says what to do about the summary that a page names.
type Fetch uint8

// The fetches.
const (
	FetchNothing Fetch = iota
	// FetchAside is for a summary that ends within the node's log. A large one must hold up no entry.
	FetchAside
	// FetchFirst is for one past the log, since the node may have to skip to it.
	FetchFirst
)

// Summaries keeps a summary that is past the node's log, so that it is fetched only once.
type Summaries struct{ ahead *anchor.Summary }

// Complete adds the kept summary to a page that needs it. held is the log's length, and summarized is as in anchorcopy.Feed.
func (s *Summaries) Complete(page *remote.Page, held, summarized uint64) Fetch {
	switch {
	case page.Summarized <= held:
		s.ahead = nil
		if page.Summarized > summarized {
			return FetchAside
		}
	case page.Summary != nil || (page.Summarized <= summarized && !page.Gap):
	case s.ahead != nil && s.ahead.Len() == page.Summarized:
		page.Summary = s.ahead
	default:
		return FetchFirst
	}
	return FetchNothing
}

// Fetched completes a page with the answer to a FetchFirst.
func (s *Summaries) Fetched(page, answer *remote.Page) {
	s.ahead, page.Summary, page.Bridge = answer.Summary, answer.Summary, answer.Bridge
}
