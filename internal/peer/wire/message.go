// Package wire owns the messages that nodes send each other. A link is
// authenticated, so a message's sender is always known. A message is never
// changed once it is sent.
package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/shard"
)

// A Message is the encoded form of a Subject, of News, or of both. Senders make one with About, or from News.
type Message struct {
	Status   *Status      `json:"status,omitempty"`
	Votes    []chain.Vote `json:"votes,omitempty"`
	Proposal *Proposal    `json:"proposal,omitempty"`
	Part     *Part        `json:"part,omitempty"`
	Bundle   *Bundle      `json:"bundle,omitempty"`
	// Shard is a piece of Part or Bundle, or else of Proposal's batch. Relay asks the receiver to pass it to all.
	Shard *shard.Shard `json:"shard,omitempty"`
	Relay bool         `json:"relay,omitempty"`
	// Run is the sender's own, for all. After names its run before, while that one is on its way, and CutAt is the height that it was cut at.
	Run   []byte       `json:"run,omitempty"`
	After *RunName     `json:"after,omitempty"`
	CutAt chain.Height `json:"cut_at,omitempty"`
	// Withdrawn are runs of the sender's that hold cancelled payments.
	Withdrawn []RunName `json:"withdrawn,omitempty"`
	// Checked is the names of runs that the sender has checked, for a coming proposer.
	Checked []byte `json:"checked,omitempty"`
	// WantRuns asks for runs, which come as Pulled. Lacks tells a proposer that runs it named did not come from their origins.
	WantRuns []RunName `json:"want_runs,omitempty"`
	Pulled   [][]byte  `json:"pulled,omitempty"`
	Lacks    []RunName `json:"lacks,omitempty"`
	// Payments are binary payments offered to a coming proposer, and Handed are those for their senders' owner.
	Payments []byte `json:"payments,omitempty"`
	Handed   []byte `json:"handed,omitempty"`
	// Notice says that Handed are only to take the place of their rivals, at any node.
	Notice bool    `json:"notice,omitempty"`
	Report *Report `json:"report,omitempty"`
	Want   *Want   `json:"want,omitempty"`
	// Refused is a Want that the sender will not answer, because it lacks the thing or has no room to read it.
	Refused *Want `json:"refused,omitempty"`
	// Unheard tells the receiver that nothing of its own is arriving.
	Unheard bool `json:"unheard,omitempty"`
	// Envelope is another's message, on its way to a validator that has no link to it.
	Envelope *Envelope `json:"envelope,omitempty"`
	// Bulletins are a collector's bundle. With Audiences, a bit for each, the sender asks for its own to be collected.
	Bulletins []Bulletin `json:"bulletins,omitempty"`
	Audiences uint16     `json:"audiences,omitempty"`
	// Ping is the sender's time, to be sent back as Pong.
	Ping chain.Time `json:"ping,omitempty"`
	Pong chain.Time `json:"pong,omitempty"`

	// These are for the tree of followers. Pushed is a new batch, and Posts are clients' binary payments on their way up.
	Plea      *Plea        `json:"plea,omitempty"`
	Place     *Place       `json:"place,omitempty"`
	Assurance *Assurance   `json:"assurance,omitempty"`
	Pushed    *chain.Batch `json:"pushed,omitempty"`
	Posts     []byte       `json:"posts,omitempty"`

	// AnchorNotice is the anchor's newest, for a peer that names the sender among its Sources.
	AnchorNotice *anchor.Notice `json:"anchor_notice,omitempty"`
	// Handovers are those of the anchor's key in the sender's log. They go to each new link, and to all at a change.
	Handovers []chain.Handover `json:"handovers,omitempty"`

	// The rest answer a Want. Valid also goes unasked to a coming proposer, and Entries go where AnchorNotice does.
	Summary      *anchor.Summary      `json:"summary,omitempty"`
	Entries      []anchor.Entry       `json:"entries,omitempty"`
	Commits      []chain.Certificate  `json:"commits,omitempty"`
	Valid        *chain.Certificate   `json:"valid,omitempty"`
	Headers      []chain.Header       `json:"headers,omitempty"`
	BatchHeaders []chain.BatchHeader  `json:"batch_headers,omitempty"`
	Batch        *chain.Batch         `json:"batch,omitempty"`
	Piece        *store.SnapshotPiece `json:"piece,omitempty"`
	Survey       *Survey              `json:"survey,omitempty"`
	Outline      *Outline             `json:"outline,omitempty"`
}

