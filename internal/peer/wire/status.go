package wire

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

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
	// Calls says that a payment waits although the next height rests, so that every validator owes a pulse.
	Calls bool `json:"calls,omitempty"`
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
	// Slow says that its disk or its cores do not keep up, or that it is on probation, so that others may pass over its turns and its senders.
	Slow bool `json:"slow,omitempty"`
	// Turns is its word on who proposes first at the coming heights.
	Turns Turns `json:"turns,omitzero"`
	// Failing says that its disk is full or its work hangs, so that no coming set may count on its vote.
	Failing bool `json:"failing,omitempty"`
	// Swamped says that work is queueing for its cores, so that others hold back the payments that can wait.
	Swamped bool `json:"swamped,omitempty"`
	// Speed is how many entries it executes and stores in a second, or 0 if it does not know. Proposers fit their batches to a quorum's.
	Speed uint64 `json:"speed,omitempty"`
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
	// Spared are the tracks that a collector brings it. Stamp orders statuses that come by different ways, where there are collectors.
	Spared Tracks `json:"spared,omitempty"`
	Stamp  Stamp  `json:"stamp,omitempty"`
}
