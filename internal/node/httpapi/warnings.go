package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/replica"
)

// A Warning is something that an operator should act on. Each code has a section in the runbook.
type Warning struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	// Unfit says that the fault is this node's alone, and that clients are better served by another, or that the node is still starting.
	// A fault of the whole chain never is, or a balancer would drop every node and stop even the reads.
	Unfit bool `json:"unfit"`
}

const (
	// anchorSilence allows for a node's view of the anchor being 4 s late.
	anchorSilence = 6 * time.Second
	// clockSlack is the most that two clocks may differ before an epoch would seem late.
	clockSlack = 5 * time.Second
	// proofSilence allows for that, and for a few missed turns of the provers. There is nothing to prove between two blocks.
	proofSilence = 12 * time.Second
	// linkSilence outlasts two of the reader's long polls.
	linkSilence = 12 * time.Second
	// finalDelay is how long the ledger may take over an anchored block. After an outage, one proof can cover millions of payments.
	finalDelay = 30 * time.Second
	// anchoringDelay is how far the checkpoint may trail the head while proofs are landing.
	anchoringDelay = time.Minute
	// failureMemory outlasts several scrapes, since only a client's call shows that reads fail.
	failureMemory = 5 * time.Minute
)

const (
	diskLow       = "disk_low"
	acknowledging = "run kestrel status --home DIR --acknowledge"
)

// WarningCodes lists every code that a warning can have.
func WarningCodes() (codes []string) {
	(&Overview{Signer: new(SignerStatus)}).judge(func(_ bool, w Warning) { codes = append(codes, w.Code) })
	return codes
}

// Warn returns the warnings that follow from an overview, as of its Now. It is the one judgement
// of health: `kestrel status --check`, /readyz, the live page and the alerts all go by it.
func (o *Overview) Warn() []Warning { return failuresOf(o.judge) }

func failuresOf(judge func(verdict)) []Warning {
	found := []Warning{}
	judge(func(failing bool, w Warning) {
		if failing {
			found = append(found, w)
		}
	})
	return found
}

// A verdict is told of each check, whether or not it fails.
type verdict func(failing bool, w Warning)

func (v verdict) warn(failing bool, code, format string, args ...any) {
	v.warnUnfit(failing, false, code, format, args...)
}

func (v verdict) warnUnfit(failing, unfit bool, code, format string, args ...any) {
	v(failing, Warning{code, fmt.Sprintf(format, args...), unfit})
}

func (o *Overview) judge(v verdict) {
	lead := time.Duration(o.AnchorLead) * time.Millisecond
	differ := lead.Abs() > clockSlack
	v.warn(differ, "clocks_differ", "The anchor's clock is %+.0f s from this machine's. Set whichever is wrong.", lead.Seconds())
	if differ {
		o = o.onOwnClock(lead)
	}
	if o.judgeClosing(v) {
		return
	}
	o.judgeAnchoring(v)
	o.judgeNode(v)
	o.judgeArchive(v)
	o.judgeVoting(v)
	o.judgeSeat(v)
	o.judgePayments(v)
}

// onOwnClock returns a copy with the anchor's times on this machine's clock. Otherwise a slow anchor
// would seem down and take every node out of its balancer, and a fast one would hide an outage.
func (o *Overview) onOwnClock(lead time.Duration) *Overview {
	own := *o
	for _, t := range []*chain.Time{&own.EpochEnds, &own.Deadline, &own.CheckpointTime, &own.FinalDue} {
		if *t != 0 {
			*t = t.Add(-lead)
		}
	}
	return &own
}

func (o *Overview) since(t chain.Time) time.Duration { return o.Now.Sub(t).Round(time.Second) }

// older reports whether a time is known, and more than so long ago.
func (o *Overview) older(t chain.Time, age time.Duration) bool { return t != 0 && o.since(t) > age }

func (o *Overview) proofsStalled() bool {
	return o.older(o.CheckpointTime, proofSilence+o.blockInterval())
}

// anchorUnreachable leaves the blame with a signer that is down, since a poll needs its signature.
func (o *Overview) anchorUnreachable() bool {
	return o.older(o.AnchorHeard, linkSilence) && (o.Signer == nil || o.Signer.Failure == "" || o.Signer.Standby)
}

// resetStage says what a reset has still to do, if anything. Until then, only the old set may know of a committed payment.
func (o *Overview) resetStage() string {
	switch {
	case o.Checkpoint.Fork < o.Fork:
		return "is not anchored yet"
	case o.Carry != nil:
		return "is still carrying the payments of the discarded blocks"
	case o.Reincluding:
		return "is still re-including the payments of the discarded blocks"
	}
	return ""
}