// An Outline is the oldest stretch that an archive has after a height, as in archive.Outline. It is empty if there is none.
type Outline struct {
	After    chain.Height   `json:"after"`
	Blocks   []chain.Header `json:"blocks,omitempty"`
	Anchored []anchor.Entry `json:"anchored,omitempty"`
}

// Status is how far a node has got. Peers pull what it has and they lack.
type Status struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	// Wish is the round that it wants to be in at the next height. It will cast no vote in an earlier one.
	Wish chain.Round `json:"wish,omitempty"`
	// Valid is one more than the round of its best prevote quorum at the next height, or 0.
	Valid         uint64 `json:"valid,omitempty"`
	Entries       uint64 `json:"entries"`
	Registrations uint64 `json:"regs"`
	// Sources are the peers that it asks to send it each new entry and notice of the anchor's.
	Sources []Tag `json:"sources,omitempty"`
	// Lag is how many milliseconds after its peers the anchor itself brings it an entry.
	Lag uint64 `json:"lag,omitempty"`
	// Oldest and Held bound the batches that it has checked and can serve.
	Oldest    uint64         `json:"oldest"`
	Held      uint64         `json:"held"`
	Snapshots []chain.Height `json:"snaps,omitempty"`
	Voting    bool           `json:"voting,omitempty"`
	// ForkBlock is the height at which Fork began, which a peer on a lower fork can't know.
	ForkBlock chain.Height `json:"fork_block,omitempty"`
	// SavedReset is the hash of the entry that opened Fork, from when that is on its disk and its log is fresh, until the fork block is anchored.
	SavedReset chain.Hash `json:"saved_reset,omitzero"`
	// Archived is the newest batch in its archive, if it keeps one.
	Archived uint64 `json:"archived,omitempty"`
	// SitsOut says that lost signatures, or its record, bar it from the next height, which a new fork would end.
	SitsOut bool `json:"out,omitempty"`
	// Replaying says that its ledger is still crossing stored batches, so it can't yet build on them.
	Replaying bool `json:"replaying,omitempty"`
	// Slow says that its disk or its cores do not keep up, so that others may pass over its turns and its senders.
	Slow bool `json:"slow,omitempty"`
	// Vouches are carried tips that it has on disk with all before them, and whose states it serves.
	Vouches []chain.BatchRef `json:"vouches,omitempty"`
	// Custody is set while it holds a carry of Fork that is not anchored.
	Custody *anchor.Custody `json:"custody,omitempty"`
	// Spreads says that it can do an owner's work: it is level with the chain, and has links to a quorum.
	Spreads bool `json:"spreads,omitempty"`
	// Cancelling asks that all payments go through their owners, since only those have been told of some voids.
	Cancelling bool `json:"cancelling,omitempty"`
	// VoidsMayWait has a validator that comes back wait for notices.
	VoidsMayWait bool `json:"voids,omitempty"`
	// VoidsSum spares that wait to one that holds the same voids. It is 0 unless the sender holds all that it knows of.
	VoidsSum uint64 `json:"voids_sum,omitempty"`
	// InTree says that it is a follower, which has no use for votes. Hidden says that its links are to its sentries.
	InTree bool `json:"in_tree,omitempty"`
	Hidden bool `json:"hidden,omitempty"`
	// Challenge asks every validator for an Assurance, on behalf of the sender's followers.
	Challenge chain.Hash `json:"challenge,omitzero"`
}

// A Proposal puts a block forward for one round.
type Proposal struct {
	Header chain.Header `json:"header"`
	Round  chain.Round  `json:"round"`
	// Batch and Shards describe the fresh batch of a first proposal.
	Batch  *chain.BatchHeader `json:"batch,omitempty"`
	Shards shard.Layout       `json:"shards"`
	// Parts, in place of Shards, are the steps that make the batch.
	Parts []shard.Layout `json:"parts,omitempty"`
	// Evidence is the prevote quorum of a re-proposal, or the target of a carry.
	Evidence  *chain.Certificate `json:"evidence,omitempty"`
	Signature chain.Signature    `json:"signature"`
}

// Vote returns the proposal as its proposer signed it.
func (p *Proposal) Vote() chain.Vote {
	var batch, evidence chain.Hash
	if p.Batch != nil {
		batch = p.Batch.ID()
	}
	if p.Evidence != nil {
		evidence = evidenceHash(p.Evidence)
	}
	shards := layoutHash(chain.Hash{}, p.Shards)
	for _, part := range p.Parts {
		shards = layoutHash(shards, part)
	}
	return chain.Vote{Signature: p.Signature, Ballot: chain.Ballot{
		Position: chain.Position{Fork: p.Header.Fork, Height: p.Header.Height, Round: p.Round, Step: chain.Propose},
		Value:    chain.Digest("kestrel/proposal/v1", []chain.Hash{p.Header.Hash(), batch, evidence, shards}),
	}}
}

