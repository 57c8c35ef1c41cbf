package gather

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/jobs/jobstest"
	"harbor.example/kestrel/internal/replica/peers"
)

// A fakeKey signs by writing the digest beside itself.
type fakeKey chain.Key

func (k fakeKey) Public() chain.Key { return chain.Key(k) }

func (k fakeKey) Sign(digest chain.Hash) chain.Signature {
	return chain.Signature(append(digest[:], k[:]...))
}

type fakeVerifier struct{ checked *int }

func (fakeVerifier) Verify(c chain.Claim) bool { return fakeKey(c.Key).Sign(c.Digest) == c.Signature }

func (v fakeVerifier) Forged(claims []chain.Claim) (forged []int) {
	*v.checked += len(claims)
	for i, c := range claims {
		if !v.Verify(c) {
			forged = append(forged, i)
		}
	}
	return forged
}

const tick = 5 * time.Millisecond

// A cluster's sites are 60 ms apart. Its nodes send only heartbeats, and the votes that a test casts.
type cluster struct {
	*jobstest.Queue
	clock  alarm.Alarm
	nodes  []*node
	byKey  map[chain.Key]*node
	flying map[chain.Time][]func()
	loses  func(from, to *node, m *wire.Message) bool
}

type node struct {
	*Gatherer
	c                   *cluster
	key                 fakeKey
	site, checked       int
	beatAt              chain.Time
	votes               map[chain.Key][]chain.Vote
	runs                int
	complaints, accused []chain.Key
}

func newCluster(sites int, stakes ...chain.Stake) *cluster {
	c := &cluster{Queue: jobstest.New(), byKey: map[chain.Key]*node{}, flying: map[chain.Time][]func(){}}
	c.clock.Set(1_000_000)
	var members []chain.Validator
	for i, stake := range stakes {
		members = append(members, chain.Validator{Key: chain.Key(chain.Digest("key", nil, uint64(i))), Stake: stake})
	}
	set := chain.NewSet(slices.Clone(members), len(members))
	for i, v := range members {
		n := &node{c: c, key: fakeKey(v.Key), site: i % sites, votes: map[chain.Key][]chain.Vote{}}
		n.Gatherer = New(Config{
			Key: statement.Local(n.key), Verifier: fakeVerifier{&n.checked}, Dice: rand.New(rand.NewPCG(uint64(i), 0)),
			Clock: &c.clock, Table: peers.New(v.Key, &c.clock, 0), Jobs: c.Runner, Set: func() *chain.Set { return set },
			Status: n.status, SendAll: n.sendAll, Deliver: func(from chain.Key, m *wire.Message, _ time.Duration) { n.receive(from, m) },
			Accuse:   func(voter chain.Key, _, _ chain.Vote) { n.accused = append(n.accused, voter) },
			Complain: func(link chain.Key, _ error) { n.complaints = append(n.complaints, link) },
		})
		others := slices.Delete(slices.Clone(members), i, i+1)
		n.Want(others)
		for _, other := range others {
			n.cfg.Table.Up(other.Key, false)
		}
		c.nodes, c.byKey[v.Key] = append(c.nodes, n), n
	}
	c.run(3 * time.Second)
	return c
}

func evenCluster(sites, validators int) *cluster {
	return newCluster(sites, slices.Repeat([]chain.Stake{1000}, validators)...)
}

func (c *cluster) run(d time.Duration) {
	for end := c.clock.Now().Add(d); c.clock.Now() < end; {
		c.clock.Set(c.clock.Now().Add(tick))
		for _, arrive := range c.flying[c.clock.Now()] {
			arrive()
		}
		delete(c.flying, c.clock.Now())
		for _, n := range c.nodes {
			n.Step(true, false)
			if c.clock.Every(&n.beatAt, heartbeat) {
				n.post()
			}
		}
		c.Drain()
	}
}

func (n *node) status() *wire.Status {
	s := new(wire.Status)
	n.Mark(s)
	return s
}

