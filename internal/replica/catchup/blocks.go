package catchup

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/peers"
)

// pushesKept is how many pushed commits may wait for those before them to be verified.
const pushesKept = 8

// blockFetch pulls the parts of the block chain and the anchor's log that peers have.
type blockFetch struct {
	entries, commits, headers peers.Request
	haveEntries               peers.Census[uint64]
	haveCommits               peers.Census[chain.Position]
	// answers are verified one at a time, so that what many peers send is verified once.
	answers   []Commits
	verifying bool
	// gapTop is a known block whose parent is missing.
	gapTop chain.Height
}

// Commits are one peer's unverified certificates, from the block after the head up.
type Commits struct {
	From         chain.Key
	Certificates []chain.Certificate
}

func (m *Machine) pullLog() {
	if known := m.Anchor.Len(); m.Relay {
		longer := peers.Sources{Claims: func(p *peers.Peer) bool { return p.Status.Entries > known }}
		longer.Unclaimed = !m.blocks.haveEntries.Any(m.Peers, known, longer.Claims)
		m.Peers.Pull(&m.blocks.entries, wire.Want{Kind: wire.WantEntries, From: known}, longer)
	}
}

func (m *Machine) pullCommits(goal Goal) *Commits {
	f, head := &m.blocks, m.Chain.Head().Height
	if f.verifying || goal.NoRoomForBlocks {
		return nil
	}
	for len(f.answers) > 0 {
		answer := f.answers[0]
		f.answers[0], f.answers = Commits{}, f.answers[1:]
		for len(answer.Certificates) > 0 && answer.Certificates[0].Header.Height <= head {
			answer.Certificates = answer.Certificates[1:]
		}
		f.verifying = len(answer.Certificates) > 0
		if f.verifying {
			return &answer
		}
	}
	ahead := peers.Sources{Claims: func(p *peers.Peer) bool { return p.Status.Fork == goal.Fork && p.Status.Height > head }}
	ahead.Unclaimed = !f.haveCommits.Any(m.Peers, chain.Position{Fork: goal.Fork, Height: head}, ahead.Claims)
	// Far behind, or just after a start, there is no point in waiting for votes that are on their way.
	if f.commits.Tries() == 0 && !goal.Starting {
		ahead.Patience = peers.InFlight
	}
	want := wire.Want{Kind: wire.WantCommits, From: uint64(head + 1)}
	if m.Peers.Pull(&f.commits, want, ahead) && f.commits.Tries() > 1 {
		want.Count = 1 // one honest node may have the commit, among many liars that claim it
		m.Peers.AskAnHonestOne(&f.commits, goal.Set, want, ahead.Claims)
	}
	return nil
}

// OnCommits takes certificates from a peer that was asked for them, or from an upstream that pushes the next.
func (m *Machine) OnCommits(p *peers.Peer, certs []chain.Certificate, upstream bool) {
	pushed := upstream && len(m.blocks.answers) < pushesKept && certs[0].Header.Height <= m.Chain.Head().Height+pushesKept
	if p.Answered(peers.Question{Kind: wire.WantCommits}) || p.Answered(peers.Question{Kind: wire.WantRound}) || pushed {
		m.blocks.answers = append(m.blocks.answers, Commits{p.Key, certs[:min(len(certs), maxCommits)]})
	}
}

// CommitsDone ends the work on a Step's Commits, whatever came of it.
func (m *Machine) CommitsDone() {
	m.blocks.verifying = false
	m.Clock.WakeAt(m.Clock.Now())
}

func (m *Machine) hasBlock(height chain.Height) bool {
	_, ok := m.Chain.Block(height)
	return ok
}

// fillGap fetches the headers that a jump to the checkpoint skipped, downward by their hashes.
func (m *Machine) fillGap(goal Goal) {
	next, top := m.Chain.Published().Height+1, &m.blocks.gapTop
	if next > m.Chain.Head().Height || m.hasBlock(next) || m.Paused() || goal.NoRoomForBlocks {
		*top = 0
		return
	}
	if *top <= next || !m.hasBlock(*top) {
		for *top = next; !m.hasBlock(*top); *top++ {
		}
	}
	want := wire.Want{Kind: wire.WantHeaders, From: uint64(*top - 1), Count: uint64(*top - next)}
	pull := m.Peers.Pull
	if asked := m.blocks.headers.Want(); want.From < asked.From && asked.From-want.From < min(asked.Count, maxHeaders) {
		pull = m.Peers.PullRest
	}
	pull(&m.blocks.headers, want, peers.Sources{
		Claims: func(p *peers.Peer) bool { return p.Status.Height >= *top-1 }, Bytes: int(min(want.Count, maxHeaders)) * headerBytes,
	})
}

// OnHeaders returns those of a peer's headers that fill the gap, newest first. The caller keeps them.
func (m *Machine) OnHeaders(headers []chain.Header) []chain.Header {
	top, ok := m.Chain.Block(m.blocks.gapTop)
	if !ok {
		return nil
	}
	child := top.Header
	for len(headers) > 0 && headers[0].Height >= child.Height {
		headers = headers[1:] // a liar could otherwise spoil each answer, by sending its first header sooner
	}
	for i, header := range headers {
		if header.Hash() != child.Parent || header.Height <= m.Chain.Published().Height || m.hasBlock(header.Height) {
			return headers[:i]
		}
		child, m.blocks.gapTop = header, header.Height
	}
	return headers
}
