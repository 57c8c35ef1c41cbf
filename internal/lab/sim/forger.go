package sim

import (
	"maps"
	"math"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/pack"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
)

// A forger is the adversary acting as one of its nodes.
type forger struct {
	*adversary
	p *process
}

// Each rewrite changes a shallow copy of an outgoing message, and reports false if it does not apply.
var rewrites = map[string]func(forger, *wire.Message) bool{
	"equivocate in votes":        forger.equivocate,
	"claim a future fork":        forger.claimFuture,
	"overstate status":           forger.overstate,
	"lie in reports and surveys": forger.lie,
	"lie about orphans":          forger.lieAboutOrphans,
	"withhold shards":            forger.withholdShards,
	"stream forged parts":        forger.forgePart,
	"spoil runs":                 forger.spoilRuns,
	"serve bad sync data":        forger.serveBadData,
	"send malformed messages":    forger.garble,
	"forward junk payments":      forger.forwardJunk,
	"stay silent":                func(_ forger, m *wire.Message) bool { *m = wire.Message{Status: m.Status}; return true },

	"propose a rival block":      rival(func(f forger, p *wire.Proposal) *chain.Batch { return f.freshBatch(p, nil) }),
	"respend ahead of the carry": rival(forger.respend),
	"replay a payment":           rival(forger.replay),
	"propose an invalid batch":   rival(forger.invalidBatch),
	"censor registrations":       rival(forger.censor),
	"invent registrations":       rival(forger.invent),
	"lie about arrears":          rival(forger.lieAboutArrears),
	"invent a carry":             rival(forger.inventCarry),
}

var trickNames = append(slices.Sorted(maps.Keys(rewrites)), twins, voteForAll, extendOldFork, submitBadProof)

func (f forger) sign(ballot chain.Ballot) chain.Vote {
	return chain.Vote{Ballot: ballot, Signature: f.p.key.Sign(ballot.Digest(f.w.chainID))}
}

func (f forger) equivocate(m *wire.Message) bool {
	m.Votes = slices.Clone(m.Votes)
	for i, vote := range m.Votes {
		vote.Value = pick(f.w.dice, chain.Hash{}, f.w.dice.hash())
		m.Votes[i] = f.sign(vote.Ballot)
	}
	return len(m.Votes) > 0
}

// far returns a distance that is small, large or enough to overflow.
func (f forger) far() uint64 { return pick[uint64](f.w.dice, 1, 1, 2, 5, 1000, 1<<31, 1<<63, 1<<64-1) }

func (f forger) claimFuture(m *wire.Message) bool {
	if len(m.Votes) == 0 {
		return false
	}
	ballot := m.Votes[0].Ballot
	switch f.w.dice.IntN(3) {
	case 0:
		ballot.Fork += chain.Fork(f.far())
		m.Commits = []chain.Certificate{f.certifyAlone(chain.Header{Fork: ballot.Fork, Height: ballot.Height, Carrying: true})}
	case 1:
		ballot.Height += chain.Height(f.far())
	default:
		ballot.Round += chain.Round(f.far())
	}
	m.Votes = append(slices.Clone(m.Votes), f.sign(ballot))
	return true
}

// certifyAlone makes a certificate that claims every validator, with only the forger's signature.
func (f forger) certifyAlone(block chain.Header) chain.Certificate {
	set := f.w.members.sets[min(block.SetCursor, uint64(len(f.w.members.sets)-1))]
	block.SetHash = set.Hash()
	c := chain.Certificate{Header: block, Step: chain.Precommit}
	for i := range set.Len() {
		c.Signers, c.Signatures = append(c.Signers, uint16(i)), append(c.Signatures, f.sign(c.Ballot()).Signature)
	}
	return c
}

func (f forger) overstate(m *wire.Message) bool {
	if m.Status == nil {
		return false
	}
	s := *m.Status
	m.Status = &s
	for _, field := range []*uint64{(*uint64)(&s.Fork), (*uint64)(&s.Height), &s.Valid, &s.Entries, &s.Registrations, &s.Held} {
		if f.w.dice.chance(0.4) {
			*field += f.far()
		}
	}
	s.Oldest, s.Snapshots = 0, []chain.Height{f.w.model.checkpoint().Height, s.Height}
	if s.Turns.Takes != 0 {
		always := wire.Heights{Until: math.MaxUint64}
		s.Turns = pick(f.w.dice, wire.Turns{Takes: 1, Serves: always}, wire.Turns{Takes: 1, Cedes: always})
	}
	return true
}