func (n *node) post(votes ...chain.Vote) {
	n.Post(wire.News{Status: n.status(), Votes: votes}, false, func(tracks wire.Tracks, m *wire.Message) {
		n.sendAll(n.takers(tracks), m)
	})
}

func (n *node) takers(tracks wire.Tracks) (keys []chain.Key) {
	for _, p := range n.cfg.Table.Connected() {
		if p.Status.Spared&tracks != tracks {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

func (n *node) sendAll(links []chain.Key, m *wire.Message) {
	for _, link := range links {
		to, at := n.c.byKey[link], n.now().Add(tick)
		if to.site != n.site {
			at = n.now().Add(30 * time.Millisecond)
		}
		if n.c.loses == nil || !n.c.loses(n, to, m) {
			n.c.flying[at] = append(n.c.flying[at], func() { to.receive(n.key.Public(), m) })
		}
	}
}

func (n *node) receive(from chain.Key, m *wire.Message) {
	n.cfg.Table.Hear(from, m.Status)
	n.votes[from] = append(n.votes[from], m.Votes...)
	n.runs += min(len(m.Run), 1)
	switch {
	case m.Post != nil:
		n.OnPost(from, wire.Posted{Post: m.Post, Votes: m.Votes, Body: m.AsRun()})
	case m.Collection != nil:
		n.OnCollection(from, m.Collection)
	case m.Probe != nil:
		n.OnProbe(from, m.Probe)
	}
}

func (n *node) vote(ballot chain.Ballot) chain.Vote {
	return chain.Vote{Ballot: ballot, Signature: n.key.Sign(ballot.Digest(chain.Hash{}))}
}

func (n *node) collector(track int) *node {
	if v := n.tracks[track].collector; v != nil {
		return n.c.byKey[v.key]
	}
	return n
}

// listener returns a node that is spared every track.
func (c *cluster) listener() *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.Spared() == 1<<wire.TrackCount-1 })]
}

func ballotAt(height chain.Height, step chain.Step) chain.Ballot {
	return chain.Ballot{Position: chain.Position{Height: height, Step: step}, Value: chain.Hash{1}}
}

func (c *cluster) allVote(ballot chain.Ballot) {
	for _, n := range c.nodes {
		n.post(n.vote(ballot))
	}
}

func TestEachSiteHasItsOwnTwinCollectors(t *testing.T) {
	for name, c := range map[string]struct{ sites, validators, mostTakers int }{
		"four sites": {4, 60, 8}, "one site in two groups": {1, 100, 4},
	} {
		cluster := evenCluster(c.sites, c.validators)
		for _, n := range cluster.nodes {
			for pair := range wire.Pair(wire.Pairs) {
				even, odd := n.collector(2*int(pair)), n.collector(2*int(pair)+1)
				if even.site != n.site || odd.site != n.site || (even == odd && even != n) {
					t.Fatalf("%s: a node of site %d has collectors in sites %d and %d", name, n.site, even.site, odd.site)
				}
				if takers, audience := len(n.takers(pair.Tracks())), len(n.audience(pair.Tracks())); takers > c.mostTakers || audience > mostAudience {
					t.Fatalf("%s: a vote goes to %d, and a bundle to %d", name, takers, audience)
				}
			}
		}
	}
}

func TestASmallSetIsSparedNothing(t *testing.T) {
	for _, n := range evenCluster(1, gatherFrom).nodes {
		if n.InUse() || n.Spared() != 0 || n.others[0].measured() {
			t.Fatal("it has collectors, or has looked for them")
		}
	}
}

func TestTinySeatsCollectNothing(t *testing.T) {
	c := newCluster(1, append(slices.Repeat([]chain.Stake{1000}, 8), slices.Repeat([]chain.Stake{1}, 50)...)...)
	for _, n := range c.nodes[8:] {
		if bits.OnesCount16(uint16(n.Spared())) != wire.TrackCount {
			t.Fatalf("one is spared only %b", n.Spared())
		}
	}
}

