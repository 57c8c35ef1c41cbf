package group

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"time"

	"harbor.example/kestrel/internal/anchor"
)

const (
	// DefaultName is that of a member which has no settings.
	DefaultName = "anchor-1"
	// RosterKind is that of the fact which publishes the roster, as JSON. Validators hand it back like any entry, so a
	// backup from before the group grew learns that it is not alone. No reader needs to understand it.
	RosterKind anchor.Kind = "members"
	// MaxSeats leaves room to replace members of a group of seven.
	MaxSeats = 9
)

var namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)

// A Seat is a member's place in the group. It outlasts the member's disk and machine.
type Seat struct {
	Name string `json:"name"`
	// URL is where the other members reach it. A member that has always been alone has none.
	URL string `json:"url"`
	// Votes is false until a new member has caught up.
	Votes bool `json:"votes"`
}

// A Roster lists the seats. It changes by one vote at a time, so the majorities of two neighbours always meet.
type Roster struct {
	// Version is higher for a newer roster.
	Version uint64 `json:"version"`
	Seats   []Seat `json:"seats"`
	// Former names the last few members to be removed, so that a repeated removal can be told from a mistyped name.
	Former []string `json:"-" cbor:"former,omitempty"`
	// Hearsay marks a list that someone has posted. The mark stays on it in hellos and in Raft's log.
	Hearsay bool `json:"-" cbor:"hearsay,omitempty"`
}

// Alone is the roster of an anchor that has never had other members.
func Alone() Roster { return Roster{Seats: []Seat{{Name: DefaultName, Votes: true}}} }

// NameOf returns the usual name of a group's member i, counting from 0.
func NameOf(i int) string { return fmt.Sprintf("anchor-%d", i+1) }

// CheckName says what is wrong with a member's name.
func CheckName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%.40q can't be a member's name: use up to 32 lower-case letters, digits and hyphens, starting with a letter", name)
	}
	return nil
}

// Check says what is wrong with a roster.
func (r Roster) Check() error {
	if len(r.Seats) > MaxSeats {
		return fmt.Errorf("a group has at most %d members", MaxSeats)
	}
	for i, seat := range r.Seats {
		if err := CheckName(seat.Name); err != nil {
			return err
		}
		if seat.URL == "" && len(r.Seats) == 1 {
			continue
		}
		if seat.URL == "" {
			return fmt.Errorf("%s has no URL yet, so other members could not reach it", seat.Name)
		}
		if u, err := url.Parse(seat.URL); err != nil || u.Scheme != "http" || u.Host == "" || seat.URL != "http://"+u.Host {
			return fmt.Errorf("the URL of %s is %.80q; write it as http://HOST:PORT, with no proxy between the members", seat.Name, seat.URL)
		}
		for _, other := range r.Seats[:i] {
			if other.Name == seat.Name || other.URL == seat.URL {
				return fmt.Errorf("%s at %s and %s at %s need different names and URLs", other.Name, other.URL, seat.Name, seat.URL)
			}
		}
	}
	if len(r.Seats) > 0 && r.voters() == 0 {
		return errors.New("a group needs a member that votes")
	}
	return nil
}

// Seat returns a member's seat, or a zero one.
func (r Roster) Seat(name string) Seat {
	if i := slices.IndexFunc(r.Seats, func(s Seat) bool { return s.Name == name }); i >= 0 {
		return r.Seats[i]
	}
	return Seat{}
}

// Has reports that a member has a seat.
func (r Roster) Has(name string) bool { return r.Seat(name) != Seat{} }

func (r Roster) count(has func(name string) bool) (n int) {
	for _, seat := range r.Seats {
		if seat.Votes && has(seat.Name) {
			n++
		}
	}
	return n
}

func (r Roster) voters() int { return r.count(func(string) bool { return true }) }

// IsMajority reports that some members have most of the votes.
func (r Roster) IsMajority(has func(name string) bool) bool { return r.count(has) > r.voters()/2 }

// with returns the next roster, in which a seat is new or changed.
func (r Roster) with(seat Seat, now time.Time) Roster {
	next := r.Renewed(now)
	if i := slices.IndexFunc(next.Seats, func(s Seat) bool { return s.Name == seat.Name }); i >= 0 {
		next.Seats[i] = seat
	} else {
		next.Seats = append(next.Seats, seat)
	}
	return next
}

func (r Roster) without(name string, now time.Time) Roster {
	next := r.Renewed(now)
	next.Seats = slices.DeleteFunc(next.Seats, func(s Seat) bool { return s.Name == name })
	next.Former = slices.Concat([]string{name}, r.Former[:min(len(r.Former), MaxSeats)])
	return next
}

// Renewed returns a copy with a newer version.
func (r Roster) Renewed(now time.Time) Roster {
	return Roster{Version: after(r.Version, now), Seats: slices.Clone(r.Seats), Former: r.Former}
}

// newer returns the roster with the higher version, and the first of two equal ones.
func newer(a, b Roster) Roster {
	if b.Version > a.Version || len(a.Seats) == 0 {
		return b
	}
	return a
}

// after returns a higher number. Old disks forget numbers, so the clock keeps them rising then too.
func after(number uint64, now time.Time) uint64 {
	return max(number+1, uint64(max(now.UnixMilli(), 0)))
}