func (o *Overview) judgeAnchoring(v verdict) {
	// A healthy cluster anchors a registration in seconds, but it may have come at the very end of its own epoch.
	epoch := time.Duration(o.EpochLength) * time.Millisecond
	outlived := o.Deadline <= o.EpochEnds && o.Deadline.Sub(o.Now) <= epoch-min(proofSilence, epoch/2)
	late := o.Deadline != 0 && (o.proofsStalled() || outlived)
	when := fmt.Sprintf("in %s", max(0, -o.since(o.Deadline)))
	if o.Now > o.Deadline {
		when = "as soon as the anchor ends the epoch"
	}
	v.warn(o.resetStage() != "", "resetting", "A reset is under way: fork %d %s.", o.Fork, o.resetStage())
	v.warn(late, "deadline_near",
		"A reset is coming %s, unless a proof anchors the waiting registrations first. It would roll back every block after %d.",
		when, o.Checkpoint.Height)
	v.warn(o.AnchorFault != "", "anchor_fault", "The node does not believe the anchor: %s.", o.AnchorFault)
	silent, sign := o.anchorUnreachable() && o.proofsStalled(), "no peer has brought any either"
	if o.older(o.EpochEnds, anchorSilence) {
		silent, sign = true, fmt.Sprintf("epoch %d was due to end %s ago", o.Epoch, o.since(o.EpochEnds))
	}
	v.warn(o.AnchorFault == "" && silent, "anchor_silent", "The anchor is down, or its news doesn't reach this node: %s.", sign)
	v.warn(len(o.UnlistedMembers) > 0, "anchor_list_short",
		"The node would lose the anchor if the members in its anchor.url failed. Add the URLs of %s there.", strings.Join(o.UnlistedMembers, ", "))
	v.warn(o.proofsStalled(), "not_anchoring",
		"Nothing is becoming final: the last proof that this node knows of was accepted %s ago.", o.since(o.CheckpointTime))
	v.warn(!o.proofsStalled() && o.UnanchoredBlocks() > o.blocksIn(anchoringDelay), "anchoring_behind",
		"Proofs are landing, but %d blocks are not anchored yet.", o.UnanchoredBlocks())
}

func (o *Overview) judgeNode(v verdict) {
	v.warn(o.KeyRetired, "key_retired",
		"The anchor's key has been replaced, and this node's log lacks the hand-over. It answers again once a URL in its anchor.url leads to a member with the new key. If anchor.key is set, check it too.")
	v.warnUnfit(o.Waiting != "" || !o.Ready, !o.Ready || o.Rejoining, "waiting", "The node is waiting for %s.", o.waitingFor())
	// One peer may lie, so its word only explains why a node has too few links.
	v.warn(o.KeyInUse && (!o.Ready || o.CutOff), "key_in_use",
		"Peers refuse this node, because another process is running with its key. Stop one of the two.")
	v.warn(o.OtherRelease && (!o.Ready || o.VotingStake < quorumOf(o.TotalStake)), "other_release",
		"Some peers run a release that can't link to this node's, which is %s. Upgrade whichever is older.", o.Release)
	v.warn(len(o.SentriesDown) > 0, "sentry_down", "The node has no link to its sentry %s. It can't vote once it has lost them all.", shortKeys(o.SentriesDown))
	v.warnUnfit(o.CutOff, true, "cut_off", "The node is cut off from over two-thirds of the stake, or from a quorum and the anchor, and is sending its clients elsewhere.")
	v.warn(o.anchorUnreachable(), "anchor_unreachable",
		"The node has not reached the anchor for %s, so it can't send proofs, and could not restart. Its log has the cause.", o.since(o.AnchorHeard))
	v.warnUnfit(o.older(o.FinalDue, finalDelay) || (o.proofsStalled() && o.EntriesBehind > entriesInFlight), true, "final_behind",
		"Blocks after %d were anchored long ago, and are not final at this node.", o.FinalHeight)
	// An outage of the provers fills every node's disk at once, so this leaves the node in a balancer.
	v.warn(o.Disk.Shedding || o.Disk.Paused || o.Disk.Full, diskLow,
		"The disk has only %d MB free. The node deletes old history to make room, and takes no payments below %d MB.", o.Disk.Free/1e6, o.Disk.Needed/1e6)
	v.warn(o.Disk.Damaged, "ledger_damaged",
		"The ledger's files are damaged, and the node could not mend them yet. Free some space before you stop it, or it must fetch the ledger again. If it could not load them, a restart reads them again.")
	v.warn(o.Disk.ArchiveAwaited, "archive_awaited",
		"An archive lacks blocks that take over half of the room that this node has for them. Bring it back, or name this node in its archive.sources, before the oldest go.")
	v.warn(o.Memory.low(), "memory_low",
		"The ledger takes %d MB, and the node may use only %d MB. Give it more memory, since it opens no accounts once that runs short.", o.Memory.Ledger/1e6, o.Memory.Limit/1e6)
	v.warn(o.certificateOverdue, "certificate_ending", "The API's certificate ends at %s, and has not been renewed. Clients that connect after that will refuse it.",
		time.UnixMilli(int64(o.CertificateEnds)).UTC().Format(time.RFC3339))
	v.warn(o.refusedFiles != nil, "files_refused", "The node can't use its changed API keys or TLS files, so it goes by the earlier ones, and may not start again. Its log has the cause.")
	v.warnUnfit(o.IndexDamaged, true, "index_damaged", "The receipt index is damaged, so some reads fail. The node starts afresh to rebuild it. Check its disk.")
	v.warn(o.LastFailure != 0 && !o.older(o.LastFailure, failureMemory), "reads_failing",
		"The node answered a call with 500, %s ago. Its log has the cause.", o.since(o.LastFailure))
}

