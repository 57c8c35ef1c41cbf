package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/tx"
)

const (
	// lead is the time to open the streams and sign the first payments.
	lead = signAhead + 200*time.Millisecond
	// defaultDrain is longer than the two minutes in which a reset must be anchored.
	defaultDrain = 150 * time.Second
	maxUnsettled = 1000
)

// A Config says what to send, and where.
type Config struct {
	Plan Plan
	Habits
	// Nodes and Anchor are URLs. Without an anchor, resets can't be measured.
	Nodes  []string
	Anchor string
	// Plain is for a system without an anchor: nothing is asked but status, payments, blocks and their IDs.
	Plain bool
	// Start is when the first payment is due, so that parts can begin together. The zero time means at once.
	Start time.Time
	// Crowd sends nine payments in ten to the first five nodes.
	Crowd bool
	// At each reset, Resend rolled-back payments are sent again, and the nonces of Respend are spent on others.
	Resend, Respend int
	// HoldersAway is optional. If it holds at a reset, those two wait until the replay has begun, since a rival that comes before any holder wins by design.
	HoldersAway func() bool
	// Storm is status and receipt queries a second, over all parts. In a drill it starts with the registrations.
	Storm int
	// Drain bounds the wait, after the last payment is sent, for all to be final.
	Drain time.Duration
	Drill *Drill
	// Stop ends the sending when it is closed. The drain follows as usual.
	Stop <-chan struct{}
	// Progress is called once a second, and Say at each milestone. Both are optional.
	Progress func(Progress)
	Say      func(string)
}

// A run is one load in progress. The tracker's lock guards agenda, aged, answers, rolledBack and transcribing.
type run struct {
	Config
	*tracker
	client *Client
	// proxy carries the wallets that post alone, if they keep connections alive.
	proxy     *Client
	authority *remote.Client
	roster    *roster
	purse     *purse
	// before is where the chain stood when the load began.
	before api.Status
	agenda agenda
	// aged is how many payments are older than the clients' patience.
	aged       int
	answers    int
	rolledBack int
	requests   []atomic.Int32
	errands    atomic.Int32
	// wholeEntries counts those of the batches that the transcript keeps whole.
	wholeEntries atomic.Int64
	// listing has a channel for each batch, which is closed when the first try to list it is over.
	listing sync.Map
	// transcribing has one for each batch too, which is closed when the transcript has it or has given up.
	transcribing []chan struct{}
	tasks        sync.WaitGroup
}