func TestEveryVoteComesAndIsCheckedOnce(t *testing.T) {
	c := evenCluster(2, 60)
	n, ballot := c.listener(), ballotAt(1, chain.Prevote)
	c.loses = func(_, to *node, m *wire.Message) bool {
		if m.Collection != nil {
			m.Collection.Bulletins = nil
		}
		return false
	}
	c.run(linger + 50*time.Millisecond)
	n.checked = 0
	c.allVote(ballot)
	c.run(45 * time.Millisecond)
	if stake := n.cfg.Set().StakeOf(func(key chain.Key) bool { return len(n.votes[key]) > 0 }); !n.cfg.Set().IsQuorum(stake) {
		t.Errorf("after one crossing it has the votes of %d", stake)
	}
	c.run(linger)
	for _, other := range c.nodes {
		if key, vote := other.key.Public(), other.vote(ballot); other != n && (!slices.Equal(n.votes[key], []chain.Vote{vote}) || !n.Checked(key, vote)) {
			t.Fatalf("it has %d votes of one validator", len(n.votes[key]))
		}
	}
	if n.checked != len(c.nodes)-1 {
		t.Errorf("it checked %d signatures", n.checked)
	}
}

func TestAForgeryBarsItsCollectorAndHidesNoVote(t *testing.T) {
	c := evenCluster(1, 60)
	n, ballot := c.listener(), ballotAt(1, chain.Prevote)
	track := 2 * int(pairOf(ballot.Position))
	liar, victim := n.collector(track), n.collector((track+2)%wire.TrackCount)
	sheet := wire.Sheet{Ballot: ballot}
	sheet.Add(wire.TagOf(victim.key.Public()), chain.Signature{1})
	n.OnCollection(liar.key.Public(), &wire.Collection{Pair: pairOf(ballot.Position), Sheets: []wire.Sheet{sheet}})
	c.run(tick)
	if len(n.votes[victim.key.Public()]) > 0 || !slices.Equal(n.complaints, []chain.Key{liar.key.Public()}) {
		t.Fatalf("it took %d votes, and made %d complaints", len(n.votes[victim.key.Public()]), len(n.complaints))
	}
	victim.post(victim.vote(ballot))
	c.run(time.Second)
	if !slices.Contains(n.votes[victim.key.Public()], victim.vote(ballot)) || n.Checked(victim.key.Public(), chain.Vote{Ballot: ballot}) {
		t.Error("the forgery took the true vote's place")
	}
	for track := range wire.TrackCount {
		if n.collector(track) == liar {
			t.Errorf("the forger still collects track %d", track)
		}
	}
}

func TestBothValuesOfAVoterCome(t *testing.T) {
	c := evenCluster(1, 60)
	n, first := c.listener(), ballotAt(1, chain.Prevote)
	second, pair := chain.Ballot{Position: first.Position}, pairOf(first.Position)
	liar := c.nodes[slices.IndexFunc(c.nodes, func(other *node) bool { return other != n && other.Spared() == n.Spared() })]
	for i, ballot := range []chain.Ballot{first, second} {
		n.collector(2*int(pair)+i).OnPost(liar.key.Public(), wire.Posted{Post: &wire.Post{Pair: pair}, Votes: []chain.Vote{liar.vote(ballot)}})
	}
	c.run(2 * linger)
	if votes := n.votes[liar.key.Public()]; len(votes) != 2 || !slices.Equal(n.accused, []chain.Key{liar.key.Public()}) {
		t.Errorf("it has %d, and accuses %v", len(votes), n.accused)
	}
}

