package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/group"
)

const (
	// groupAge is how long an answer is reused, so that no number of readers makes work for the anchor.
	groupAge     = time.Second
	groupTimeout = 2 * time.Second
)

var errNoGroup = api.Refuse(api.CodeNotReady, "the anchor did not say who its members are")

type lastGroup struct {
	mu    sync.Mutex
	group atomic.Pointer[api.AnchorGroup]
	taken time.Time
}

// getAnchorGroup waits outside its lane, so a silent anchor holds up no other report.
func (con *console) getAnchorGroup(c *call) error {
	seen := con.anchorGroup()
	if seen == nil {
		return errNoGroup
	}
	return c.answer(func() (any, error) { return seen, nil })
}

func (con *console) anchorGroup() *api.AnchorGroup {
	last := &con.lastGroup
	last.mu.Lock()
	defer last.mu.Unlock()
	if con.AnchorGroup == nil || time.Since(last.taken) < groupAge {
		return last.group.Load()
	}
	ctx, cancel := context.WithTimeout(context.Background(), groupTimeout)
	defer cancel()
	seen, err := con.AnchorGroup(ctx)
	if err != nil {
		seen = nil
	} else {
		for i := range seen.Members {
			seen.Members[i].URL, seen.Members[i].OtherToken = "", false // these are for the anchor's operator
		}
	}
	last.group.Store(seen)
	last.taken = time.Now()
	return seen
}

// unlistedMembers names the anchor's members that a list of URLs lacks, if the group could outlive all that it has.
// A list with none of their URLs leads to a proxy, which may reach them all.
func unlistedMembers(log *anchor.Log, list string) []string {
	var roster group.Roster
	if body, found := log.Fact(group.RosterKind); !found || json.Unmarshal(body, &roster) != nil {
		return nil
	}
	return unlistedAmong(roster.Seats, api.SplitURLs(list))
}

func unlistedAmong(seats []group.Seat, urls []string) (unlisted []string) {
	listed := 0
	for _, seat := range seats {
		switch {
		case !seat.Votes:
		case slices.ContainsFunc(urls, func(text string) bool { return leadsTo(text, seat, seats) }):
			listed++
		default:
			unlisted = append(unlisted, seat.Name)
		}
	}
	if listed == 0 || listed >= len(unlisted) {
		return nil
	}
	return unlisted
}

// leadsTo goes by the machine if the member has that to itself, since a member serves TLS at another port than the roster has.
func leadsTo(text string, seat group.Seat, seats []group.Seat) bool {
	parse := func(text string) *url.URL {
		parsed, _ := url.Parse(strings.TrimRight(strings.ToLower(text), "/"))
		return cmp.Or(parsed, new(url.URL))
	}
	given, own := parse(text), parse(seat.URL)
	if slices.ContainsFunc(seats, func(other group.Seat) bool { return other != seat && parse(other.URL).Hostname() == own.Hostname() }) {
		return given.Host == own.Host && given.Path == own.Path
	}
	return given.Hostname() == own.Hostname()
}
