// Package remote owns the anchor as others see it: the shapes of its HTTP API,
// and the client that nodes, wallets and tools call it with.
package remote

import (
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

const (
	// MaxRegistrations is the most registrations that one request may hold.
	MaxRegistrations = 1000
	// MaxPage is the most entries in one answer.
	MaxPage = 2048
	// MaxPageBytes fits a full page, and the summary of as many keys as can have stake.
	MaxPageBytes = 64 << 20
	// MaxWait is the longest that a read of the log may wait for a new entry.
	MaxWait = time.Minute
	// PollLife is how long a poll shows that its node is up.
	PollLife = PollWait + 2*time.Second
	// TransferTimeout bounds the reading of a request and the writing of an answer.
	TransferTimeout = 30 * time.Second

	// TokenHeader holds the token, or a signature by it, when a proxy's password takes Authorization.
	TokenHeader = "Kestrel-Token"

	// JSONType and CBORType name the two encodings that the anchor speaks.
	JSONType = "application/json"
	CBORType = "application/cbor"
)

// Status answers GET /v1/status. It is unsigned and never lagged: it is for
// people and test rigs, and nodes act only on the log.
type Status struct {
	ChainID       chain.Hash `json:"chain_id"`
	Key           chain.Key  `json:"key"`
	Time          chain.Time `json:"time"`
	Entries       uint64     `json:"entries"`
	Epoch         uint64     `json:"epoch"`
	EpochEnds     chain.Time `json:"epoch_ends"`
	Fork          chain.Fork `json:"fork"`
	Checkpoint    Checkpoint `json:"checkpoint"`
	Registrations Counts     `json:"registrations"`
	// NextDeadline is when the fork will next rise unless a proof comes first,
	// or 0 if nothing that is posted could raise it.
	NextDeadline chain.Time `json:"next_deadline,omitempty"`
	HoldProofs   bool       `json:"hold_proofs"`
	// Waiting says why the anchor signs nothing yet. The rest may be out of date until it is empty.
	Waiting string `json:"waiting,omitempty"`
	// Stalled says why good proofs are not logged.
	Stalled string `json:"stalled,omitempty"`
	// Standstill says how near the chain is to closing, until it has Closed.
	Standstill api.Standstill `json:"standstill,omitzero"`
	Closed     *api.Closed    `json:"closed,omitempty"`
	// Release is the anchor's build.
	Release string `json:"release,omitempty"`
	// Damage names an old file of the log that is missing or damaged.
	Damage string `json:"damage,omitempty"`
	// TokenRevoked says that the operator's token in the anchor's home has been replaced, so that no token is accepted.
	TokenRevoked bool `json:"token_revoked,omitempty"`
	// Handovers lead from FirstKey, which is that of genesis, to Key.
	FirstKey  chain.Key        `json:"first_key,omitzero"`
	Handovers []chain.Handover `json:"handovers,omitempty"`
	// HeardMS is the age of the oldest word that Group has of a member in touch.
	HeardMS int64 `json:"heard_ms,omitempty"`
	// Group is missing from a release that has no members.
	Group *api.AnchorGroup `json:"group,omitempty"`
}

// Checkpoint names the last anchored block.
type Checkpoint struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
}

// Counts sums up the registrations. Overdue ones wait for a fork block.
type Counts struct {
	Posted   uint64 `json:"posted"`
	Anchored uint64 `json:"anchored"`
	Overdue  uint64 `json:"overdue"`
}

// Posted is a registration's place in the log.
type Posted struct {
	Seq uint64 `json:"seq"`
	// DueEpoch is the epoch by whose end it must be anchored, and Deadline the
	// earliest time at which that epoch can end.
	DueEpoch uint64     `json:"due_epoch"`
	Deadline chain.Time `json:"deadline"`
	Anchored bool       `json:"anchored"`
}

// A Reply answers one registration in an array. One of its fields is set.
type Reply struct {
	*Posted
	Error *api.Error `json:"error,omitempty"`
}

// A Grant is what a joiner's token is good for.
type Grant struct {
	Key      chain.Key   `json:"key"`
	MaxStake chain.Stake `json:"max_stake"`
}

