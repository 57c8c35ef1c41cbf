//go:build faults

package check

import (
	"testing"

	"harbor.example/audit/record"
)

// withGroup loads a real run with three members, single faults and changes of rules, from `audit local -seed 58
// -duration 40s -lying 5s -rate 10`. Its end, its votes and most answers were cut for size, so it breaks other rules.
func withGroup(t *testing.T) *record.Record { return load(t, "testdata/record-v7-group.json.gz") }

func TestRecordWithAGroupKeepsItsRules(t *testing.T) {
	report := Run(withGroup(t), Options{})
	for _, promise := range []Promise{Group, Speed, Rules, Followers, Snapshots, Ledger, Registrations, Renewals, Interface} {
		if found := report.Violations[promise]; len(found) > 0 {
			t.Errorf("%s: %.200q", promise, found)
		}
	}
}

func leaderKilled(r *record.Record) record.MemberFault {
	return *find(r.MemberFaults, func(f record.MemberFault) bool { return f.Led && f.Kind == record.Killed })
}

// pauseFinality has the log show nothing for 7 s after the leader is killed, on a machine with no hiccups.
func pauseFinality(r *record.Record) {
	r.Hiccups = nil
	from := leaderKilled(r).From
	for i, entry := range r.Log {
		if entry.Seen > from {
			r.Log[i].Seen = max(entry.Seen, from+7*record.Second)
		}
	}
}

func TestDoctoredGroupsAndTimingsFail(t *testing.T) {
	failEach(t, withGroup, []doctoring{
		{"a member with another history", Group, "another history", func(r *record.Record) { lastOf(r.Readings).Link[0]++ }},
		{"a member that stays out", Group, "was not ready", func(r *record.Record) {
			r.Absences = append(r.Absences, record.Absence{Span: record.Span{From: r.Calm.To, To: r.End}})
		}},

		{"a slow election", Speed, "finality paused", pauseFinality},
		{"a slow payment beside a fault", Speed, "one fault at most", func(r *record.Record) {
			r.Hiccups = nil
			find(r.Timings, func(x record.Timing) bool { return x.Asked > r.Calm.To }).Answered += 7 * record.Second
		}},
		{"a slow calm day", Speed, "half the payments", func(r *record.Record) {
			r.Hiccups = nil
			for i, timing := range r.Timings {
				r.Timings[i].Answered = timing.Asked + 3100
			}
		}},
		{"a reset for a single fault", Speed, "brought a reset", func(r *record.Record) { r.SingleFaults.To = r.End }},

		{"a stale follower", Followers, "served without block", func(r *record.Record) {
			find(r.Polls, func(p record.Poll) bool { return p.Asked > r.Calm.To && p.Tree.Role == "follower" && p.Serving() }).Height -= 16
		}},
		{"a watchlist that shows others' payments", Receipts, "watchlist's next", func(r *record.Record) { r.WatchedPages = r.Pages }},
		{"a watchlist that misses an address", Receipts, "watchlist's next", func(r *record.Record) { r.Watched = append(r.Watched, r.Opening.Order[9]) }},
		{"a node that damage keeps down", Snapshots, "did not serve", func(r *record.Record) {
			damage := *find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Damaged })
			eachPoll(r, func(p *record.Poll) { p.Ready = p.Ready && p.Node != damage.Node })
		}},
	})
}

func TestOnlyAHiccupDuringAPauseExcusesIt(t *testing.T) {
	for offset, want := range map[record.Time]int{2 * record.Second: 0, -2 * record.Second: 1} {
		r := withGroup(t)
		pauseFinality(r)
		fault := leaderKilled(r)
		r.MemberFaults, r.Hiccups = []record.MemberFault{fault}, []record.Span{{From: fault.From + offset, To: fault.From + offset + record.Second}}
		if found := Run(r, Options{}).Violations[Speed]; len(found) != want {
			t.Errorf("with a hiccup at %d ms: %q", offset, found)
		}
	}
}