// evidenceHash covers the signatures too. A node keeps the first copy of a proposal, so no relay may be able to spoil one.
func evidenceHash(c *chain.Certificate) chain.Hash {
	var signed []byte
	for _, signer := range c.Signers {
		signed = binary.BigEndian.AppendUint16(signed, signer)
	}
	for i := range c.Signatures {
		signed = append(signed, c.Signatures[i][:]...)
	}
	return chain.Digest("kestrel/evidence/v1", []chain.Hash{c.Ballot().Digest(chain.Hash{}), sha256.Sum256(signed)}, uint64(len(c.Signers)))
}

func layoutHash(before chain.Hash, l shard.Layout) chain.Hash {
	return chain.Digest("kestrel/layout/v1", []chain.Hash{before, l.Root}, uint64(l.Count), uint64(l.Size))
}

// A Report lists the sender's best certificates from forks below Fork.
type Report struct {
	Fork chain.Fork `json:"fork"`
	// One with no signatures is a claim. WantReport gets them whole.
	Orphans []chain.Certificate `json:"orphans"`
	// Partial means that the sender lost data, so it may have known of better ones.
	Partial bool `json:"partial,omitempty"`
	// Done means that the sender is still carrying, but knows of nothing more to carry.
	Done bool `json:"done,omitempty"`
	// Insists says that the first of Orphans is the sender's target, and that it holds batches on the way there.
	Insists bool `json:"insists,omitempty"`
	// Latest is the latest time at which the sender has saved a block.
	Latest chain.Time `json:"latest,omitempty"`
	// Owes says that the sender has payments to re-include, or awaits more.
	Owes bool `json:"owes,omitempty"`
	// Holds says that it has just kept other payments back, for those that it awaits.
	Holds bool `json:"holds,omitempty"`
	// Serves are the orphans that the new fork has parted from, and that the sender gives out for the fallback.
	Serves Span `json:"serves"`
	// Gaps are those that it lacks because it or a peer has deleted them as settled.
	Gaps []Gap `json:"gaps,omitempty"`
}

// A Gap is a batch and its ancestors down to a sequence number. Numbers alone would not tell two forks' orphans apart.
type Gap struct {
	Top  chain.Hash `json:"top"`
	From uint64     `json:"from"`
}

// A Span is a run of batches by their sequence numbers, with both ends included. The zero Span is empty.
type Span struct {
	From uint64 `json:"from,omitempty"`
	To   uint64 `json:"to,omitempty"`
}

// A Survey tells a starting node what it may have signed before.
type Survey struct {
	Challenge chain.Hash   `json:"challenge"`
	Fork      chain.Fork   `json:"fork"`
	Height    chain.Height `json:"height"`
	Valid     uint64       `json:"valid"`
	// Yours is the newest message that the sender holds from the asker.
	Yours *chain.Vote `json:"yours,omitempty"`
	// Recovering says that the sender has lost signatures, and Unconfirmed that it has yet to rule that out.
	Recovering  bool `json:"recovering,omitempty"`
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Handovers counts the replacements of the anchor's key that the sender knows of.
	Handovers int `json:"handovers,omitempty"`
}

// A Kind says what a Want asks for.
type Kind uint8

// The kinds, with the fields of Want that each uses.
const (
	WantEntries       Kind = iota + 1 // the anchor's log from index From
	WantCommits                       // commit certificates from height From up
	WantRound                         // the proposal and best prevote quorum at height From
	WantHeaders                       // Count blocks from height From down
	WantBatchHeaders                  // Count batch headers from ID down, whose number is From
	WantBatch                         // the batch ID, whose number is From; with Count, its body may come shorter, packed for so many anchored accounts
	WantPiece                         // piece Count of the snapshot at height From, or with no From of the state after batch ID
	WantReport                        // the sender's Report, with its certificates whole
	WantSurvey                        // a Survey for the challenge ID
	WantOrphan                        // the batch ID, for the fallback
	WantOrphanHeaders                 // batch headers from ID down, for the fallback
	WantOutline                       // the archive's Outline after height From
)

// A Want asks a peer for something. The peer answers it, from its archive if need be, or refuses it.
type Want struct {
	Kind  Kind       `json:"kind"`
	From  uint64     `json:"from,omitempty"`
	Count uint64     `json:"count,omitempty"`
	ID    chain.Hash `json:"id"`
}