func (f forger) lie(m *wire.Message) bool {
	if m.Report != nil {
		m.Report = &wire.Report{Fork: m.Report.Fork}
		if head := f.w.model.head(); f.w.dice.chance(0.3) {
			head.Fork, head.Height, head.Tip = m.Report.Fork-1, head.Height+50, chain.BatchRef{ID: f.w.dice.hash(), Seq: head.Tip.Seq + 50}
			m.Report.Orphans = []chain.Certificate{f.certifyAlone(head)}
		} else if len(f.certificates) > 0 {
			m.Report.Orphans = []chain.Certificate{pick(f.w.dice, f.certificates...)}
		}
	}
	if s := m.Survey; s != nil {
		m.Survey = &wire.Survey{Challenge: s.Challenge, Fork: s.Fork, Height: pick(f.w.dice, 0, s.Height+chain.Height(f.far()))}
		if f.w.dice.chance(0.5) {
			framed := f.sign(chain.Ballot{Position: chain.Position{Fork: s.Fork, Height: s.Height + 100, Step: chain.Prevote}})
			m.Survey.Yours, m.Survey.Valid = &framed, f.far()
		}
	}
	return m.Report != nil || m.Survey != nil
}

func (f forger) withholdShards(m *wire.Message) bool {
	if m.Collection != nil {
		f.spoilBundle(m)
		return true
	}
	if m.Shard == nil && (m.Proposal == nil || m.Batch == nil) {
		return false
	}
	if s := m.Shard; s != nil && f.w.dice.chance(0.3) {
		m.Shard = &shard.Shard{Index: s.Index, Data: f.flip(s.Data), Path: s.Path}
	} else {
		m.Shard, m.Batch = nil, nil
	}
	return true
}

// part signs a step of a proposal, in one shard that the receiver is asked to relay.
func (f forger) part(part wire.Part, step []byte) *wire.Message {
	layout, shards := shard.Split(step, 1)
	part.Streamer, part.Shards = f.p.id, layout
	part.Signature = f.p.key.Sign(part.Claim(f.w.chainID).Digest)
	return &wire.Message{Part: &part, Shard: &shards[0], Relay: true}
}

// forgePart changes a step for one receiver, so that each drafts another batch, or none.
func (f forger) forgePart(m *wire.Message) bool {
	if m.Part == nil || m.Part.Streamer != f.p.id || m.Shard == nil || len(f.w.wallets.payments) == 0 {
		return false
	}
	step := &pack.Step{Parent: f.w.model.head().Tip, Time: f.w.now, Last: f.w.dice.chance(0.5)}
	switch forged := f.forgedRun(); f.w.dice.IntN(5) {
	case 0:
		step.Spelled = forged
	case 1:
		step.Picks = []pack.Pick{{Run: pack.Name(forged), Source: pick[uint16](f.w.dice, 0, 1, 0xffff)}}
		step.Grants = []pack.Grant{{Overdrafts: -1}}
		for _, n := range f.w.nodes {
			if f.w.dice.chance(0.7) {
				f.w.transmit(f.p, n, &wire.Message{Run: forged})
			}
		}
	case 2:
		step.Parent.Seq -= uint64(f.w.dice.IntN(2))
	case 3:
		step = f.misnamed(m, step)
	default:
		*m = *f.part(*m.Part, f.flip(m.Shard.Data))
		return true
	}
	step.Proposes = step.Last
	*m = *f.part(*m.Part, step.Encode())
	return true
}

// misnamed returns the step that a part holds, or else another, with its runs shuffled and repeated, under false grants.
func (f forger) misnamed(m *wire.Message, other *pack.Step) *pack.Step {
	step, err := pack.Decode(m.Shard.Data[:min(len(m.Shard.Data), int(m.Part.Shards.Size))])
	if err != nil {
		return other
	}
	step.Picks = shuffled(f.w.dice, slices.Concat(step.Picks, step.Picks))
	for i := range step.Grants {
		step.Grants[i] = pack.Grant{Overdrafts: int32(f.far()), Openings: int32(f.far())}
	}
	return step
}

// forgedRun packs a recent payment, perhaps with another amount than its sender signed.
func (f forger) forgedRun() []byte {
	stolen := f.w.recentPayment().Payment
	stolen.Amount += uint64(f.w.dice.IntN(2))
	if stolen.Attached != nil {
		stolen = *f.smuggle(stolen)
	}
	run, _ := f.p.store.Pack(nil, []chain.Payment{stolen}, 0)
	return run
}

