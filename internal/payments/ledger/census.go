package ledger

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

const (
	// censusNote has the censuses that still count, oldest first.
	censusNote = 2
	// censusLasts outlasts the orphans of its reset, and those of a second one that revokes their replay.
	censusLasts = 3 * time.Hour
	// mostCensuses fit in a note.
	mostCensuses = 64
)

// A census is how many accounts there were after a fork was abandoned, before any deposit or change of fees.
type census struct {
	Fork     chain.Fork
	Time     chain.Time
	Accounts uint64
}

func (s *State) censuses() []census {
	note := s.Note(censusNote)
	if len(note) == 0 {
		return nil
	}
	all := make([]census, len(note)/binary.Size(census{}))
	must.Get(binary.Decode(note, binary.BigEndian, all))
	return all
}

func (s *State) censusesAt(at chain.Time) []census {
	return slices.DeleteFunc(s.censuses(), func(c census) bool { return at.Sub(c.Time) >= censusLasts })
}

// Counted returns how many abandoned forks need no census any more. It is safe for anyone.
func (s *State) Counted() chain.Fork {
	if all := s.censuses(); len(all) > 0 {
		return all[len(all)-1].Fork + 1
	}
	return 0
}

// oldAccounts counts those for which no replay charges an opening fee. Before a census, only a payment can have
// opened an account, and it has paid that fee.
func (s *State) oldAccounts(at chain.Time) int {
	if all := s.censusesAt(at); len(all) > 0 {
		return int(all[0].Accounts)
	}
	return s.Len()
}

// takeCensus is Execute for a batch that says no more than its fork and its time.
func (s *State) takeCensus(head *chain.Replay) (*Change, error) {
	fork, at := head.Arrears.Fork, head.Arrears.Last.Time
	if fork < s.Counted() || head.Fees != s.Book().Rules().Fees() || head.Forced {
		return nil, errors.New("its census has been taken, or has other fees than those in force")
	}
	e, all := s.Begin(at), append(s.censusesAt(at), census{fork, at, uint64(s.Len())})
	e.SetNote(censusNote, must.Get(binary.Append(nil, binary.BigEndian, all[max(len(all)-mostCensuses, 0):])))
	change := e.End(at)
	change.replay = head
	return change, nil
}

// makeCensus is Replay for an instalment that IsCensus.
func (s *State) makeCensus(chainID chain.Hash, fork chain.Fork, now chain.Moment) (*Replayed, error) {
	head := &chain.Replay{Fees: s.Book().Rules().Fees(), Arrears: chain.Arrears{Fork: fork, Last: now}}
	change, err := s.takeCensus(head)
	body := head.Entries()
	return &Replayed{Filling: Filling{Body: body, IDs: (&chain.Batch{Body: body}).IDs(chainID)}, Change: change, Advances: true}, err
}
