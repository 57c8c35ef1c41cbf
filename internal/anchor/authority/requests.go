package authority

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/release"
)

const (
	// leastForkAge bounds how fast renewals can follow each other.
	leastForkAge = time.Second
	// leastForkAgeAlone is the same for a set that is being replaced, which may be wholly hostile.
	leastForkAgeAlone = 15 * time.Second
	// askHolds is how long a request for a fork counts. Nodes repeat theirs every second while the need lasts.
	askHolds = 5 * time.Second
	// startsApart bounds how fast a key can fill the log with starts, which need no token.
	startsApart = time.Second
)

// Requests drafts what nodes ask for with no token. It remembers only enough to count them and to space them out.
type Requests struct {
	*drafter
	petition petition
	echoed   map[chain.Key]echo
	supplies supplies
	starts   recentStarts
}

// A Request is one whose signature CheckRequest has checked.
type Request struct{ checked anchor.Request }

// A petition has each validator's last request for a fork. It is not saved, since they keep asking.
type petition map[chain.Key]ask

type ask struct {
	seen anchor.Progress
	at   chain.Time
}

type echo struct {
	ask
	challenge chain.Hash
}

// recentStarts are the keys whose start was logged since a moment.
type recentStarts struct {
	since chain.Time
	keys  map[chain.Key]bool
}

// CheckRequest needs no Authority, so that a forgery never holds one up.
func CheckRequest(chainID chain.Hash, v chain.Verifier, r anchor.Request) (Request, error) {
	if needs := []anchor.Need{anchor.NeedStart, anchor.NeedFork, anchor.NeedEcho, anchor.NeedSupply, anchor.NeedRevocation, anchor.NeedEvidence}; !slices.Contains(needs, r.Need) {
		return Request{}, fmt.Errorf("need is %.20q, and must be one of %q", r.Need, needs)
	}
	if r.Need == anchor.NeedStart && r.Record.IsZero() {
		return Request{}, errors.New("a request for a start must name a signing record")
	}
	if !v.Verify(r.Claim(chainID)) {
		return Request{}, errors.New("request is not signed by its key for this chain")
	}
	if r.Need == anchor.NeedEvidence && (r.Evidence == nil || !r.Evidence.Holds(chainID, v)) {
		return Request{}, errors.New("evidence must be two votes of its validator on this chain, for different values at one position")
	}
	return Request{r}, nil
}

// DraftFor returns what nodes' requests call for, or nil. Nodes see the log late, so one that is out of date is no error.
func (rs *Requests) DraftFor(now chain.Time, requests ...Request) *Change {
	entries := rs.revocations(requests)
	var renews bool
	accused := map[chain.Key]bool{}
	for _, request := range requests {
		switch r := request.checked; {
		case r.Need == anchor.NeedStart && r.Listed == rs.log.ListedRecord(r.Key) && rs.log.AwaitsStart(r.Key, r.Record) && rs.starts.admit(now, r.Key):
			entries = append(entries, anchor.Entry{Started: &r.Key, Record: &r.Record})
		case r.Need == anchor.NeedEcho && rs.admitEcho(now, &r):
			entries = append(entries, anchor.Echo(r.Key, r.Record))
		case r.Need == anchor.NeedFork && !rs.log.Outdates(r.Progress) && rs.MayFork():
			renews = rs.petitionForFork(now, r.Key, r.Progress) || renews
		case r.Need == anchor.NeedEvidence && rs.log.AwaitsEvidence(r.Evidence) && !accused[r.Evidence.Validator]:
			entries, accused[r.Evidence.Validator] = append(entries, anchor.Evidence(r.Evidence)), true
		case r.Need == anchor.NeedSupply:
			rs.supplies.note(rs.log, r.Key, r.Supply)
		}
	}
	if step := rs.supplies.step(rs.log); step != nil && !renews && rs.log.Closing() == nil {
		entries = append(entries, step.Entry())
	}
	if renews {
		entries = append(entries, anchor.Entry{Renewal: true})
	}
	if len(entries) == 0 {
		return nil
	}
	return rs.Draft(now, entries...)
}

func (s *recentStarts) admit(now chain.Time, key chain.Key) bool {
	if s.keys == nil || now.Sub(s.since).Abs() >= startsApart {
		*s = recentStarts{now, map[chain.Key]bool{}}
	}
	was := s.keys[key]
	s.keys[key] = true
	return !was
}

// admitEcho answers a validator whose chain stands still, once for each challenge.
func (rs *Requests) admitEcho(now chain.Time, r *anchor.Request) bool {
	if rs.log.Outdates(r.Progress) || !rs.log.SetAt(rs.log.Required()).Has(r.Key) || !rs.log.Allows(release.Echoes) {
		return false
	}
	maps.DeleteFunc(rs.echoed, func(_ chain.Key, last echo) bool { return rs.log.Outdates(last.seen) })
	if last, found := rs.echoed[r.Key]; found && (last.challenge == r.Record || now.Sub(last.at).Abs() < startsApart) {
		return false
	}
	rs.echoed[r.Key] = echo{ask{r.Progress, now}, r.Record}
	return true
}

// petitionForFork calls for a renewal once over a third of the set that would sign the fork block has asked. Unless a third
// of the coming set has too, the fork must be older, but absent joiners can't hold it up.
func (rs *Requests) petitionForFork(now chain.Time, key chain.Key, seen anchor.Progress) bool {
	set, coming := rs.log.SetAt(rs.log.Required()), rs.log.SetAt(rs.log.Registrations())
	// An opening that lies ahead was dated by a clock that has since been set back.
	age := now.Sub(rs.log.Opening(rs.log.Fork()).Time)
	if age.Abs() < leastForkAge || (!set.Has(key) && !coming.Has(key)) {
		return false
	}
	rs.petition[key] = ask{seen, now}
	maps.DeleteFunc(rs.petition, func(_ chain.Key, last ask) bool {
		return rs.log.Outdates(last.seen) || now.Sub(last.at).Abs() > askHolds
	})
	asks := func(key chain.Key) bool {
		_, asked := rs.petition[key]
		return asked
	}
	return set.MeetsEveryQuorum(set.StakeOf(asks)) && (age.Abs() >= leastForkAgeAlone || coming.MeetsEveryQuorum(coming.StakeOf(asks)))
}
