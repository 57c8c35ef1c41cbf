package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/internal/replica"
)

// In what a case wants, "!" marks a warning that takes the node out of a balancer.
func TestWarnings(t *testing.T) {
	const now, second, head = chain.Time(1_000_000), 1000, 600
	type voters = []replica.Voter
	stalledProofs := func(o *Overview) { o.CheckpointTime = now - 14*second }
	for name, test := range map[string]struct {
		change func(*Overview, voters)
		want   string
	}{
		"healthy": {func(*Overview, voters) {}, ""},
		"slow blocks": {func(o *Overview, _ voters) {
			o.BlockInterval, o.HeadTime, o.CheckpointTime = 20*second, now-19*second, now-19*second
		}, ""},
		"a new registration":              {func(o *Overview, _ voters) { o.Deadline = o.EpochEnds + 60*second }, ""},
		"one from an epoch's last second": {func(o *Overview, _ voters) { o.EpochEnds, o.Deadline = now+58*second, now+58*second }, ""},
		"one in its last epoch":           {func(o *Overview, _ voters) { o.Deadline = o.EpochEnds }, "deadline_near"},
		"a new one, and stalled proofs":   {func(o *Overview, _ voters) { o.Deadline = o.EpochEnds + 60*second; stalledProofs(o) }, "deadline_near not_anchoring"},
		"a second deadline in mid-reset": {func(o *Overview, v voters) { o.Fork, o.Deadline, v[1].LastVote = 1, o.EpochEnds, 0 },
			"resetting deadline_near no_quorum"},
		"a view that lags":                     {func(o *Overview, _ voters) { o.EpochEnds, o.FinalDue = now-4*second, now-5*second }, ""},
		"no anchor":                            {func(o *Overview, _ voters) { o.EpochEnds = now - 7*second }, "anchor_silent"},
		"exactly two-thirds":                   {func(o *Overview, v voters) { o.TotalStake, v[1].LastVote = 84, 0 }, "no_quorum"},
		"a thin quorum":                        {func(_ *Overview, v voters) { v[0].LastVote, v[0].Stake, v[1].Stake = head, 26, 44 }, "quorum_at_risk"},
		"a voter that has just died":           {func(_ *Overview, v voters) { v[1].Linked, v[1].LostAt = false, now-second/10 }, "no_quorum"},
		"a voter that only this node has lost": {func(_ *Overview, v voters) { v[1].Linked, v[1].LostAt = false, now-5*second }, ""},
		"upgraded alone":                       {func(o *Overview, v voters) { o.OtherRelease, v[1].LastVote = true, 0 }, "other_release no_quorum"},
		"one peer of another release":          {func(o *Overview, _ voters) { o.OtherRelease = true }, ""},
		"a full pool":                          {func(o *Overview, _ voters) { o.PoolFull = true }, "payments_slow"},
		"payments that blocks pass over":       {func(o *Overview, _ voters) { o.PaymentWait = 15 * second }, "payments_slow"},
		"rationed accounts":                    {func(o *Overview, _ voters) { o.NewAccountWait = 120 * second }, "new_accounts_wait"},
		"one that has had no turn to vote":     {func(_ *Overview, v voters) { v[1].LastVote, v[1].NewlyFree = 0, true }, ""},
		"a slow voter":                         {func(_ *Overview, v voters) { v[1].LastVote = head - 5 }, ""},
		"linked stake that has stopped voting": {func(o *Overview, v voters) { o.HeadTime, v[0].LastVote = now-11*second, head+1 },
			"no_blocks no_quorum"},
		"a voter that died or restarted in a stall": {func(o *Overview, v voters) {
			o.HeadTime, v[0].LastVote, v[1].LastVote, v[1].FreeToSign = now-11*second, head+1, head+1, false
		}, "no_blocks no_quorum"},
		"free to sign, and never signing": {func(_ *Overview, v voters) { v[0].LastVote, v[1].Stake = 0, 90 }, "not_voting"},
		"no anchor, early in an epoch": {func(o *Overview, _ voters) { o.AnchorHeard = now - 13*second; stalledProofs(o) },
			"anchor_silent not_anchoring anchor_unreachable"},
		"a dead link, hidden by relays":            {func(o *Overview, _ voters) { o.AnchorHeard = now - 13*second }, "anchor_unreachable"},
		"a dead link, and no relay":                {func(o *Overview, _ voters) { o.EntriesBehind = 6; stalledProofs(o) }, "not_anchoring final_behind!"},
		"a ledger that lags":                       {func(o *Overview, _ voters) { o.FinalDue = now - 560*second }, "final_behind!"},
		"proofs that don't keep up":                {func(o *Overview, _ voters) { o.Checkpoint.Height = head - 560 }, "anchoring_behind"},
		"cut off":                                  {func(o *Overview, _ voters) { o.CutOff = true }, "cut_off!"},
		"sitting out, with evidence":               {func(o *Overview, _ voters) { o.Waiting, o.NewEvidence = "x", true }, "waiting double_signing"},
		"a validator that has yet to vote again":   {func(o *Overview, _ voters) { o.Waiting, o.Rejoining = "x", true }, "waiting!"},
		"a carry after its fork block is anchored": {func(o *Overview, _ voters) { o.Carry = &replica.CarryStatus{} }, "resetting"},
		"orphans that are still being read":        {func(o *Overview, _ voters) { o.Reincluding = true }, "resetting"},
		"an index that is behind":                  {func(o *Overview, _ voters) { o.Ready = false }, "waiting!"},
		"an anchor whose clock is slow": {func(o *Overview, _ voters) {
			o.AnchorLead, o.EpochEnds, o.CheckpointTime, o.FinalDue = -60*second, now-30*second, now-62*second, now-61*second
		}, "clocks_differ"},
		"a fast one that takes no proofs": {func(o *Overview, _ voters) {
			o.AnchorLead, o.EpochEnds, o.CheckpointTime = 60*second, now+90*second, now+40*second
		}, "clocks_differ not_anchoring"},
		"a second process with the key":   {func(o *Overview, _ voters) { o.KeyInUse, o.Ready = true, false }, "waiting! key_in_use"},
		"one peer that says so":           {func(o *Overview, _ voters) { o.KeyInUse = true }, ""},
		"an archive with no room":         {func(o *Overview, _ voters) { o.Archive = &ArchiveStatus{Stopped: true} }, "archive_stopped"},
		"a damaged archive":               {func(o *Overview, _ voters) { o.Archive = &ArchiveStatus{Damaged: true} }, "archive_damaged"},
		"an archive that trails":          {func(o *Overview, _ voters) { o.Archive, o.FinalHeight = &ArchiveStatus{}, 2000 }, "archive_behind"},
		"an archive with a gap":           {func(o *Overview, _ voters) { o.Archive = &ArchiveStatus{Missing: 1} }, "archive_incomplete"},
		"a large ledger":                  {func(o *Overview, _ voters) { o.Memory = MemoryStatus{Ledger: 15.1e9, Limit: 16 << 30} }, "memory_low"},
		"a file that it can't reread":     {func(o *Overview, _ voters) { o.refusedFiles = os.ErrNotExist }, "files_refused"},
		"a certificate near its end":      {func(o *Overview, _ voters) { o.certificateOverdue = true }, "certificate_ending"},
		"a stranded validator":            {func(_ *Overview, set voters) { set[1].Stranded = true }, "no_quorum"},
		"an archive that is long away":    {func(o *Overview, _ voters) { o.Disk.ArchiveAwaited = true }, "archive_awaited"},
		"a damaged ledger":                {func(o *Overview, _ voters) { o.Disk.Damaged = true }, "ledger_damaged"},
		"a full disk":                     {func(o *Overview, _ voters) { o.Disk.Paused = true }, "disk_low"},
		"an anchor with a second history": {func(o *Overview, _ voters) { o.AnchorFault, o.EpochEnds = "x", now-7*second }, "anchor_fault"},
		"a signer that answers":           {func(o *Overview, _ voters) { o.Signer = &SignerStatus{TakesMS: 2} }, ""},
		"a slow signer":                   {func(o *Overview, _ voters) { o.Signer = &SignerStatus{TakesMS: 200} }, "signer_slow"},
		"a dead signer":                   {func(o *Overview, _ voters) { o.Signer = &SignerStatus{TakesMS: 200, Failure: "x"} }, "signer_down"},
		"another's signing record":        {func(o *Overview, _ voters) { o.SignerFault = "x" }, "signer_fault"},
		"a key that was outbid":           {func(o *Overview, _ voters) { o.LostSeat = replica.Unseated }, "unseated"},
		"a removed key":                   {func(o *Overview, _ voters) { o.LostSeat = replica.Removed }, "removed"},
		"a loss that is acknowledged":     {func(o *Overview, _ voters) { o.LostSeat, o.seatAcknowledged = replica.Removed, true }, ""},
		"a loss in a log that may be old": {func(o *Overview, _ voters) { o.LostSeat, o.Ready = replica.Unseated, false }, "waiting!"},
		"an old failure":                  {func(o *Overview, _ voters) { o.LastFailure = now - 600*second }, ""},
	} {
		o := Overview{Now: now, Node: chain.Key{1}, BlockInterval: second, EpochLength: 60 * second, HeadTime: now, CheckpointTime: now - 6*second, Status: replica.Status{
			Ready: true, Voting: true, EpochEnds: now + 30*second, Stake: 56, TotalStake: 100,
			Height: head, HeadHeight: head, Checkpoint: chain.Header{Height: head - 3},
		}}
		set := voters{{Key: o.Node, Stake: 56, Linked: true, FreeToSign: true, LastVote: head}, {Key: chain.Key{2}, Stake: 44, Linked: true, FreeToSign: true, LastVote: head}}
		test.change(&o, set)
		o.countVotes(set)
		var codes []string
		for _, warning := range o.Warn() {
			if !slices.Contains(WarningCodes(), warning.Code) {
				t.Errorf("%s has no series in the metrics", warning.Code)
			}
			codes = append(codes, warning.Code+map[bool]string{true: "!"}[warning.Unfit])
		}
		if got := strings.Join(codes, " "); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestOnlyLastingDamageTakesAFailingNodeOutOfABalancer(t *testing.T) {
	n := newTestNode(t)
	_ = n.server.explain(errors.New("too many open files"), "a route")
	if got := n.do(http.MethodGet, "/readyz", nil); got.status != 200 || !strings.Contains(string(got.body), "\nwarning reads_failing") {
		t.Errorf("got %d %s", got.status, got.body)
	}
	_ = n.server.explain(fmt.Errorf("read a run: %w", history.ErrDamaged), "a route")
	wantRefusal(t, n.do(http.MethodGet, "/readyz", nil), 503, api.CodeNotReady, "index_damaged")
}

func TestANodeSaysThatItWaitsForTheGenesisTime(t *testing.T) {
	n := newTestNode(t, func(cfg *Config) {
		later := *cfg.Genesis
		later.Time, cfg.Genesis = chain.TimeOf(time.Now().Add(time.Hour)), &later
	})
	if got := get[Overview](n, "/v1/overview").Waiting; !strings.HasPrefix(got, "the genesis time, 20") {
		t.Errorf("it waits for %q", got)
	}
}

func TestAnAcknowledgementEndsTheWarningUntilTheNextCase(t *testing.T) {
	slow.Test(t)
	n := newTestNode(t, func(cfg *Config) {
		cfg.DataDir = t.TempDir()
		must.Pass(t, Acknowledgement{Cases: 1}.Write(cfg.DataDir)) // of a record that has since been moved away
	})
	signTwice := func(height chain.Height) {
		vote := chain.Vote{Ballot: chain.Ballot{Position: chain.Position{Height: height, Step: chain.Prevote}}}
		n.History.Writer.Equivocated(chain.Equivocation{Validator: chain.Key{7}, First: vote, Second: vote})
		waitUntil(t, "a warning", func() bool { return get[Overview](n, "/v1/overview").NewEvidence })
	}
	// The node's counter stays at 0, as after a restart, so the record alone must show each case, even past the few that are kept.
	for cases := 1; cases <= history.MaxEvidenceEach+2; cases++ {
		signTwice(chain.Height(cases))
		must.Pass(t, Acknowledgement{Cases: cases}.Write(n.server.DataDir))
		waitUntil(t, "no warning", func() bool { return !get[Overview](n, "/v1/overview").NewEvidence })
	}
}

func TestTheQuorumIsAtRiskWhenTheNextFailureWouldStopBlocks(t *testing.T) {
	for _, test := range []struct {
		voting, down []chain.Stake
		want         bool
	}{
		{[]chain.Stake{100, 100, 100}, []chain.Stake{100}, true},
		{[]chain.Stake{100, 100, 100, 100, 100}, []chain.Stake{100}, true},
		{[]chain.Stake{100, 100, 100, 100, 100, 100}, []chain.Stake{100}, false},
		// These sets never had a validator to spare, so the warning would say nothing new.
		{[]chain.Stake{100, 100, 100}, nil, false},
		{[]chain.Stake{500, 10, 10, 10}, []chain.Stake{10}, false},
	} {
		var o Overview
		var set []replica.Voter
		for i, stake := range slices.Concat(test.voting, test.down) {
			set, o.TotalStake = append(set, replica.Voter{Key: chain.Key{byte(i + 1)}, Stake: stake}), o.TotalStake+stake
			if i < len(test.voting) {
				set[i].LastVote = 1
			}
		}
		o.countVotes(set)
		if got := slices.ContainsFunc(o.Warn(), func(w Warning) bool { return w.Code == "quorum_at_risk" }); got != test.want {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

// A stuckLedger has heard of blocks that it can't give its clients, as on a full disk.
type stuckLedger struct {
	testReplica
	overdue time.Duration
}

func (stuckLedger) Validators() []replica.Voter {
	return []replica.Voter{{Key: chain.Key{1}, Stake: 1, Linked: true, FreeToSign: true, LastVote: 90}}
}

func (r stuckLedger) Status() replica.Status {
	s := r.testReplica.Status()
	s.Height, s.HeadHeight, s.Overdue, s.TotalStake, s.Carry = 10, 90, r.overdue, 1, nil
	return s
}

func TestANodeWhoseLedgerIsStuckDoesNotSayThatTheChainIs(t *testing.T) {
	for overdue, want := range map[time.Duration]string{time.Second: "waiting", time.Minute: "waiting no_blocks no_quorum"} {
		n := newTestNode(t, func(cfg *Config) {
			onLoop := cfg.OnLoop
			cfg.OnLoop = func(ctx context.Context, f func(Replica)) error {
				return onLoop(ctx, func(r Replica) { f(stuckLedger{r.(testReplica), overdue}) })
			}
		})
		n.server.vitals.head.Store(time.Now().Add(-time.Hour).UnixMilli())
		var codes []string
		for _, warning := range get[Overview](n, "/v1/overview").Warnings {
			codes = append(codes, warning.Code)
		}
		if got := strings.Join(codes, " "); got != want {
			t.Errorf("with a block %s overdue: got %q, want %q", overdue, got, want)
		}
	}
}
