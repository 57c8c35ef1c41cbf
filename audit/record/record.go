// Package record holds what an audit saw, and its file format. It judges nothing.
package record

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"harbor.example/audit/spec"
)

// Version is that of the file format. Version 1 lacks what answers cover, who was posted to, and liars.
// Version 2 lacks attempts, vigils and a refusal's advice. Version 3 lacks words of custody, and how much ballast was refused.
// Version 4 lacks orders, version 5 the escrow, and version 6 the anchor's group, timings and the followers' tree.
// Version 7 lacks lookups and lists of orders, pages of movements, and histories. Version 8 lacks transactions, version 9 suspensions, and version 10 grants.
// Version 11 lacks the feed, forced withdrawals and the ending.
const Version = 12

// Time is Unix milliseconds on the recorder's clock. No other machine's clock orders anything.
type Time int64

// Second is one second of Time.
const Second Time = 1000

var started = time.Now()

// Now never goes back.
func Now() Time { return Time(started.UnixMilli() + time.Since(started).Milliseconds()) }

// Call says who answered, and between which moments the answer was true.
// An event from a stream has no Asked, as it may be a replay.
type Call struct {
	Node     int
	Asked    Time
	Answered Time
	Covers   *Covers `json:",omitempty"`
}

// Covers is the header by which an answer says what its node knew.
type Covers struct {
	Fork, First, Final, Height uint64
}

// Record is everything that one audit saw.
type Record struct {
	Version    int
	Seed       uint64
	Genesis    spec.Genesis
	Nodes      []spec.Hash
	Wallets    int // on the chain, of which Opening may have only the first
	Opening    *spec.Ledger
	Start, End Time

	// FaultsKnown says that Faults lists every fault. If not, outages are inferred from Polls.
	FaultsKnown bool
	Faults      []Fault

	MemberFaults []MemberFault
	Readings     []Reading
	Absences     []Absence

	// SingleFaults had one fault at a time, and no reset was forced. Calm is its first part, which had none.
	SingleFaults, Calm Span
	Timings            []Timing
	// Hiccups are when the machine held the audit itself up.
	Hiccups []Span

	Log   []Entry
	Sent  []spec.Payment
	Posts []Posting
	// Orders are the payments that name an order. They are not in Sent.
	Orders       []spec.Payment
	OrderReports []OrderReport
	OrderLists   []OrderList

	Transactions []*spec.Transaction
	Rebuffs      []Rebuff
	Lastings     []Lasting
	// Postings are the pages of one payer's.
	Postings History

	// Watched are the addresses of a watchlist.
	Watched      []spec.Hash
	WatchedPages []Page

	// Histories are the pages of a key that pays by orders, and of an exit, from the chain's first block.
	Histories [2]History

	Deposits      []Deposit
	Claims        []Claim
	Books         []Books
	MovementPages []MovementPage
	Forces        []Force
	Ending        *Ending
	Feed          []FeedPage

	Polls    []Poll
	Blocks   []Block
	Finals   []Block
	Resets   []Reset
	Batches  []spec.Batch
	Receipts []Receipt
	Accounts []Account
	Proofs   []Proof
	Probes   []Probe
	Streams  []Stream
	Pages    []Page
	Evidence []Evidence
	Survey   Survey
	Aged     *Aged
	Attempts []Attempt
	Carries  []Carry
	Vigils   []Vigil
	Cancels  []Cancel
	Ballast  []Ballast

	Votes        []Vote
	Words        []Word
	Certificates []spec.Certificate
	Headers      []spec.Header
	BatchHeaders []spec.BatchHeader

	// Surprises are things that no document allows, such as a crash or an answer that doesn't parse.
	Surprises []string
}

// The kinds of Fault. A liar never turns honest again. The last four name no node.
const (
	Killed      = "killed"
	Rebooted    = "rebooted"
	Paused      = "paused"
	CutOff      = "cut off"
	Wiped       = "wiped"
	Restored    = "restored"
	Damaged     = "damaged"
	Lying       = "lying"
	Surge       = "surge"
	AnchorWiped = "anchor wiped"
	AnchorDown  = "anchor down"
	ProofsHeld  = "proofs held"
)

