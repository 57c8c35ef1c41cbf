package sim

import (
	"regexp"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

// fuzzedWorld passes through start-up, a joiner's snapshot, a reset and a carry in its first fuzzedFor.
func fuzzedWorld(script func(w *world, liar forger)) *Violation {
	p := quietPlan(1)
	p.byzantine, p.spares, p.lateSpares, p.epoch, p.snapshotEvery = 1, 1, 1, 3*time.Second, 2
	p.directBytes, p.scheme.made = 500, map[chain.Signature]bool{}
	return simulate(p, nil, func(w *world) {
		w.after(3500*time.Millisecond, w.provokeReset)
		w.after(7*time.Second, w.nodes[4].start)
		w.runFor(400 * time.Millisecond)
		script(w, forger{w.adversary, w.nodesWhere(func(n *node) bool { return n.byzantine })[0].process})
	}).Violation
}

const fuzzedFor = 10 * time.Second

// FuzzPeerBytes has a validator send any bytes, at any moment, to live replicas.
// Every check of the model stays on, and the chain must go on afterwards.
func FuzzPeerBytes(f *testing.F) {
	shapes, details := map[string]bool{}, regexp.MustCompile(`[0-9a-f]{6}|[0-9]+ `)
	numbers := regexp.MustCompile(`status\{.*\}|[0-9]+[/:,]`)
	violation := fuzzedWorld(func(w *world, _ forger) {
		w.drop(func(_, _ *node, m *wire.Message) bool {
			shape := details.ReplaceAllString(numbers.ReplaceAllString(describeMessage(m), ""), "")
			if m.Want != nil {
				shape += string(rune('0' + m.Want.Kind))
			}
			if !shapes[shape] {
				shapes[shape] = true
				f.Add(codec.Encode(m), uint16(w.now.Sub(dawn).Milliseconds()), true)
			}
			return false
		})
		w.runFor(fuzzedFor)
	})
	if violation != nil || len(shapes) < 20 {
		f.Fatalf("%d kinds of seed message; %v", len(shapes), violation)
	}
	f.Fuzz(func(t *testing.T, data []byte, atMillis uint16, sign bool) {
		m := new(wire.Message)
		if codec.Decode(data, m) != nil {
			return
		}
		violation := fuzzedWorld(func(w *world, liar forger) {
			w.runFor(dawn.Add(time.Duration(atMillis) * time.Millisecond % fuzzedFor).Sub(w.now))
			if sign { // or the fuzzer would never get past the signature checks
				for i, vote := range m.Votes {
					m.Votes[i] = liar.sign(vote.Ballot)
				}
				if m.Part != nil {
					m.Part.Streamer = liar.p.id
					m.Part.Signature = liar.p.key.Sign(m.Part.Claim(w.chainID).Digest)
				}
				if m.Proposal != nil {
					m.Proposal.Signature = liar.sign(m.Proposal.Vote().Ballot).Signature
				}
			}
			w.model.sent(liar.p.node, m)
			for _, n := range w.nodes {
				w.transmit(liar.p, n, m)
			}
			w.commitBlocks(2)
		})
		if violation != nil {
			t.Fatal(violation)
		}
	})
}
