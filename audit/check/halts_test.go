//go:build faults

package check

import (
	"slices"
	"testing"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func TestDoctoredKeysAndHaltsFail(t *testing.T) {
	failEach(t, eventful, []doctoring{
		{"founders that are not marked", Keys, "mark the founders", func(r *record.Record) { r.Log[0].New = false }},
		{"a joiner that is not marked", Keys, "first registration", func(r *record.Record) {
			find(r.Log[1:], func(e record.Entry) bool { return e.New }).New = false
		}},
		{"a vote before the first start", Keys, "before the log had its first start", func(r *record.Record) {
			joiner := *lastOf(r.Nodes)
			find(r.Votes, func(v record.Vote) bool { return v.Signer == joiner }).Seen = r.Start
		}},
		{"a vote with no first start", Keys, "before the log had its first start", func(r *record.Record) {
			find(r.Log, func(e record.Entry) bool { return e.Started != nil }).Started = &spec.Hash{1}
		}},
		{"a joiner that is taken for recovering", Liveness, "never lost its disk", func(r *record.Record) {
			r.Polls = append(r.Polls, joinerRecovering(r, 0))
		}},
		{"a joiner that is ready and recovering before its first start", Liveness, "never lost its disk", func(r *record.Record) {
			poll := joinerRecovering(r, -step)
			poll.Ready = true
			r.Polls = append(r.Polls, poll)
		}},
		{"a stall after a cold joiner's fork block", Liveness, "committed in 10 s", func(r *record.Record) {
			started := find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Killed }).To
			r.Blocks = slices.DeleteFunc(r.Blocks, func(b record.Block) bool { return b.Answered > started && b.Answered < started+11*record.Second })
		}},

		{"a stake above the token's", Keys, "rules out", func(r *record.Record) { tried(r, 0).Code = "" }},
		{"another key's token", Keys, "rules out", func(r *record.Record) { tried(r, 1).Code = "" }},
		{"a refused stake that is in the log", Keys, "rules out", func(r *record.Record) {
			r.Log = append(r.Log, record.Entry{Entry: spec.Entry{Registration: tried(r, 0).Registration}})
		}},
		{"a good token that gets nothing", Keys, "did not take", func(r *record.Record) { tried(r, 0).Grant = nil }},
		{"a joiner that makes tokens", Keys, "/v1/tokens", func(r *record.Record) { tried(r, 3).Code = "" }},
		{"a joiner that removes", Keys, "/v1/removals", func(r *record.Record) { tried(r, 4).Code = "" }},
		{"a removed key let in by the operator", Keys, "rules out", func(r *record.Record) { lastOf(r.Attempts).Code = "" }},
		{"a removal that nobody asked for", Keys, "the operator removed", func(r *record.Record) { r.Attempts = r.Attempts[1:] }},

		{"a renewal on a chain that commits", Renewals, "without a pause", func(r *record.Record) {
			renewal := find(r.Log, isRenewal)
			renewal.Seen = find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Wiped }).From
		}},
		{"a renewal long after a pause", Renewals, "without a pause", func(r *record.Record) {
			renewal := find(r.Log, isRenewal)
			renewal.Seen = find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Surge }).To
		}},
		{"a second renewal of one fork", Renewals, "was waiting", func(r *record.Record) {
			i := slices.IndexFunc(r.Log, isRenewal)
			r.Log = slices.Insert(r.Log, i, r.Log[i])
		}},
		{"a renewal right after a renewal", Renewals, "only just opened", func(r *record.Record) {
			i := slices.IndexFunc(r.Log, isRenewal)
			r.Log[i].Registration, r.Log[i].Renewal = nil, true
			r.Log = append(r.Log[:i+1], r.Log[i])
		}},
		{"lost records that bring no fork", Renewals, "three epochs", func(r *record.Record) {
			r.Log = r.Log[:slices.IndexFunc(r.Log, isRenewal)]
			lost := find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Wiped }).To
			eachPoll(r, func(p *record.Poll) { p.Recovering = p.Answered > lost })
		}},

		{"a carry with no custodians", Custody, "no quorum had signed", func(r *record.Record) { r.Carries[0].Code = "" }},
		{"a carry with too few", Custody, "no quorum had signed", func(r *record.Record) { r.Carries[1].Code = "" }},
		{"custodians counted twice", Custody, "no quorum had signed", func(r *record.Record) { r.Carries[2].Code = "" }},
		{"custody of a lower block", Custody, "no quorum had signed", func(r *record.Record) { r.Carries[3].Code = "" }},
		{"custody on another fork", Custody, "no quorum had signed", func(r *record.Record) { r.Carries[4].Code = "" }},
		{"an anchor that takes no carry", Custody, "refused offer", func(r *record.Record) { lastOf(r.Carries).Code = "bad_proof" }},

		{"a forged word of custody", Custody, "not validly signed", func(r *record.Record) { addWord(r, 1, anchoring(r, 1).Height).Height++ }},
		{"custody on a fork that is yet to come", Custody, "no reset had opened", func(r *record.Record) { addWord(r, 900, 1) }},
		{"custody of a block that never was", Custody, "nobody committed", func(r *record.Record) { addWord(r, 1, 9000) }},
		{"custody on a lower fork after a vote on a higher", Agreement, "and then at", func(r *record.Record) {
			addVote(r, spec.Vote{Position: spec.Position{Fork: 2, Height: 900, Step: spec.Prevote}})
			addWord(r, 1, anchoring(r, 1).Height)
		}},

		{"a summary that forgets a removal", Summaries, "adds up to", func(r *record.Record) {
			renewal := spec.Registration{}
			r.Aged.Given[9].Registration, r.Aged.Served[9].Registration = &renewal, &renewal
		}},
	})
}

