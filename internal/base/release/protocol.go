package release

import (
	"fmt"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

// A Protocol is one version of all that processes send one another or store. A quorum switches each on in the anchor's log.
type Protocol uint64

// Each change that an earlier build would misread has a constant here, which is the version that brings it. Code reads
// both forms, and makes the new one only if the anchor's log Allows that constant. See docs/upgrading.md.
const (
	// FirstProtocol is on until the log names another. No earlier one could run beside its successor.
	FirstProtocol Protocol = chain.FirstProtocol
	// SnapshotsOfChanges are stored in place of whole ones.
	SnapshotsOfChanges Protocol = 6
	// Echoes lets a validator ask the anchor to log its challenge.
	Echoes Protocol = 6
	// Escrow brings the rules escrow and max_outflow, and with them deposits and claims.
	Escrow Protocol = 6
	// PackedArchiveIndex lets an archive store its index in fewer bytes.
	PackedArchiveIndex Protocol = 6
	// NoVoidsMark lets a signing record say that its node holds no void.
	NoVoidsMark Protocol = 6
	// Yielding lets a covered payment fail, if a later one of its sender's in the batch needs the money.
	Yielding Protocol = 7
	// Overtaking lets a change of the ledger's rules begin ahead of earlier ones that have later dates.
	Overtaking Protocol = 7
	// Refusals lets the anchor refuse a deposit for good. An earlier build would credit a late copy.
	Refusals Protocol = 7
	// StandIns lets a newer rival take the place of a payment in a run.
	StandIns Protocol = 8
	// Transactions may be sent, and may enter batches.
	Transactions Protocol = 8
	// Replays bring revoked payments back by arrears that the ledger keeps.
	Replays Protocol = 8
	// Accusations tell a validator that its key has signed twice.
	Accusations Protocol = 8
	// Standbys may say in a hello that they have taken over.
	Standbys Protocol = 8
	// Tracks take messages for all validators by way of near collectors.
	Tracks Protocol = 8
	// Rests let a proposer wait for payments after an empty batch. An earlier build would take it for hung.
	Rests Protocol = 8
	// Pulses let validators give up on a silent one sooner than an earlier build sends a heartbeat.
	Pulses Protocol = 8
	// Deputies take the first turns that slower validators cede.
	Deputies Protocol = 8
	// KeptCommits let a validator's saved commit stand in for a plain notice.
	KeptCommits Protocol = 8
	// Lines lead from each validator to each member of the anchor. With them a follower may publish before its leader.
	Lines Protocol = 8
	// Suspensions let the anchor suspend silent validators, and rescue a chain that has no quorum left.
	Suspensions Protocol = 8
	// Closings end a chain whose money has stood still, and let the anchor pay out its escrow. Forced withdrawals come with them.
	Closings Protocol = 8
	// Horizons keep a signer near the chain that its node has shown it. An earlier build's node shows none, and would be refused.
	Horizons Protocol = 9
	// ReturningHolders resume a replay's pause, and the ledger keeps a fork's arrears for as long as they are open.
	ReturningHolders Protocol = 9
	// WaryForcing lets a forced withdrawal say that it fails if a dated order or a plain payment may have had its ID.
	WaryForcing Protocol = 9
	// StrictBatches keep out of fresh batches a payee's order of several steps, and grants and holds beyond an account's cap.
	// With them a ration of openings counts only accounts.
	StrictBatches Protocol = 9
	// FinalConversions keep a key's orders out of fresh batches until its conversion is final.
	FinalConversions Protocol = 9
	// SharedSpans let a node ask its peers for old spans of the table of orders. An earlier build would complain of the request.
	SharedSpans Protocol = 9
	// QueuedOrphans lets a node ask a peer for hundreds of small orphans at once. An earlier build would refuse most.
	QueuedOrphans Protocol = 9
	// Intents let voters make an instalment while its proposer does.
	Intents Protocol = 9
	// Reaches let a roll call doubt members that have no note of the log's length. An earlier build keeps none.
	Reaches Protocol = 9

	newest Protocol = 9
)

// ahead lets the linker make a stand-in for the next release, to rehearse an upgrade with.
var ahead = "0"

var spoken = newest + Protocol(must.Get(strconv.ParseUint(ahead, 10, 8)))

// Newest returns the latest version that this build speaks.
func Newest() Protocol { return spoken }

// Oldest returns the earliest version of a build whose latest is p.
func (p Protocol) Oldest() Protocol {
	if p <= newest {
		return FirstProtocol // released homes are on it, and must open
	}
	return p - 1
}

// Name is what TLS calls the version on one kind of link.
func (p Protocol) Name(link string) string { return fmt.Sprintf("%s/%d", link, p) }

// Offers names the versions that a build whose latest is p speaks, the latest first.
func (p Protocol) Offers(link string) (names []string) {
	for version := p; version >= p.Oldest(); version-- {
		names = append(names, version.Name(link))
	}
	return names
}

// CheckReaches returns an error if a build whose latest is p no longer has the version that is on.
func (p Protocol) CheckReaches(on Protocol) error {
	if on < p.Oldest() {
		return fmt.Errorf("this build is too new: it speaks protocols %d and %d, and the chain is on %d; go back to the release before, and switch version %[1]d on first", p.Oldest(), p, on)
	}
	return nil
}

// A Build is what a process tells others that it runs.
type Build struct {
	Release string `json:"release"`
	// Protocol is the latest that it speaks.
	Protocol Protocol `json:"protocol"`
}

// Running returns this process's.
func Running() Build { return Build{Version(), Newest()} }