// Fault is an outage.
type Fault struct {
	Kind     string
	Node     int
	From, To Time
}

// Aged is what an anchor said after it was given an old log, and restarted.
type Aged struct {
	Given, Served []spec.Entry
	Summary       *spec.Summary
	Bridge        *spec.Bridge
	Status        struct {
		Fork          uint64
		Checkpoint    struct{ Hash spec.Hash }
		Registrations struct{ Posted uint64 }
	}
}

// Attempt is a call that the anchor must take or refuse by its token. Code is empty if it took it.
type Attempt struct {
	Asked        Time
	Path         string
	Grant        *Grant // nil for the operator's token
	Registration *spec.Registration
	Code         string
}

// Grant is what a joiner's token was made for.
type Grant struct {
	Key      spec.Hash `json:"key"`
	MaxStake uint64    `json:"max_stake"`
}

// Carry is a well-signed proof of a block that carries orphans, as offered to an anchor. Code is empty if it took it.
type Carry struct {
	Block      spec.Header
	Set        spec.Set
	Custodians []spec.Custodian
	Code       string
}

// Vigil is a client's wait, with no resending, for a payment that a node took.
// Asked is when the node took it, and Answered when the node last called it pending and not given up.
type Vigil struct {
	Call
	ID spec.Hash
	// Forgotten is when the node said that it did not know the payment, if it did.
	Forgotten Time `json:",omitempty"`
}

// Cancel is a pair of rivals that one node took, the newer last, while the nonce before theirs was unsent.
// Asked is when the older was posted.
type Cancel struct {
	Call
	Older, Newer spec.Hash
}

// Ballast is a post of payments behind a gap that never closes. They only fill a queue, so Sent has just the first and the last.
type Ballast struct {
	At, Expires Time
	Payments    int
	Refused     int
}

// Posting is a post as it left, since a node may hold payments whose answer was lost.
type Posting struct {
	Node int
	At   Time
	Sent []int // indexes into Record.Sent
}

// Evidence is a pair of votes that a node holds against a validator.
type Evidence struct {
	Call
	Validator spec.Hash `json:"validator"`
	First     spec.Vote `json:"first"`
	Second    spec.Vote `json:"second"`
}

// Entry is an entry of the anchor's log. It was written after Absent and before Seen.
type Entry struct {
	spec.Entry
	Absent, Seen Time
}

// Poll is a node's overview, or with Up false its silence.
type Poll struct {
	Call
	Up          bool
	Ready       bool   `json:"ready"`
	Voting      bool   `json:"voting"`
	Recovering  bool   `json:"recovering"`
	Waiting     string `json:"waiting,omitempty"`
	Fork        uint64 `json:"fork"`
	Height      uint64 `json:"height"`
	FinalHeight uint64 `json:"final_height"`
	Peers       int    `json:"peers"`
	Evidence    int    `json:"evidence"`

	FirstHeight   uint64            `json:"first_height"`
	CutOff        bool              `json:"cut_off"`
	TotalStake    uint64            `json:"total_stake"`
	LinkedStake   map[string]uint64 `json:"stake_by_fork"`
	Registrations uint64            `json:"registrations"`
	Included      uint64            `json:"included"`
	Epoch         uint64            `json:"epoch"`
	Pending       int               `json:"pending_payments"`
	Checkpoint    struct {
		Height uint64 `json:"height"`
	} `json:"checkpoint"`
	Disk struct {
		Paused bool `json:"paused"`
	} `json:"disk"`
	Archive  *Archive `json:"archive,omitempty"`
	Tree     Tree     `json:"tree,omitzero"`
	Counters struct {
		CutOffs uint64 `json:"cut_offs"`
	} `json:"counters"`
}

// Tree is a node's place among the followers.
type Tree struct {
	Role      string `json:"role"`
	Level     int    `json:"level"`
	Upstreams []struct {
		Key spec.Hash `json:"key"`
	} `json:"upstreams,omitempty"`
}

// Archive is the state of a node's archive, if it keeps one.
type Archive struct {
	Missing uint64 `json:"missing_blocks"`
	Stopped bool   `json:"stopped"`
}