// Granted answers POST /v1/tokens.
type Granted struct {
	Token string `json:"token"`
	// Copied says that a quorum has saved the grant, so that no restore can lose it.
	Copied bool `json:"copied,omitempty"`
}

// A LoggedGrant bounds a key's tokens. Copied is as in Granted.
type LoggedGrant struct {
	MaxStake chain.Stake `json:"max_stake"`
	Copied   bool        `json:"copied,omitempty"`
}

// A Removal is the body of POST /v1/removals.
type Removal struct {
	Key chain.Key `json:"key"`
}

// A Candidate has a seat once every posted registration is in a block, or else is next in line for one.
type Candidate struct {
	Key    chain.Key   `json:"key"`
	Stake  chain.Stake `json:"stake"`
	Seated bool        `json:"seated"`
	// Up says that its node is reading the log or voting, and Able that it tells the anchor that it would vote.
	Up   bool `json:"up"`
	Able bool `json:"able"`
	// VoteLapses is how many more milliseconds a key stays up, if only its last vote says that it is.
	VoteLapses int64 `json:"vote_lapses_ms,omitempty"`
	anchor.Listing
}

// A Record answers GET /v1/registrations/{seq}.
type Record struct {
	Posted
	Registration chain.Registration `json:"registration"`
	// Copied says that over two-thirds of the stake has saved it, so that it would survive the loss of the anchor's disk.
	Copied bool `json:"copied"`
}

// A KeyRecord answers GET /v1/keys/{key}.
type KeyRecord struct {
	anchor.Standing
	// Known says that the key has had stake, as far as the anchor's log shows.
	Known bool `json:"known"`
	// Address is set while it has stake. It is empty for a hidden validator.
	Address *string `json:"address,omitempty"`
	// Grant is its newest.
	Grant LoggedGrant `json:"grant,omitzero"`
	// Removed says that the operator has barred the key.
	Removed bool `json:"removed,omitempty"`
	// Pending is the number of its newest registration, unless that is anchored.
	Pending *uint64 `json:"pending,omitempty"`
}

// A Page answers GET /v1/log.
type Page struct {
	Entries []anchor.Entry `json:"entries"`
	// Summarized counts the entries that the newest summary stands for. Bridge leads to that, if it lies past the reader's log.
	Summarized uint64         `json:"summarized,omitempty"`
	Bridge     *anchor.Bridge `json:"bridge,omitempty"`
	// Summary is for a reader that named an older one.
	Summary *anchor.Summary `json:"summary,omitempty"`
	// Gap says that the anchor can't serve the next entry, so that the bridge is the only way on.
	Gap bool `json:"gap,omitempty"`
	// LostBefore is the entry after a gap. A node that holds those before it should hand them back.
	LostBefore uint64 `json:"lost_before,omitempty"`
	// Notice is for a node to save, and to name in its next poll.
	Notice *anchor.Notice `json:"notice,omitempty"`
	// Roll names the roll call of an anchor that has just started. A node gets it until it has read that start's first entry.
	Roll *chain.Hash `json:"roll,omitempty"`
	// Moves is for a node that named another list.
	Moves *Moves `json:"moves,omitempty"`
}

// Moves lists the validators whose active nodes are not at their registered addresses. Nobody signs it, since
// a link's handshake proves the key, and peers go on dialling the registered address too.
type Moves struct {
	// Tag names the list, and is zero for an empty one.
	Tag  chain.Hash `json:"tag"`
	List []Move     `json:"list,omitempty"`
}

// A Move says where a validator's key can be dialled.
type Move struct {
	Key     chain.Key `json:"key"`
	Address string    `json:"address"`
}

// A ProvedBlock is one item of a proof's body. The last may list the proof's custodians.
type ProvedBlock struct {
	chain.Certificate
	Custodians []anchor.Custodian `json:"custodians,omitempty"`
}

func proofBody(run []chain.Certificate, custodians []anchor.Custodian) []ProvedBlock {
	body := make([]ProvedBlock, len(run))
	for i := range run {
		body[i].Certificate = run[i]
	}
	if len(body) > 0 {
		body[len(body)-1].Custodians = custodians
	}
	return body
}