func shortKeys(keys []chain.Key) string {
	short := make([]string, len(keys))
	for i, key := range keys {
		short[i] = fmt.Sprintf("%.12s", key)
	}
	return strings.Join(short, " or ")
}

// entriesInFlight is how many entries of the anchor's log some peers may have read first, with nothing wrong.
const entriesInFlight = 4

func (o *Overview) waitingFor() string {
	if o.Waiting == "" {
		return "its receipt index to catch up"
	}
	return o.Waiting
}

func (o *Overview) judgeVoting(v verdict) {
	quorum := o.VotingStake >= quorumOf(o.TotalStake)
	v.warn(o.older(o.HeadTime, o.blockSilence()), "no_blocks", "No block has committed for %s.", o.since(o.HeadTime))
	v.warn(!quorum, "no_quorum", "No quorum in sight: a stake of %d out of %d is voting on fork %d.", o.VotingStake, o.TotalStake, o.Fork)
	v.warn(quorum && (o.newlyVital || o.TotalStake-o.VotingStake-o.UnseenStake > o.TotalStake/4), "quorum_at_risk",
		"Only a stake of %d out of %d is voting. Blocks stop if more than %d of it fails.", o.VotingStake, o.TotalStake, o.VotingStake-quorumOf(o.TotalStake))
	v.warn(o.Stake > 0 && !o.OwnVotesSeen, "not_voting", "The node is in the set with a stake of %d, and is not voting.", o.Stake)
	v.warn(o.StillNeeded, "still_needed",
		"The node has left the set, but may hold payments that the validators lack. Keep it running until this warning ends.")
	o.judgeSigner(v)
	v.warn(o.SignerFault != "", "signer_fault", "The signing record is at fault: %s.", o.SignerFault)
	culprit := "A validator has signed twice"
	if slices.Contains(o.accused, o.Node) {
		culprit = "This node's own key has signed twice, so another process may have it"
	} else if len(o.accused) > 0 {
		culprit += fmt.Sprintf(", most lately %.12s", o.accused[len(o.accused)-1])
	}
	v.warn(o.NewEvidence, "double_signing", "%s. Cases on record: %d. Once that is dealt with, %s.", culprit, o.Evidence, acknowledging)
}

// judgeSeat waits for the node to be ready, since the log that it has read until then may be old.
func (o *Overview) judgeSeat(v verdict) {
	news := o.Ready && !o.seatAcknowledged
	v.warn(news && o.LostSeat == replica.Unseated, "unseated",
		"This node's key has stake, and has no seat in the coming set, since larger stakes fill it. Register more, or 0 to leave. To wait in line, %s.", acknowledging)
	v.warn(news && o.LostSeat == replica.Removed, "removed",
		"The anchor's operator has removed this node's key for good. To go on as a follower, %s.", acknowledging)
	v.warn(o.Ready && o.Suspended != "", "suspended",
		"This node's key is suspended, since %s. %s", o.Suspended.Meaning(), o.wayBack())
}

func (o *Overview) wayBack() string {
	if o.Suspended == anchor.SignedTwice {
		return "That is for good, so leave, and join with a new key."
	}
	return "It comes back by itself once the node has been able to vote for 30 s."
}

// judgePayments is silent while blocks have stopped, since that has a warning of its own and explains the rest.
func (o *Overview) judgePayments(v verdict) {
	moving := !o.older(o.HeadTime, o.blockSilence())
	wait, toOpen := time.Duration(o.PaymentWait)*time.Millisecond, time.Duration(o.NewAccountWait)*time.Millisecond
	sign := fmt.Sprintf("some that could pay have waited %s", wait.Round(time.Second))
	if o.PoolFull {
		sign = "the node is full and refuses more"
	}
	v.warn(moving && (o.PoolFull || wait > o.blockSilence()), "payments_slow", "Blocks take fewer payments than are sent: %d are pending here, and %s.", o.PendingPayments, sign)
	v.warn(moving && toOpen > o.blockSilence(), "new_accounts_wait",
		"Payments to new accounts have waited %s. The chain rations new accounts after a burst of them.", toOpen.Round(time.Second))
}

// UnanchoredBlocks returns how many of the announced blocks a reset would discard now.
func (o *Overview) UnanchoredBlocks() uint64 {
	return uint64(max(o.Height, o.Checkpoint.Height) - o.Checkpoint.Height)
}

func (o *Overview) blockInterval() time.Duration {
	return time.Duration(o.BlockInterval) * time.Millisecond
}

// blocksIn returns how many blocks a span holds at the present pace, but never so few that one slow block would matter.
func (o *Overview) blocksIn(span time.Duration) uint64 {
	const fewest = 10
	return max(min(o.Tempo.In(span), uint64(span/max(o.blockInterval(), time.Millisecond))), fewest)
}

// blockSilence is how long a block may take, with a few failed rounds, before the chain counts as stopped.
func (o *Overview) blockSilence() time.Duration { return 9*time.Second + o.blockInterval() }
