package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// largeSet is enough for a third of the relays to be more than the fewest shards.
const largeSet = 60

// playLarge runs a script once and stops there, since settling a large set takes long.
func playLarge(t *testing.T, maxBatch int, onTracks bool, script func(*world)) {
	t.Helper()
	slow.Test(t)
	p := quietPlan(1)
	noWallets(&p)
	p.validators, p.maxValidators, p.maxBatch, p.rich = largeSet, largeSet, maxBatch, true
	p.extraWallets = 10 * largeSet
	if !onTracks {
		p.gatherFrom = largeSet
	}
	if v := simulate(p, nil, script).Violation; v != nil {
		t.Fatal(v)
	}
}

func TestProposerOfALargeSetGetsFewPaymentMessages(t *testing.T) {
	t.Parallel()
	// Nodes forward fastest just before a proposal is due.
	const window, perSecond, paymentGap = 200 * time.Millisecond, 2500, 5 * time.Millisecond
	playLarge(t, 16, true, func(w *world) {
		turn := w.awaitTurn(anyTurn)
		w.runToDue(turn, -window)
		messages, nonce := 0, uint64(0)
		w.drop(func(_, to *node, m *wire.Message) bool {
			if to == turn.proposer && len(m.Payments) > 0 {
				messages++
			}
			return false
		})
		for ; w.now < turn.due; w.runFor(paymentGap) {
			for _, n := range w.nodes {
				n.process.submit(w.newPaymentFor(1, nonce, longLife))
				nonce++
			}
		}
		// The window's ends can add or take one message a node.
		want := int(perSecond * window / time.Second)
		w.expect(messages >= want-largeSet && messages <= want+largeSet, "%d messages in %s, want about %d", messages, window, want)
	})
}

// Hung validators keep their links, so a source counts fewer relays than each relay has peers.
func TestLargeSetRelaysEveryShardAndPullsNoBatch(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	// One node has so many that its run goes through relays. The others forward theirs, which the proposer spells out in a part.
	const runPayments, forwardedEach = 12_000, 40
	playRelayed(t, 32*runPayments, func(w *world, _ turn, live []*node) int {
		w.payAt(live[0], 1, runPayments)
		for i, n := range live[1:] {
			for nonce := range forwardedEach {
				n.process.submit(w.newPaymentFor(2, uint64(i*forwardedEach+nonce), longLife))
			}
		}
		return runPayments + forwardedEach*len(live[1:])
	}, func(shards *relayWatch) bool { return shards.ofParts > 0 && shards.ofRuns > 0 })
}

// A batch that is too small to stream, and too large to send to all, still goes as the shards of its proposal.
func TestLargeSetRelaysEveryShardOfABatchThatIsNotStreamed(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	playRelayed(t, 1<<17, func(w *world, _ turn, live []*node) int {
		for nonce := range 1000 {
			live[nonce%len(live)].process.submit(w.newPaymentFor(1, uint64(nonce), longLife))
		}
		return 1000
	}, func(shards *relayWatch) bool { return shards.ofProposals > 0 })
}

// So many payments at one node go out as a run, which the batch then names in a part.
func TestLargeSetCommitsAPileAtTheProposerAndPullsNoBatch(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	playRelayed(t, 1<<17, func(w *world, turn turn, _ []*node) int {
		w.payAt(turn.proposer, 1, 9000)
		return 9000
	}, func(shards *relayWatch) bool { return shards.ofProposals == 0 })
}

// The last run has left by then, so the proposer spells these out.
func TestLargeSetCommitsABusyProposersLatePayments(t *testing.T) {
	needsFaultsTag(t)
	t.Parallel()
	const early, late = 12_000, 1000
	playRelayed(t, 32*early, func(w *world, turn turn, _ []*node) int {
		w.payAt(turn.proposer, w.senderOwnedBy(turn.proposer, 0), early)
		w.runToDue(turn, -100*time.Millisecond)
		w.payAt(turn.proposer, w.senderOwnedBy(turn.proposer, 1), late)
		return early + late
	}, func(shards *relayWatch) bool { return shards.ofRuns > 0 })
}

// playRelayed wants all that pay submits in the next batch at every live node, with each shard passed on and nothing pulled.
func playRelayed(t *testing.T, maxBatch int, pay func(w *world, turn turn, live []*node) int, sentAsMeant func(*relayWatch) bool) {
	for name, c := range map[string]struct {
		hung     int
		onTracks bool
	}{"all up": {}, "a tenth hung": {hung: largeSet / 10}, "a tenth hung, on tracks": {largeSet / 10, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hung := c.hung
			playLarge(t, maxBatch, c.onTracks, func(w *world) {
				w.commitBlocks(1)
				live := w.nodes[hung:]
				each(w.nodes[:hung], func(n *node) { pause(n) })
				w.runFor(3 * time.Second)
				turn := w.awaitTurn(func(t turn) bool { return t.proposer.index >= hung })
				shards := w.watchRelays()
				w.expectNextBatchOf(pay(w, turn, live))
				w.runFor(200 * time.Millisecond)

				w.expect(c.onTracks || sentAsMeant(shards), "%d shards of parts, %d of runs and %d of proposals", shards.ofParts, shards.ofRuns, shards.ofProposals)
				w.expect(len(shards.unrelayed) == 0, "%d shards were not passed on", len(shards.unrelayed))
				for _, n := range live {
					status := n.process.replica.Status()
					w.expect(status.Height == turn.height && status.Counters.BatchesPulled+status.Counters.RunsPulled == 0, "%s lacks the batch, or pulled it", n)
				}
			})
		})
	}
}

// relayWatch counts the shards given to relays, and keeps those not yet passed on.
type relayWatch struct {
	ofParts, ofRuns, ofProposals int
	unrelayed                    map[*shard.Shard]bool
}

func (w *world) watchRelays() *relayWatch {
	s := &relayWatch{unrelayed: map[*shard.Shard]bool{}}
	w.drop(func(_, _ *node, m *wire.Message) bool {
		switch {
		case !m.Relay:
			delete(s.unrelayed, m.Shard)
			return false
		case m.Part != nil:
			s.ofParts++
		case m.Bundle != nil:
			s.ofRuns++
		default:
			s.ofProposals++
		}
		s.unrelayed[m.Shard] = true
		return false
	})
	return s
}

func TestLargeSetRelaysNoPartThatIsCutTooCoarsely(t *testing.T) {
	t.Parallel()
	const small, large = 100, 40_000
	playLarge(t, 3*large, true, func(w *world) {
		turn := w.awaitTurn(anyTurn)
		shards, relay := w.watchRelays(), w.bystander(turn)
		for index, c := range []struct {
			payments, shards int
			relayed          bool
		}{{small, 15, false}, {small, 16, true}, {large, largeSet/3 - 1, false}, {large, largeSet / 3, true}} {
			part, cut := w.signPart(turn.proposer, turn.height, index, make([]byte, c.payments*chain.PaymentSize), c.shards)
			turn.proposer.process.Send(relay.id, &wire.Message{Part: part, Shard: &cut[0], Relay: true})
			w.runFor(2 * w.plan.latency)
			w.expect(shards.unrelayed[&cut[0]] != c.relayed, "%d payments in %d shards: want relayed %t", c.payments, c.shards, c.relayed)
		}
	})
}