func TestARunComesOnceAndOnlyAsItsOwnerSentIt(t *testing.T) {
	c := evenCluster(1, runsFrom*gatherFrom+1)
	n, owner := c.listener(), c.nodes[len(c.nodes)-1]
	send := func(tracks wire.Tracks, m *wire.Message) { owner.sendAll(owner.takers(tracks), m) }
	var bundle wire.Collection
	c.loses = func(_, to *node, m *wire.Message) bool {
		if to == n && m.Collection != nil && len(m.Collection.Runs) > 0 {
			bundle = *m.Collection
		}
		return false
	}
	if owner.PostRun(wire.Run{Body: make([]byte, maxRun+1)}, send) || !owner.PostRun(wire.Run{Body: []byte{1}}, send) {
		t.Fatal("only a small run should go on tracks")
	}
	c.run(2 * runLinger)
	liar := n.collector(2 * int(bundle.Pair))
	forged := bundle.Runs[0]
	forged.Stamp, forged.Run.Body = forged.Stamp+1, []byte{2}
	bundle.Runs = []wire.SignedRun{bundle.Runs[0], forged}
	n.OnCollection(liar.key.Public(), &bundle)
	c.run(tick)
	if n.runs != 1 || len(n.complaints) != 1 {
		t.Errorf("it took %d runs, and made %d complaints", n.runs, len(n.complaints))
	}
}

func TestSavedBulletinsKeepNoDeadValidatorAlive(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	dead := c.nodes[slices.IndexFunc(c.nodes, func(other *node) bool { return other != n && other.Spared() == n.Spared() })]
	var saved []wire.Bulletin
	c.loses = func(from, _ *node, m *wire.Message) bool {
		if from == dead && m.Post != nil {
			saved = append(saved, *m.Post.Bulletin)
		}
		return from == dead
	}
	c.run(5 * time.Second)
	heard, doled := n.cfg.Table.Get(dead.key.Public()).Heard, saved
	for i, b := range []wire.Bulletin{doled[0], doled[len(doled)/2], doled[len(doled)-1]} {
		n.OnCollection(n.collector(0).key.Public(), &wire.Collection{Bulletins: []wire.Bulletin{b}})
		c.run(tick)
		if fresh := i == 2; (n.cfg.Table.Get(dead.key.Public()).Heard > heard) != fresh {
			t.Errorf("a bulletin of %s ago: want heard %t", b.Stamp.Age(n.now()), fresh)
		}
	}
}

func TestAHeldBackBulletinDoesNotReplaceANewerStatus(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	sender := c.nodes[slices.IndexFunc(c.nodes, func(other *node) bool { return other != n && other.Spared() == n.Spared() })]
	var last wire.Bulletin
	c.loses = func(from, _ *node, m *wire.Message) bool {
		if from == sender && m.Post != nil {
			last = *m.Post.Bulletin
		}
		return from == sender
	}
	c.run(time.Second)
	held, newer := last, sender.status()
	n.receive(sender.key.Public(), wire.News{Status: newer}.Alone())
	n.OnCollection(n.collector(0).key.Public(), &wire.Collection{Bulletins: []wire.Bulletin{held}})
	c.run(tick)
	if n.find(sender.key.Public()).stamp != held.Stamp || n.cfg.Table.Get(sender.key.Public()).Status.Stamp != newer.Stamp {
		t.Error("the bulletin was not opened, or has replaced the status")
	}
}

func TestCollectorsCanNotMakeAValidatorSeemSilent(t *testing.T) {
	c := evenCluster(2, 60)
	n := c.listener()
	c.loses = func(_, _ *node, m *wire.Message) bool { return m.Collection != nil }
	for range 100 {
		c.run(50 * time.Millisecond)
		for _, p := range n.cfg.Table.Connected() {
			if silence := n.now().Sub(p.StatusAt); silence > 1200*time.Millisecond {
				t.Fatalf("one was not heard for %s", silence)
			}
		}
	}
}

func TestALiarsFloodIsNotMultiplied(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	liar, collector := n.collector(2), n.collector(0)
	const seconds = 3
	for height := range chain.Height(seconds * time.Second / tick) {
		for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
			collector.OnPost(liar.key.Public(), wire.Posted{Post: &wire.Post{Hasty: true}, Votes: []chain.Vote{liar.vote(ballotAt(height, step))}})
		}
		c.run(tick)
	}
	if got := len(n.votes[liar.key.Public()]); got == 0 || got > 1+int((seconds*time.Second+burst)/collectCost) {
		t.Errorf("%d votes were passed on", got)
	}
}