// Serving says whether the node takes payments, by its own word.
func (p Poll) Serving() bool { return p.Ready && !p.CutOff }

// Survey is the last round of questions, about the chain up to Height.
type Survey struct {
	From     Time
	Height   uint64
	Finished bool
}

// The kinds of Probe.
const (
	Status        = "status"
	Readiness     = "readyz"
	Post          = "post"
	Read          = "read"
	WaitCommitted = "wait=committed"
	WaitFinal     = "wait=final"
)

// WaitTimeout is what each wait asks for.
const WaitTimeout = 3 * Second

// CutOffCode is the refusal of a node that is cut off.
const CutOffCode = "cut_off"

// OverloadedCode is the refusal of a node that is past a limit.
const OverloadedCode = "overloaded"

// Probe is how a whole call ended. A status with cut_off set counts as that refusal.
type Probe struct {
	Call
	Kind   string
	Code   string `json:",omitempty"`
	Status string `json:",omitempty"` // of the receipt that ended a wait
	Reason string `json:",omitempty"`
}

// Stream is one connection to a node's events, open from Asked to Answered.
type Stream struct {
	Call
	Resumed bool
	CutOffs []Time // when the comment came
}

// Page is a page of an account's or a watchlist's final payments. Each was asked for with the cursor of the one before.
type Page struct {
	Call
	Address  spec.Hash
	Payments []Row `json:"payments"`
}

// Row is a payment or a posting in a page.
type Row struct {
	Receipt spec.Receipt `json:"receipt"`
}

// History is an account's pages. With Sent, they were to list only its own payments.
type History struct {
	Address spec.Hash
	Sent    bool
	Pages   []Page
}

// Block is a block that a node served or announced. A final event has only the first three fields.
type Block struct {
	Call
	Fork    uint64      `json:"fork"`
	Height  uint64      `json:"height"`
	Hash    spec.Hash   `json:"hash"`
	Parent  spec.Hash   `json:"parent,omitzero"`
	Status  string      `json:"status,omitempty"`
	Batches []spec.Hash `json:"batches,omitempty"`
	Time    uint64      `json:"time,omitempty"` // of the newest batch
}

// Reset is a reset event.
type Reset struct {
	Call
	OldFork        uint64 `json:"old_fork"`
	Fork           uint64 `json:"fork"`
	FirstDiscarded uint64 `json:"first_discarded"`
}

// Receipt is a node's answer about a payment. One that is a refusal has a Code and no Status.
type Receipt struct {
	Call
	spec.Receipt
	Code   string  `json:",omitempty"`
	Advice *Advice `json:",omitempty"` // of a refusal that was for this payment alone
}

// Advice is what a node tells a client that it refuses as overloaded.
type Advice struct {
	SendFirst    *uint64 `json:"send_first"`
	RetryAfterMS int64   `json:"retry_after_ms"`
}

// AccountState is an account as of a block.
type AccountState struct {
	spec.Account
	Height uint64 `json:"height"`
}

// Account is a node's answer about an address.
type Account struct {
	Call
	Address   spec.Hash
	Committed AccountState `json:"committed"`
	Final     AccountState `json:"final"`
}

// Proof is a node's answer to a request for the proof of the payment ID.
type Proof struct {
	Call
	ID spec.Hash
	spec.Proof
}

// Vote is a signature as it first arrived on a peer link.
type Vote struct {
	spec.Vote
	Signer  spec.Hash
	Relayed bool // it came from a node other than the signer
	Message int  // rises with each message from one node
	Seen    Time
}

// Word is a node's signature that it has custody of a carry, as it first arrived in that node's status.
type Word struct {
	spec.Custodian
	Fork    uint64
	Message int // counted with that node's votes
	Seen    Time
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an unknown level
	return errors.Join(json.NewEncoder(zip).Encode(r), zip.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var r Record
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zip).Decode(&r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not an audit record: %w", path, err)
	}
	if r.Version < 1 || r.Version > Version {
		return nil, fmt.Errorf("%s is of version %d, and this program reads up to %d", path, r.Version, Version)
	}
	return &r, nil
}
