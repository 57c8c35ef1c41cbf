package anchor

import (
	"slices"

	"harbor.example/kestrel/chain"
)

// So many deputies are drawn that one nearly always serves. They come from their own range of rotas.
const deputies, deputyRange = 8, 1 << 62

// DrawSpan is how many blocks share their first turns' draw, once the cursor has moved among them.
const DrawSpan = 16

// SpanAbove returns the height that a height's span begins above.
func SpanAbove(height chain.Height) chain.Height { return (height - 1) / DrawSpan * DrawSpan }

// Blocks returns a committed block, if it is known.
type Blocks func(chain.Height) (chain.Header, bool)

// Turns returns who proposes at a height above parent, if the cursor stays where parent has it.
// The first lap ignores all but the first move in a span, or a proposer that moved the cursor could pick its successor every time.
// It is only a guess unless sure, which takes the span's blocks. The later turns need none, so all agree on those.
func (l *Log) Turns(parent chain.Header, height chain.Height, blocks Blocks) (turns chain.Rota, sure bool) {
	turns = l.Rota(parent.Fork, parent.Cursor, height)
	cursor, sure := l.firstMove(parent, SpanAbove(height), blocks)
	if cursor == parent.Cursor || cursor < l.FirstCursor() {
		return turns, sure && cursor == parent.Cursor
	}
	for round, key := range l.Rota(parent.Fork, cursor, height)[:chain.Lap] {
		if l.SetAt(parent.Cursor).Has(key) {
			turns[round] = key
		}
	}
	return turns, sure
}

// Deputies returns who may take the first turn at a height above parent if it is ceded, in the order of their claims.
// They are drawn as the first lap is, and there are none if that is a guess.
func (l *Log) Deputies(parent chain.Header, height chain.Height, blocks Blocks) []chain.Key {
	cursor, sure := l.firstMove(parent, SpanAbove(height), blocks)
	if !sure || (cursor != parent.Cursor && cursor < l.FirstCursor()) {
		return nil
	}
	hasLeft := func(key chain.Key) bool { return !l.SetAt(parent.Cursor).Has(key) }
	return slices.DeleteFunc(l.Rota(parent.Fork, cursor, height|deputyRange)[:deputies], hasLeft)
}

// firstMove returns the cursor after its first move above a height and up to a block, or the block's if it made none.
func (l *Log) firstMove(block chain.Header, above chain.Height, blocks Blocks) (cursor uint64, sure bool) {
	least := l.terms(block.Fork).Block.Cursor
	if after, _ := l.AnchoredAt(above + 1); after > 0 {
		least = max(least, l.anchored[after-1].Cursor)
	}
	for cursor, sure = block.Cursor, true; sure && block.Height > above; block, sure = blocks(block.Height - 1) {
		if block.Cursor != block.SetCursor {
			cursor = block.Cursor
		}
		if block.SetCursor <= least || block.Height == above+1 {
			break
		}
	}
	return cursor, sure
}

// Rota draws the turns at a height, among the set after the first cursor registrations.
// The fork and the cursor must not be past the log's.
func (l *Log) Rota(fork chain.Fork, cursor uint64, height chain.Height) chain.Rota {
	return l.SetAt(cursor).Draw(l.Seed(fork, cursor), height)
}

// Seed covers the anchor's signatures on the entry that opened a fork, and on the last of the first
// cursor registrations. Nobody in that set knew both when choosing a key or a stake.
func (l *Log) Seed(fork chain.Fork, cursor uint64) chain.Hash {
	return chain.Digest("kestrel/draw/v1", []chain.Hash{l.terms(fork).Seed, l.lastOf(cursor).Seed})
}
