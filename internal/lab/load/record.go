package load

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// Never stands for a time that did not come.
const Never = time.Duration(math.MaxInt64)

// A Record is what one part's clients were told. Its times count from Start.
type Record struct {
	Plan  Plan      `json:"plan"`
	Start time.Time `json:"start"`
	// AnchorAhead is how far the anchor's clock was ahead of this machine's.
	AnchorAhead time.Duration `json:"anchor_ahead"`
	ChainID     chain.Hash    `json:"chain_id"`
	Nodes       []string      `json:"nodes"`
	// Voters are the nodes that were voting at the start, or a few seconds in.
	Voters []string `json:"voters"`
	// Plain says that the cluster has no anchor, and offers only blocks and their payments' IDs.
	Plain bool `json:"plain"`
	// Sent payments have the numbers from 0 to Sent-1.
	Sent int           `json:"sent"`
	End  time.Duration `json:"end"`
	// Blocks holds each distinct block once, as it was first announced.
	Blocks  []Block `json:"blocks"`
	Batches []Batch `json:"batches"`
	Finals  []Final `json:"finals"`
	Trails  []Trail `json:"trails"`
	// FinalReceipts are a sample, with their proofs.
	FinalReceipts []FinalReceipt `json:"final_receipts,omitempty"`
	// Alone are the payments that were posted by themselves, by wallets that then waited for the receipt.
	Alone []Alone `json:"alone,omitempty"`
	// Unsettled are payments that were in no block of the chain at the end: all, or a thousand of each kind.
	Unsettled []Unsettled `json:"unsettled"`
	Renewals  []Renewal   `json:"renewals,omitempty"`
	// Jobs are the transactions that are sent besides the plan's payments.
	Jobs []Job `json:"jobs,omitempty"`
	// ProofsHeld is set in the part whose drill made the anchor lose proofs.
	ProofsHeld *Hold `json:"proofs_held,omitempty"`
	// Anchor is the anchor's log from its first entry.
	Anchor  []anchor.Entry `json:"anchor"`
	Usage   []Usage        `json:"usage"`
	Traffic Traffic        `json:"traffic"`
	// Answered counts the storm's queries by the second in which their answer came. Refusals are left out.
	Answered []int `json:"answered,omitempty"`
	// Transcript is large, and needed only beside the cluster, so it has a file of its own. It may be nil.
	Transcript *Transcript `json:"-"`
}

// Origin is Start on the anchor's clock, which deadlines and all parts go by.
func (r *Record) Origin() time.Time { return r.Start.Add(r.AnchorAhead) }

