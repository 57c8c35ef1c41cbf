package httpapi

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/release"
	"harbor.example/kestrel/internal/replica"
)

// A console watches the node's own health, and reports on that and on the validators.
type console struct {
	*backend
	uptimes   atomic.Pointer[map[chain.Key]Uptime]
	last      lastOverview
	lastGroup lastGroup
}

// An Overview answers GET /v1/overview. Its times are Unix milliseconds, or 0 if there is none.
type Overview struct {
	replica.Status
	ChainID chain.Hash `json:"chain_id"`
	Name    string     `json:"name"`
	// Release is this node's build, and OtherRelease says that a peer keeps refusing its protocol.
	Release      string `json:"release"`
	OtherRelease bool   `json:"other_release"`
	// KeyRetired says that the node's copy of the anchor's log ends under a key that has been replaced.
	KeyRetired bool `json:"key_retired,omitempty"`
	// Node is this node's key.
	Node chain.Key `json:"node"`
	// Now is this node's clock, to count down to a deadline by.
	Now           chain.Time `json:"now"`
	BlockInterval int64      `json:"block_interval_ms"`
	EpochLength   int64      `json:"epoch_ms"`
	// HeadTime is when this node's newest block reached its clients, or else when it started.
	// While its ledger is behind, it is when the block after the newest known fell due.
	HeadTime chain.Time `json:"head_time"`
	// FirstHeight is the lowest block that the node still has.
	FirstHeight chain.Height `json:"first_height"`
	// VotingStake is that of the validators which /v1/validators shows as voting, and OwnVotesSeen says that this node is one.
	VotingStake  chain.Stake `json:"voting_stake"`
	OwnVotesSeen bool        `json:"own_votes_seen"`
	// UnseenStake is that of the hidden validators which a follower can't tell to be voting or not.
	UnseenStake chain.Stake `json:"unseen_stake"`
	// newlyVital says that blocks would stop without some validator that could be spared if all were voting.
	newlyVital bool
	// PendingPayments are this node's clients', and in no block yet.
	PendingPayments int `json:"pending_payments"`
	// PoolFull says that the node refuses payments because too many wait.
	PoolFull bool `json:"pool_full"`
	// PaymentWait is the longest that a sampled payment has been able to pay, and NewAccountWait the same for those that open an account.
	PaymentWait    int64 `json:"payment_wait_ms"`
	NewAccountWait int64 `json:"new_account_wait_ms"`
	// UnanchoredPayments is what a reset would roll back now.
	UnanchoredPayments uint64 `json:"unanchored_payments"`
	// OrphanedPayments are in batches that a reset discarded and no fork has carried.
	OrphanedPayments uint64         `json:"orphaned_payments"`
	LastReset        *api.PastReset `json:"last_reset,omitempty"`
	// Evidence counts the cases seen, of which /v1/evidence keeps the newest. NewEvidence says that some are not acknowledged.
	Evidence    int  `json:"evidence"`
	NewEvidence bool `json:"new_evidence"`
	// accused are the keys in the cases that are not.
	accused []chain.Key
	// seatAcknowledged says that the operator knows of any LostSeat.
	seatAcknowledged bool
	// CheckpointTime is when the anchor last accepted a proof, or else when its log began.
	CheckpointTime chain.Time `json:"checkpoint_time"`
	// Standstill says how near the chain is to closing, until it has Closed.
	Standstill api.Standstill `json:"standstill,omitzero"`
	Closed     *api.Closed    `json:"closed,omitempty"`
	// FinalDue is when the anchor accepted the first block that is not final here.
	FinalDue chain.Time `json:"final_due"`
	// AnchorHeard is when the anchor last answered this node itself, or else when the node started.
	AnchorHeard chain.Time `json:"anchor_heard"`
	// AnchorLead is how far the anchor's clock was ahead of this machine's at its last answer, to within a second.
	AnchorLead int64 `json:"anchor_lead_ms"`
	// UnlistedMembers are those of the anchor that the node has no URL for, if it has too few.
	UnlistedMembers []string `json:"unlisted_members,omitempty"`
	// EntriesBehind is how many more of the anchor's entries its peers have read.
	EntriesBehind uint64 `json:"entries_behind"`
	// KeyInUse is a peer's word that it hears another process with this key.
	KeyInUse bool `json:"key_in_use"`
	// Signer is nil if the node has its own key.
	Signer *SignerStatus `json:"signer,omitempty"`
	// SentriesDown are the sentries of a hidden node that it has no link to.
	SentriesDown []chain.Key `json:"sentries_down,omitempty"`
	// LastFailure is when a call last got 500.
	LastFailure  chain.Time   `json:"last_failure"`
	IndexDamaged bool         `json:"index_damaged"`
	Memory       MemoryStatus `json:"memory"`
	API          APIStatus    `json:"api"`
	// CertificateEnds is 0 unless the API serves TLS.
	CertificateEnds    chain.Time `json:"certificate_ends,omitempty"`
	certificateOverdue bool
	refusedFiles       error
	Archive            *ArchiveStatus `json:"archive,omitempty"`
	Warnings           []Warning      `json:"warnings"`
}

