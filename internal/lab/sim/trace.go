package sim

import (
	"fmt"
	"log/slog"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/peer/wire"
)

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%8.3f %s\n", w.now.Sub(dawn).Seconds(), fmt.Sprintf(format, args...))
	}
}

// logger puts a node's log records in the trace, without their wall-clock times.
func (n *node) logger() *slog.Logger { return n.w.loggerOf(n) }

func (w *world) loggerOf(who fmt.Stringer) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, who}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type logWriter struct {
	w   *world
	who fmt.Stringer
}

func (l logWriter) Write(line []byte) (int, error) {
	l.w.tracef("%s log %s", l.who, strings.TrimSpace(string(line)))
	return len(line), nil
}

func short(h chain.Hash) string { return h.String()[:6] }

func describeBlock(h chain.Header) string {
	return fmt.Sprintf("%d/%d:%s(cursor %d, tip %d:%s, carrying %t)",
		h.Fork, h.Height, short(h.Hash()), h.Cursor, h.Tip.Seq, short(h.Tip.ID), h.Carrying)
}

func describeMessage(m *wire.Message) string {
	var text strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&text, " "+format, args...) }
	if m.Status != nil {
		status := *m.Status
		status.Custody = nil // a pointer prints as its address
		add("status%v custody=%t", status, m.Status.Custody != nil)
	}
	for _, v := range m.Votes {
		add("%s %d/%d/%d:%s", v.Step, v.Fork, v.Height, v.Round, short(v.Value))
	}
	if p := m.Proposal; p != nil {
		add("proposal round %d %s evidence=%t", p.Round, describeBlock(p.Header), p.Evidence != nil)
	}
	if m.Part != nil {
		add("part %d:%s for %s", m.Part.Index, short(m.Part.Shards.Root), m.Part.Position())
	}
	if m.Bundle != nil {
		add("bundle %s", short(m.Bundle.Shards.Root))
	}
	if m.Shard != nil {
		add("shard %d", m.Shard.Index)
	}
	if m.Report != nil {
		add("report fork %d partial=%t", m.Report.Fork, m.Report.Partial)
		for _, c := range m.Report.Orphans {
			add("%s %s", c.Step, describeBlock(c.Header))
		}
	}
	if want := m.Want; want != nil {
		add("want %d from %d count %d %s", want.Kind, want.From, want.Count, short(want.ID))
	}
	if want := m.Refused; want != nil {
		add("refused %d from %d count %d %s", want.Kind, want.From, want.Count, short(want.ID))
	}
	if m.Valid != nil {
		add("valid round %d %s", m.Valid.Round, describeBlock(m.Valid.Header))
	}
	if m.Batch != nil {
		add("batch %d:%s", m.Batch.Header.Seq, short(m.Batch.Header.ID()))
	}
	if m.Piece != nil {
		add("piece %d of height %d", m.Piece.Index, m.Piece.Height)
	}
	if s := m.Survey; s != nil {
		add("survey %d/%d valid %d yours=%t recovering=%t", s.Fork, s.Height, s.Valid, s.Yours != nil, s.Recovering)
	}
	if p := m.Plea; p != nil {
		add("plea %s level %d feed=%t stranded=%t", short(p.Challenge), p.Level, p.Feed, p.Stranded)
	}
	if p := m.Place; p != nil {
		add("place %s room %d level %d serving=%t", short(p.Challenge), p.Room, p.Level, p.Serving)
	}
	if a := m.Assurance; a != nil {
		add("%d words for %s", len(a.Words), short(a.Challenge))
	}
	if m.Pushed != nil {
		add("pushed %d:%s", m.Pushed.Header.Seq, short(m.Pushed.Header.ID()))
	}
	names := [...]string{"posts", "payments", "entries", "commits", "headers", "batch headers", "bytes of a run", "runs wanted", "runs pulled", "runs lacked", "handed", "runs checked"}
	for i, count := range [...]int{
		len(m.Posts) / chain.PaymentSize, len(m.Payments) / chain.PaymentSize, len(m.Entries), len(m.Commits), len(m.Headers), len(m.BatchHeaders),
		len(m.Run), len(m.WantRuns), len(m.Pulled), len(m.Lacks), len(m.Handed) / chain.PaymentSize, len(m.Checked) / len(wire.RunName{}),
	} {
		if count > 0 {
			add("%d %s", count, names[i])
		}
	}
	return text.String()
}