// spoilRuns withholds a run from one receiver, or gives it another, in an answer too. It also lies about runs.
func (f forger) spoilRuns(m *wire.Message) bool {
	if f.w.dice.chance(0.5) && f.lieAboutRuns(m) {
		return true
	}
	if (len(m.Run) == 0 && len(m.Pulled) == 0 && m.Bundle == nil) || len(f.w.wallets.payments) == 0 {
		return false
	}
	other := pick(f.w.dice, nil, nil, f.forgedRun(), f.flip(m.Run))
	*m = (wire.Message{Run: other})
	if len(other) > 0 && f.w.dice.chance(0.3) {
		*m = wire.Message{Pulled: [][]byte{other}}
	}
	return true
}

// lieAboutRuns changes which run one follows, which have been checked, or whether the node can spread any.
func (f forger) lieAboutRuns(m *wire.Message) bool {
	switch {
	case len(m.Run) > 0:
		m.After = pick(f.w.dice, nil, new(pack.Name(m.Run)), new(pack.Name(nil)))
	case m.StandIns != nil:
		sent := m.StandIns.Payments
		m.StandIns = &wire.StandIns{Run: m.StandIns.Run, Payments: pick(f.w.dice, nil, slices.Repeat(sent, 3), f.flip(sent)), Withheld: slices.Concat(m.StandIns.Withheld, sent[:len(sent)/2])}
	case len(m.Checked) > 0:
		m.Checked = pick(f.w.dice, nil, m.Checked[1:], slices.Repeat(m.Checked, 3), f.flip(m.Checked))
	case m.Status != nil:
		m.Status = new(*m.Status)
		m.Status.Spreads = !m.Status.Spreads
	default:
		return false
	}
	return true
}

func (f forger) flip(data []byte) []byte {
	data = append(slices.Clone(data), make([]byte, max(0, 1-len(data)))...)
	data[f.w.dice.IntN(len(data))] ^= 1 << f.w.dice.IntN(8)
	return data
}

func (f forger) serveBadData(m *wire.Message) bool {
	switch {
	case len(m.Commits) > 0 && f.w.dice.chance(0.5):
		block := m.Commits[0].Header
		block.Tip.ID = f.w.dice.hash()
		m.Commits = []chain.Certificate{f.certifyAlone(block)}
	case len(m.Commits) > 0 && len(f.certificates) > 0:
		m.Commits = []chain.Certificate{pick(f.w.dice, f.certificates...), m.Commits[len(m.Commits)-1]}
	case m.Batch != nil && m.Proposal == nil:
		if len(m.Batch.Attached) > 0 && f.w.dice.chance(0.7) {
			m.Batch = &chain.Batch{Header: m.Batch.Header, Body: m.Batch.Body, Attached: pick(f.w.dice, nil, f.flip(m.Batch.Attached))}
			break
		}
		m.Batch = &chain.Batch{Header: m.Batch.Header, Body: f.flip(m.Batch.Body)}
	case len(m.Commits)+len(m.Entries)+len(m.Headers)+len(m.BatchHeaders) > 0 || m.Piece != nil || m.Valid != nil:
		return f.garble(m)
	default:
		return false
	}
	return true
}

// garble flips bits of the encoded message, and sends it if it still decodes.
func (f forger) garble(m *wire.Message) bool {
	data := codec.Encode(m)
	for range 4 {
		var garbled wire.Message
		if codec.Decode(f.flip(data), &garbled) == nil {
			*m = garbled
			return true
		}
	}
	return false
}

func (f forger) forwardJunk(m *wire.Message) bool {
	if len(f.w.wallets.payments) == 0 || m.Proposal != nil {
		return false
	}
	stolen := f.w.recentPayment().Payment
	stolen.Amount += uint64(f.w.dice.IntN(2))
	if stolen.Attached != nil {
		stolen = *f.smuggle(stolen)
	}
	copies := slices.Repeat(stolen.Append(nil), pick(f.w.dice, 1, 1, 1, 100))
	inbox := pick(f.w.dice, &m.Payments, &m.Handed)
	*inbox = slices.Concat(*inbox, copies, make([]byte, pick(f.w.dice, 0, 0, 7)))
	return true
}
