package gather

import (
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/peer/wire"
)

const (
	// statusEvery is how often a vote takes a bulletin along. Every node checks and decodes each one.
	statusEvery = 400 * time.Millisecond
	// A quiet node sends one each heartbeat, which costs it no more than a vote does.
	heartbeat, heartbeatGap = 500 * time.Millisecond, 900 * time.Microsecond
	// A vote that has led to no commit goes again after repeatAfter, by way of other collectors.
	repeatAfter, repeatGap = 300 * time.Millisecond, 600 * time.Microsecond
)

// posts is what this node has last sent on the tracks.
type posts struct {
	voted               chain.Position
	votedAt, bulletinAt chain.Time
}

// Heartbeat is the longest that a node should send nothing for.
func (g *Gatherer) Heartbeat() time.Duration {
	return g.cfg.Table.Paced(g.cfg.Set(), heartbeat, heartbeatGap)
}

// RepeatAfter is how long a vote is left to its collectors.
func (g *Gatherer) RepeatAfter() time.Duration {
	return g.cfg.Table.Paced(g.cfg.Set(), repeatAfter, repeatGap)
}

// pairOf turns with each step, which spreads the work, and gives any two collectors only one vote in eight to hold up.
func pairOf(at chain.Position) wire.Pair {
	return wire.Pair((2*(uint64(at.Height)+uint64(at.Round)) + uint64(at.Step)) % wire.Pairs)
}

// Post gives send the messages that take this node's status and votes to all. A vote does not wait for a bulletin to be signed.
func (g *Gatherer) Post(news wire.News, hasty bool, send func(wire.Tracks, *wire.Message)) {
	now, last, voted := g.now(), &g.posts, false
	if count := len(news.Votes); count > 0 && news.Votes[count-1].Position != last.voted {
		last.voted, last.votedAt, voted = news.Votes[count-1].Position, now, true
	}
	// Nodes vote at about the same time, so their heartbeats share collectors and bundles too.
	pair := (pairOf(last.voted) + wire.Pair(now.Sub(last.votedAt)/g.RepeatAfter()%wire.Pairs)) % wire.Pairs
	post, sent := &wire.Post{Pair: pair, Hasty: hasty}, false
	if hasty || !voted || now.Sub(last.bulletinAt) >= statusEvery {
		last.bulletinAt = now
		b := &wire.Bulletin{From: wire.TagOf(g.self.key), Stamp: news.Status.Stamp, Status: codec.Encode(news.Status)}
		g.cfg.Key.Later(b.Statement(g.cfg.ChainID), func(signature chain.Signature) {
			b.Signature = signature
			g.collect(item{from: g.self, pair: pair, hasty: hasty, bulletin: b})
			if sent {
				send(pair.Tracks(), wire.About(wire.Posted{Post: &wire.Post{Pair: pair, Hasty: hasty, Bulletin: b}}))
			} else {
				post.Bulletin = b
			}
		})
	}
	sent = true
	send(pair.Tracks(), news.With(wire.Posted{Post: post, Votes: news.Votes}))
	for _, vote := range news.Votes {
		g.collect(item{from: g.self, pair: pair, hasty: hasty, vote: vote})
	}
	g.sendDueBundles()
}