// Run sends the load, waits until it is final or the drain is over, and returns
// the record. If it fails or ctx ends on the way, it returns what it has with the error.
func Run(ctx context.Context, config Config) (*Record, error) {
	if config.Abandon > 0 && config.Plan.Senders == 0 {
		config.Plan.Senders = config.Plan.Wallets * 3 / 4 // the others abandon their payments
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	roster := newRoster(config.Nodes, config.Crowd)
	r := &run{Config: config, client: NewClient(), proxy: newWalletClient(), roster: roster,
		requests: make([]atomic.Int32, len(config.Nodes)),
		agenda:   newAgenda(config.Habits, roster)}
	defer r.client.Close()
	defer r.proxy.Close()
	r.authority = remote.NewClient(config.Anchor, chain.Key{})
	defer r.authority.Close()
	ready, err := r.meet(ctx)
	if err != nil {
		return nil, err
	}
	running, finish := context.WithCancelCause(ctx)
	sending, stopSending := context.WithCancel(running)
	defer stopSending()
	for node, url := range r.Nodes {
		if !slices.Contains(ready, url) {
			r.lose(running, node)
		}
	}
	r.startTasks(running, sending, stopSending, finish)
	r.sendAll(running, sending)
	stopSending()
	r.drain(running)
	r.finishTranscript()
	err = context.Cause(running)
	r.with(func() { r.record.End = r.now() })
	finish(nil)
	r.tasks.Wait()
	r.sortBatches()
	for _, p := range r.signAgain(r.unsettled(maxUnsettled)) {
		r.record.Unsettled = append(r.record.Unsettled, Unsettled{p.number, p.id})
	}
	if r.Anchor != "" {
		r.finishLog(ctx)
	}
	return r.record, err
}

func (c *Config) validate() error {
	if err := cmp.Or(c.Plan.Validate(), c.CheckHabits()); err != nil {
		return err
	}
	switch {
	case len(c.Nodes) == 0 || len(c.Nodes) > math.MaxUint16:
		return fmt.Errorf("the load needs 1 to %d nodes, not %d", math.MaxUint16, len(c.Nodes))
	case min(c.Resend, c.Respend, c.Storm) < 0 || max(c.Resend, c.Respend, c.Storm) > MaxRate:
		return fmt.Errorf("resend, respend and storm must be from 0 to %d", MaxRate)
	case c.Abandon > 0 && c.Plan.senders() == c.Plan.Wallets:
		return errors.New("payments are abandoned by wallets that are not senders, and there is none")
	case c.Plain && (c.Abandon+c.Alone > 0 || c.Plan.Orders+c.Plan.Transactions > 0):
		return errors.New("a plain system takes no orders or transactions, no payments alone, and none to be abandoned")
	case c.Drill != nil && c.Anchor == "":
		return errors.New("a drill needs the anchor's address")
	case c.Drill != nil && c.Plan.Part == 0:
		return c.Drill.validate()
	}
	return nil
}

// meet learns the chain and the wallets' nonces, and starts the record. It returns the nodes that are ready.
func (r *run) meet(ctx context.Context) ([]string, error) {
	record := &Record{Plan: r.Plan, Nodes: WithoutKeys(r.Nodes), Plain: r.Plain,
		Traffic: Traffic{Refusals: map[string]int{}, Queries: map[string]int{}}}
	ready, statuses, err := r.client.Ready(ctx, r.Nodes)
	if err != nil {
		return nil, err
	}
	r.before, record.ChainID = statuses[0], statuses[0].ChainID
	record.addVoters(ready, statuses)
	for _, status := range statuses {
		if cmp.Or(cmp.Compare(status.Fork, r.before.Fork), cmp.Compare(status.Height, r.before.Height)) > 0 {
			r.before = status
		}
	}
	record.AnchorAhead, err = r.meetAnchor(ctx)
	if err != nil {
		return nil, err
	}
	r.purse = newPurse(record)
	if !r.Plain {
		r.say("%d of %d nodes are ready; reading %d blocks for the wallets' nonces", len(ready), len(r.Nodes), r.before.Height)
		if err := r.readPast(ctx, record, ready); err != nil {
			return nil, err
		}
	}
	if r.Abandon > 0 && r.Plan.Part == 0 {
		record.Traffic.Abandoned, err = r.abandon(ctx, ready)
		if err != nil {
			return nil, err
		}
		r.say("the nodes accepted %d of %d payments that are abandoned behind gaps", record.Traffic.Abandoned, r.Abandon*len(ready))
	}
	now, wait := time.Now(), lead
	if !r.Start.IsZero() {
		wait = r.Start.Sub(now)
		if wait < 0 {
			return nil, fmt.Errorf("the start time passed %s ago", -wait.Round(time.Millisecond))
		}
	}
	// This adds a monotonic reading to r.Start. The parts must agree to the nanosecond, since each dates the others' orders again.
	record.Start = now.Add(wait)
	if !r.Plain {
		record.Transcript.Start = record.Start
	}
	r.tracker = newTracker(record, r.before)
	return ready, nil
}

// readPast learns the wallets' nonces from the chain so far, and begins the transcript with it.
func (r *run) readPast(ctx context.Context, record *Record, nodes []string) error {
	t, nonces := &Transcript{Blocks: map[chain.Height]api.Block{}, Batches: map[chain.Hash]*Outline{}, Whole: map[chain.Hash]*chain.Batch{}}, map[chain.Key]uint64{}
	err := r.client.Walker(nodes, nil).Walk(ctx, r.before.Height, func(b *api.Block, _ bool) { t.addBlock(b) }, func(batch *Contents) {
		if len(batch.Payments) == 0 {
			t.Batches[batch.ID] = record.outline(api.NewListing(batch.Parent, 0), nil)
		}
		for _, entry := range batch.Payments {
			if entry.Payment.Signed() {
				nonces[entry.Payment.From] = entry.Payment.Nonce + 1
			} else if lead, isLead := tx.ReadLead(&entry.Payment); isLead {
				nonces[lead.Payer] = chain.OrderPayment(chain.KindOrder, lead.Payer, lead.Order, 0).Nonce + 1
			}
		}
	})
	if isGone(err) {
		return fmt.Errorf("a load needs a new chain, or one that some node has not pruned: %w", err)
	}
	if len(nonces) > 0 {
		t.Nonces = make([]uint64, r.Plan.Wallets)
		for i, address := range r.Plan.addresses() {
			t.Nonces[i] = nonces[address]
		}
	}
	record.Transcript, r.purse.nonces = t, t.Nonces
	return err
}

func (r *run) startTasks(ctx, sending context.Context, stopSending func(), fail func(error)) {
	r.tasks.Go(func() { r.watch(ctx) })
	r.tasks.Go(func() { r.resendAll(ctx) })
	if r.Plan.Orders+r.Plan.Transactions > 0 {
		r.tasks.Go(func() { r.renewAll(ctx) })
	}
	if r.Plan.Transactions > 0 && r.Plan.Part == 0 {
		r.errand(func() { r.runOffice(ctx, sending) })
	}
	r.tasks.Go(func() { r.recountVoters(sending) })
	r.tasks.Go(func() { r.sampleUsage(sending) })
	r.tasks.Go(func() { r.report(ctx) })
	r.tasks.Go(func() {
		select {
		case <-r.Stop:
			stopSending()
		case <-sending.Done():
		}
	})
	if r.Anchor != "" {
		r.tasks.Go(func() { r.followLog(ctx) })
	}
	if !r.Plain {
		for range trailers {
			r.tasks.Go(func() { r.trail(ctx) })
		}
		for range doubters {
			r.tasks.Go(func() { r.doubt(ctx) })
		}
	}
	if r.Drill == nil {
		r.tasks.Go(func() { r.storm(sending) })
		return
	}
	r.tasks.Go(func() {
		if err := r.drill(sending); err != nil && sending.Err() == nil {
			fail(fmt.Errorf("drill: %w", err))
		} else if err != nil {
			r.say("the drill was cut short: %v", err)
		}
		stopSending()
	})
}

func (r *Record) addVoters(nodes []string, statuses []api.Status) {
	for i, status := range statuses {
		if status.Voting && !slices.Contains(r.Voters, WithoutKey(nodes[i])) {
			r.Voters = append(r.Voters, WithoutKey(nodes[i]))
		}
	}
}

// recountVoters adds the validators that had only just started, and so sat out a block or two.
func (r *run) recountVoters(ctx context.Context) {
	if pause(ctx, 4*time.Second) {
		ready, statuses, _ := r.client.Ready(ctx, r.Nodes) // if none is ready, none is added
		r.with(func() { r.record.addVoters(ready, statuses) })
	}
}

func (r *run) drain(ctx context.Context) {
	limit := r.now() + cmp.Or(r.Drain, defaultDrain)
	for pause(ctx, 2*retryGap) && r.now() < limit {
		p := r.progress()
		if r.errands.Load() == 0 && (p.Final >= p.Sent-p.Forsaken || (r.Plain && p.Committed >= p.Sent-p.Forsaken)) {
			return
		}
	}
}

func (r *run) say(format string, args ...any) {
	if r.Say != nil {
		r.Say(fmt.Sprintf(format, args...))
	}
}