// overviewAge is how long a look is reused, so that no number of readers can keep the loop busy.
const overviewAge = 100 * time.Millisecond

// A look is what the node saw of itself at one moment.
type look struct {
	overview   Overview
	validators Validators
	rules      api.Rules
}

type lastOverview struct {
	mu sync.Mutex
	look
	// A look is as old as its beginning, since the process may be frozen in the middle.
	begun time.Time
}

func (con *console) getOverview(c *call) error {
	overview, err := con.overview(c.r.Context())
	if err != nil {
		return err
	}
	return c.answer(func() (any, error) { return overview, nil })
}

// overview returns the node's state and its warnings.
func (con *console) overview(ctx context.Context) (Overview, error) {
	seen, err := con.look(ctx)
	o := seen.overview
	o.CutOff, o.KeyInUse = con.summary().CutOff, con.Contact.keyInUse.Load()
	o.LastFailure, o.IndexDamaged = chain.Time(con.vitals.failed.Load()), con.vitals.damaged.Load()
	o.Memory, o.Archive, o.API = con.memoryStatus(), con.archiveStatus(), con.apiStatus()
	if con.Certificate != nil {
		c := con.Certificate()
		o.CertificateEnds, o.certificateOverdue = c.Ends, c.Overdue
	}
	if con.RefusedFiles != nil {
		o.refusedFiles = con.RefusedFiles()
	}
	o.KeyRetired = con.Contact.KeyRetired()
	o.Release, o.OtherRelease = release.Version(), con.Contact.otherRelease.Load()
	o.PoolFull, o.PaymentWait, o.NewAccountWait = con.Pool.Full(), con.vitals.paymentWait.Load(), con.vitals.newAccountWait.Load()
	// The warnings are as of the look, or they could disagree with its count of the votes.
	o.Warnings = o.Warn()
	o.Now = chain.TimeOf(time.Now())
	return o, err
}