// play has all vote on some heights, and calls each before every vote.
func (c *cluster) play(heights chain.Height, each func(chain.Ballot)) {
	for height := range heights {
		for _, step := range []chain.Step{chain.Prevote, chain.Precommit} {
			each(ballotAt(height, step))
			c.allVote(ballotAt(height, step))
			c.run(30 * time.Millisecond)
		}
		for _, n := range c.nodes {
			n.Committed(ballotAt(height, chain.Precommit))
		}
	}
	c.run(2 * time.Second)
}

func TestALiarThatIsQuickerFramesNoCollector(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	c.play(3*wire.Pairs, func(ballot chain.Ballot) {
		sheet := wire.Sheet{Ballot: ballot}
		for _, voter := range c.nodes {
			sheet.Add(wire.TagOf(voter.key.Public()), voter.vote(ballot).Signature)
		}
		n.post(n.vote(ballot))
		n.OnCollection(n.collector(0).key.Public(), &wire.Collection{Sheets: []wire.Sheet{sheet}})
	})
	if n.failed.Len() > 0 {
		t.Errorf("%d were barred", n.failed.Len())
	}
}

func TestOneHostileTurnStarvesNoCollectorOut(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	for i := range 100 {
		part := &wire.Part{Height: 1 + chain.Height(i%2), Round: chain.Round(i % 2 * i), Shards: shard.Layout{Count: wire.TrackCount, Size: uint32(i)}}
		n.PassOn(wire.About(part.Over(wire.Share{Shard: &shard.Shard{}, Tracks: wire.Track(0)})))
	}
	c.run(time.Second)
	if n.failed.Len() > 0 {
		t.Errorf("%d were barred", n.failed.Len())
	}
}

func TestTwinsThatHoldEachQuorumBackAreReplaced(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	pair := pairOf(ballotAt(0, chain.Prevote).Position)
	twins := []*node{n.collector(2 * int(pair)), n.collector(2*int(pair) + 1)}
	for turn := range chain.Height(mostQuorumsMissed) {
		var held []func()
		c.loses = func(from, to *node, m *wire.Message) bool {
			holds := m.Collection != nil && m.Collection.Pair == pair
			if holds {
				held = append(held, func() { to.receive(from.key.Public(), m) })
			}
			return holds
		}
		ballot := ballotAt(turn*wire.Pairs, chain.Prevote)
		for range 2 {
			c.allVote(ballot)
			c.run(repeatAfter + tick)
		}
		c.loses = nil
		for _, arrive := range held {
			arrive()
		}
		ballot.Step = chain.Precommit
		c.allVote(ballot)
		c.run(30 * time.Millisecond)
		n.Committed(ballot)
		c.run(2 * twinGrace)
	}
	for _, twin := range twins {
		if !n.failed.Has(n.now(), twin.key.Public()) {
			t.Error("one is not barred")
		}
	}
}

func TestOnlyCollectorsThatMissQuorumsAreReplaced(t *testing.T) {
	c := evenCluster(1, 60)
	n := c.listener()
	before, mute := n.tracks, n.collector(0)
	c.loses = func(from, _ *node, m *wire.Message) bool { return from == mute && m.Collection != nil }
	c.play(3*wire.Pairs, func(chain.Ballot) {})
	for track := range wire.TrackCount {
		wasMute := before[track].collector == n.find(mute.key.Public())
		if now := n.collector(track); now == mute || (n.failed.Has(n.now(), before[track].collector.key) != wasMute) || len(n.takers(wire.Track(track))) > 3 {
			t.Errorf("track %d: the mute one stays, another has gone, or %d take it straight", track, len(n.takers(wire.Track(track))))
		}
	}
}
