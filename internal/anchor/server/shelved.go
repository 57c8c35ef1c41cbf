package server

import (
	"errors"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/intake"
)

// shelfReaders is how many requests read the old log from disk at once. Anyone may ask for it.
const shelfReaders = 4

func (s *server) atShelf(r *http.Request, read func(*authority.Shelf) error) error {
	if s.shelfTurns.Enter(r.Context(), intake.ClientOf(r).Source) != nil {
		return errStopping
	}
	defer s.shelfTurns.Leave()
	switch err := read(s.authority.Shelf()); {
	case errors.Is(err, authority.ErrLost):
		return api.Refuse(api.CodeGone, "%v", err)
	case err != nil:
		s.log.Error("can't read the old log", "cause", err)
		return api.Refuse(api.CodeInternal, "the anchor can't read that part of its log: %v", err)
	}
	return nil
}

// entries returns up to limit entries from an index that is not past the end of the log.
func (s *server) entries(r *http.Request, log *anchor.Log, from uint64, limit int) (entries []anchor.Entry, err error) {
	if from >= log.First() || limit == 0 {
		return log.Entries(from, limit), nil
	}
	err = s.atShelf(r, func(shelf *authority.Shelf) (err error) {
		entries, err = shelf.Entries(from, limit, log.Len())
		return err
	})
	return entries, err
}

// hashAt is the log's HashAt for any count up to its length.
func (s *server) hashAt(r *http.Request, log *anchor.Log, count uint64) (chain.Hash, error) {
	switch {
	case count == 0:
		return s.chainID, nil
	case count >= log.First():
		return log.HashAt(count), nil
	}
	last, err := s.entries(r, log, count-1, 1)
	if err != nil {
		return chain.Hash{}, err
	}
	return last[0].Hash(s.chainID), nil
}

func (s *server) oldRegistration(r *http.Request, seq uint64) (record remote.Record, err error) {
	err = s.atShelf(r, func(shelf *authority.Shelf) error {
		log := s.latest.Load().log
		entry, due, err := shelf.Registration(seq, log.Len())
		if err != nil {
			return err
		}
		if due.Number == 0 { // it was posted in the present epoch
			due = anchor.Epoch{Number: log.Epochs(), Ends: log.Epoch().Ends.Add(s.genesis.Epoch)}
		}
		record = remote.Record{Posted: remote.Posted{Seq: seq, DueEpoch: due.Number, Deadline: due.Ends, Anchored: true}, Registration: *entry.Registration, Copied: true}
		return nil
	})
	return record, err
}

// withSummary names the newest summary, and adds it for a reader that holds an older one. It adds a bridge if that lies past
// the reader's log. A waiting anchor signs none, since its own log may be an old copy.
func (s *server) withSummary(page remote.Page, latest *snapshot, held anchor.Prefix, summarized uint64) remote.Page {
	summary := latest.summary
	if summary == nil {
		return page
	}
	if page.Summarized = summary.Len(); summary.Len() > summarized {
		page.Summary = summary
	}
	if held.Len > 0 && held.Len < summary.Len() && s.isSigning() {
		page.Bridge = summary.BridgeFrom(held, s.chainID, s.key)
	}
	return page
}