func (con *console) look(ctx context.Context) (look, error) {
	last, asked := &con.last, time.Now()
	last.mu.Lock()
	defer last.mu.Unlock()
	if asked.Sub(last.begun) < overviewAge {
		return last.look, nil
	}
	begun, summary := time.Now(), con.summary()
	o := Overview{
		ChainID: con.chainID, Name: con.Genesis.Name, Node: con.Key, Signer: con.Contact.Signer(), Now: chain.TimeOf(time.Now()),
		FirstHeight: summary.FirstHeight, PendingPayments: con.History.Pending(), OrphanedPayments: summary.Orphaned,
		HeadTime: chain.Time(con.vitals.head.Load()), AnchorHeard: chain.Time(con.Contact.anchorHeard.Load()), AnchorLead: con.Contact.anchorLead.Load(),
	}
	var voters []replica.Voter
	var candidates []replica.Candidate
	var rules api.Rules
	err := con.OnLoop(ctx, func(r Replica) {
		rules = remote.DescribeRules(r.AnchorLog())
		o.BlockInterval, o.EpochLength = r.AnchorLog().Rules().BlockInterval.Milliseconds(), r.AnchorLog().EpochLength().Milliseconds()
		o.Status, voters, candidates, o.EntriesBehind = r.Status(), r.Validators(), r.Candidates(), r.EntriesBehind()
		o.CheckpointTime, o.FinalDue = proofTimes(r.AnchorLog(), summary.FinalHeight)
		o.Standstill, o.Closed = r.AnchorLog().Standstill(), r.AnchorLog().Closed()
		o.UnlistedMembers = unlistedMembers(r.AnchorLog(), con.AnchorURL)
	})
	if err != nil {
		return look{}, errStopping
	}
	// The replica was asked before its step, and only that finds out whether the process has slept.
	o.Ready = o.Ready && summary.Ready && con.summary().Ready
	o.UnanchoredPayments, o.Counters.Payments = con.History.PaymentsAbove(o.Checkpoint.Height), summary.Payments
	if o.HeadHeight > o.Height { // that this node's ledger stands still says nothing of the chain
		o.HeadTime = max(o.HeadTime, o.Now.Add(-o.Overdue))
	}
	// History gives the receipts, and takes blocks in after the replica announces them.
	o.Height, o.FinalHeight = min(o.Height, summary.Height), min(o.FinalHeight, summary.FinalHeight)
	if summary.Fork < o.Fork {
		o.Height = o.FinalHeight
	}
	o.SentriesDown = slices.DeleteFunc(slices.Clone(con.Sentries), func(sentry chain.Key) bool { return slices.Contains(o.Linked, sentry) })
	if o.Height == 0 && o.Now < con.Genesis.Time {
		o.Waiting = "the genesis time, " + time.UnixMilli(int64(con.Genesis.Time)).UTC().Format(time.RFC3339)
	}
	if resets := con.History.Incidents.Resets(); len(resets) > 0 {
		o.LastReset = &resets[len(resets)-1]
	}
	o.Evidence = con.History.Incidents.Cases()
	con.noteAcknowledged(&o, &last.overview)
	validators := o.countVotes(voters)
	validators.Candidates = candidates
	last.look, last.begun = look{o, validators, rules}, begun
	return last.look, nil
}

// proofTimes returns an overview's CheckpointTime and FinalDue.
func proofTimes(log *anchor.Log, final chain.Height) (last, due chain.Time) {
	// So many proofs take far longer than finalDelay, and a node that is catching up need not walk the whole log.
	const enough = 1000
	proofs := 0
	for i, entry := range slices.Backward(log.Entries(0, int(log.Len()))) {
		if last == 0 && (entry.Proof != nil || i == 0) {
			last = entry.Time
		}
		if entry.Proof == nil {
			continue
		}
		proofs++
		if entry.Proof.Height <= final || proofs > enough {
			break
		}
		due = entry.Time
	}
	return last, due
}

// getReadiness tells a balancer whether to send clients here.
func (con *console) getReadiness(c *call) error {
	overview, err := con.overview(c.r.Context())
	if err != nil {
		return err
	}
	lines := []string{"ok"}
	for _, warning := range overview.Warnings {
		if warning.Unfit {
			return api.Refuse(api.CodeNotReady, "%s: %s", warning.Code, warning.Message)
		}
		lines = append(lines, "warning "+warning.Code+": "+warning.Message)
	}
	return c.send("text/plain; charset=utf-8", []byte(strings.Join(lines, "\n")+"\n"))
}

func (con *console) getResets(c *call) error {
	return c.answer(func() (any, error) { return api.Resets{Resets: con.History.Incidents.Resets()}, nil })
}

func (con *console) getEvidence(c *call) error {
	return c.answer(func() (any, error) { return api.Evidence{Evidence: con.History.Incidents.Evidence()}, nil })
}