// A Hold lasts from when the anchor agreed to lose proofs until it was asked to stop.
type Hold struct {
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`
}

// A Block is one that a node announced.
type Block struct {
	Fork   chain.Fork   `json:"fork"`
	Height chain.Height `json:"height"`
	Hash   chain.Hash   `json:"hash"`
	Parent chain.Hash   `json:"parent"`
	// Batches index Record.Batches.
	Batches []int `json:"batches"`
	// Known is when the client held the block and the IDs of all its payments.
	Known time.Duration `json:"known"`
	// Probe is set if the block carried payments from an abandoned fork.
	Probe *Probe `json:"probe,omitempty"`
}

// A Probe asks for carried payments' receipts by ID, the moment that their new block is announced.
type Probe struct {
	Asked int `json:"asked"`
	// Late counts the receipts whose first answer did not agree with the block.
	Late int `json:"late"`
	// Agreed is when the last one did, or Never.
	Agreed time.Duration `json:"agreed"`
}

// A Batch lists this part's payments in one batch, by number.
type Batch struct {
	ID     chain.Hash `json:"id"`
	Paid   Numbers    `json:"paid"`
	Failed Numbers    `json:"failed"`
}

// Len counts this part's payments in the batch.
func (b *Batch) Len() int { return len(b.Paid) + len(b.Failed) }

// A Final is a node's word that a block is anchored.
type Final struct {
	api.Final
	Known time.Duration `json:"known"`
}

// A Trail is each different receipt that one node gave for one payment, in order.
type Trail struct {
	Number uint32 `json:"number"`
	Node   string `json:"node"`
	Steps  []Step `json:"steps"`
}

// A Step is a receipt and when it came.
type Step struct {
	At      time.Duration `json:"at"`
	Receipt chain.Receipt `json:"receipt"`
}

// Alone says when a waiting wallet had its payment's receipt from a block, which may be Never.
type Alone struct {
	Number   uint32        `json:"number"`
	Answered time.Duration `json:"answered"`
}

// Unsettled names a payment whose fate the blocks did not show.
type Unsettled struct {
	Number uint32     `json:"number"`
	ID     chain.Hash `json:"id"`
}

// Usage is one reading of a node's metrics. CPU and Sent only rise, until the node restarts.
type Usage struct {
	Node       int           `json:"node"`
	At         time.Duration `json:"at"`
	CPUSeconds float64       `json:"cpu"`
	RSSBytes   float64       `json:"rss"`
	SentBytes  float64       `json:"sent"`
	// FreeBytes is the room on the node's disk.
	FreeBytes float64 `json:"free,omitempty"`
}

// Traffic counts what the clients did besides sending each payment once.
type Traffic struct {
	Duplicates int `json:"duplicates"`
	Resends    int `json:"resends"`
	Respends   int `json:"respends"`
	// Raced counts the respends that were posted before their payment was back.
	Raced int `json:"raced,omitempty"`
	// GaveUp counts the payments that their clients stopped sending.
	GaveUp int `json:"gave_up,omitempty"`
	// Abandoned counts the payments behind a gap that nodes accepted before the load began.
	Abandoned int `json:"abandoned,omitempty"`
	// JobsLeftOut counts those that were due while too many were open.
	JobsLeftOut int `json:"jobs_left_out,omitempty"`
	// Refusals counts payments by error code, or under "unreachable".
	Refusals map[string]int `json:"refusals"`
	// Queries counts the storm's answers by HTTP status, or under "unreachable" or "skipped".
	Queries map[string]int `json:"queries"`
	// WorstDelayMS is the longest that a payment was due before the client sent it. It counts toward waits.
	WorstDelayMS int64 `json:"worst_send_delay_ms"`
}

// Numbers is a sorted list of payments. It is stored as the gaps between them,
// which are nearly all 1 and so compress to almost nothing.
type Numbers []uint32

// MarshalText writes the gaps as varints, in base 64.
func (n Numbers) MarshalText() ([]byte, error) {
	var gaps []byte
	var last uint32
	for _, number := range n {
		gaps = binary.AppendUvarint(gaps, uint64(number-last))
		last = number
	}
	return base64.StdEncoding.AppendEncode(nil, gaps), nil
}

// UnmarshalText reads what MarshalText wrote.
func (n *Numbers) UnmarshalText(text []byte) error {
	gaps, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	*n = nil
	for last := uint32(0); len(gaps) > 0; *n = append(*n, last) {
		gap, size := binary.Uvarint(gaps)
		if size <= 0 || gap > uint64(math.MaxUint32-last) {
			return errors.New("malformed list of payment numbers")
		}
		last, gaps = last+uint32(gap), gaps[size:]
	}
	return nil
}

const recordFormat = "kestrel/load-record/v1"

// Save writes the record to a file, and its transcript beside it.
func (r *Record) Save(path string) error {
	if err := WriteFile(path, recordFormat, r); err != nil || r.Transcript == nil {
		return err
	}
	return r.Transcript.save(path + TranscriptSuffix)
}

// Open reads a record from a file.
func Open(path string) (*Record, error) {
	r := &Record{}
	if err := ReadFile(path, recordFormat, r); err != nil {
		return nil, err
	}
	if err := r.validate(); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return r, nil
}

// validate makes sure that every index in the record is in range.
func (r *Record) validate() error {
	if err := r.Plan.Validate(); err != nil {
		return err
	}
	if r.Sent < 0 || r.Sent > r.Plan.Len() {
		return fmt.Errorf("%d payments were sent of %d planned", r.Sent, r.Plan.Len())
	}
	named := make([]uint32, 0, len(r.Trails)+len(r.Unsettled))
	for _, trail := range r.Trails {
		named = append(named, trail.Number)
	}
	for _, payment := range r.Unsettled {
		named = append(named, payment.Number)
	}
	for _, payment := range r.Alone {
		named = append(named, payment.Number)
	}
	for _, final := range r.FinalReceipts {
		named = append(named, final.Number)
	}
	for _, renewal := range r.Renewals {
		named = append(named, renewal.Number)
	}
	lists := []Numbers{named}
	for _, batch := range r.Batches {
		lists = append(lists, batch.Paid, batch.Failed)
	}
	for _, list := range lists {
		for _, number := range list {
			if int(number&^Respent) >= r.Sent {
				return fmt.Errorf("payment %d was never sent", number&^Respent)
			}
		}
	}
	for _, block := range r.Blocks {
		for _, batch := range block.Batches {
			if batch < 0 || batch >= len(r.Batches) {
				return fmt.Errorf("block %d lists a missing batch", block.Height)
			}
		}
	}
	for _, job := range r.Jobs {
		for _, try := range job.Tries {
			if slices.ContainsFunc(try.Trails, func(t Trail) bool { return len(t.Steps) == 0 }) {
				return fmt.Errorf("transaction %s has an empty trail", try.ID)
			}
		}
	}
	for _, usage := range r.Usage {
		if usage.Node < 0 || usage.Node >= len(r.Nodes) {
			return errors.New("it has metrics of an unknown node")
		}
	}
	return nil
}

// FinalHeight is that of the last block which the load saw become final.
func (r *Record) FinalHeight() (height chain.Height) {
	for _, final := range r.Finals {
		height = max(height, final.Height)
	}
	return height
}