func TestNewKeyMayBeRecoveringUntilItHasReadTheLog(t *testing.T) {
	r := eventful(t)
	poll := joinerRecovering(r, -step)
	next := slices.IndexFunc(r.Polls, func(p record.Poll) bool { return p.Node == poll.Node && p.Asked > poll.Asked })
	r.Polls = slices.Insert(r.Polls, next, poll)
	if found := Run(r, Options{}).Violations; len(found) > 0 {
		t.Error(found)
	}
}

// joinerRecovering is a poll of the joiner, this long after the log showed its first start.
func joinerRecovering(r *record.Record, after record.Time) record.Poll {
	node := len(r.Nodes) - 1
	at := find(r.Log, func(e record.Entry) bool { return e.Started != nil && *e.Started == r.Nodes[node] }).Seen + after
	return record.Poll{Call: record.Call{Node: node, Asked: at, Answered: at}, Up: true, Recovering: true}
}

func TestTrueWordOfCustodyPasses(t *testing.T) {
	r := eventful(t)
	addWord(r, 1, anchoring(r, 1).Height)
	if found := Run(r, Options{}).Violations; len(found) > 0 {
		t.Error(found)
	}
}

func addWord(r *record.Record, fork, height uint64) *record.Word {
	word := spec.Custodian{Key: forger.Key(), Height: height}
	word.Signature = forger.Sign(word.Digest(r.Genesis.ChainID(), fork))
	r.Words = append(r.Words, record.Word{Custodian: word, Fork: fork, Message: len(r.Votes), Seen: r.End})
	return lastOf(r.Words)
}

// tried is one of the calls made with a joiner's token.
func tried(r *record.Record, i int) *record.Attempt {
	return &r.Attempts[slices.IndexFunc(r.Attempts, func(a record.Attempt) bool { return a.Grant != nil })+i]
}

func TestARecordWithNoVotesFailsForThatAndCallsNoBalanceWrong(t *testing.T) {
	r := load(t, "testdata/record-v2.json.gz") // only its votes show one block, which a reset discarded
	r.Votes, r.Headers, r.Certificates, r.BatchHeaders, r.Words = nil, nil, nil, nil, nil
	found := Run(r, Options{}).Violations
	if len(found[Ledger]) > 0 || !says(found[Coverage], "can't be judged") {
		t.Errorf("%d wrong balances, and of coverage %.200q", len(found[Ledger]), found[Coverage])
	}
	find(r.Accounts, func(a record.Account) bool { return a.Asked >= r.Survey.From }).Committed.Balance++
	if found := Run(r, Options{}).Violations; len(found[Ledger]) != 1 {
		t.Errorf("a wrong balance at a known block gives %.200q", found[Ledger])
	}
}

// Liars that vote and sign no word bring a renewal with no pause in the blocks.
func TestBlocksNeedNotPauseForARenewalIfTheQuorumNeedsLiars(t *testing.T) {
	for _, c := range []struct{ liar, sitter bool }{{true, true}, {true, false}, {false, true}} {
		r := eventful(t)
		renewal := find(r.Log, isRenewal)
		renewal.Seen = find(r.Faults, func(f record.Fault) bool { return f.Kind == record.Surge }).To
		from, nodes := renewal.Seen-20*record.Second, []int{}
		for _, p := range r.Polls {
			if p.Voting && p.Asked > from && p.Asked < renewal.Seen && !slices.Contains(nodes, p.Node) {
				nodes = append(nodes, p.Node)
			}
		}
		slices.Sort(nodes)
		if c.liar {
			r.Faults = append(r.Faults, record.Fault{Kind: record.Lying, Node: nodes[0], From: from, To: renewal.Seen})
		}
		eachPoll(r, func(p *record.Poll) { p.Recovering = c.sitter && p.Node == nodes[1] && p.Asked > from })
		if flagged := says(Run(r, Options{}).Violations[Renewals], "without a pause"); flagged == (c.liar && c.sitter) {
			t.Errorf("%+v among %v: flagged is %t", c, nodes, flagged)
		}
	}
}
