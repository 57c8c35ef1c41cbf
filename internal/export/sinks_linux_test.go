package export_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/export"
)

// text gives the story as a query of all columns does.
func (s story) text() string {
	hex := func(value *[32]byte) string {
		if value == nil {
			return ""
		}
		return chain.Hash(*value).String()
	}
	var lines []string
	for _, p := range s {
		transaction := (*[32]byte)(&p.Transaction)
		if p.Transaction.IsZero() {
			transaction = nil
		}
		lines = append(lines, fmt.Sprintf("%d,%d,%d,%s,%s,%s,%s,%s,%d,%d,%s,%d,%d,%d,%s", p.Cursor.Seq, p.Cursor.Index, p.Time, p.Kind, p.ID, hex(transaction),
			hex((*[32]byte)(p.From)), hex((*[32]byte)(p.To)), p.Amount, p.Fee, hex((*[32]byte)(p.FeeAccount)), p.Held, p.Freed, p.Reference, hex((*[32]byte)(p.WholeReference))))
	}
	return strings.Join(lines, "\n")
}

// allColumns takes a dialect's way to write a time in milliseconds, and bytes in hex.
func allColumns(millis, hex, table string) string {
	h := func(column string) string { return fmt.Sprintf(hex, column) }
	return fmt.Sprintf("select batch, place, %s, kind, %s, %s, %s, %s, amount, fee, %s, held, freed, reference, %s from %s order by batch, place",
		millis, h("id"), h("transaction_id"), h("from_account"), h("to_account"), h("fee_account"), h("whole_reference"), table)
}

var allInPostgres = allColumns("(extract(epoch from time) * 1000)::bigint", "encode(%s, 'hex')", "kestrel_postings")

func TestDuckDBReadsEveryColumn(t *testing.T) {
	s, dir := newStory(), t.TempDir()
	query := duckDB(t, dir)
	s.finish(t, must.Get(export.OpenFolder(dir, testChain, fromStart)))
	if got := query(allColumns("epoch_ms(time)", "lower(hex(%s))", "postings")); got != s.text() {
		t.Errorf("got\n%.900s\nwant\n%.900s", got, s.text())
	}
	if got := query("select count(*), min(batch) from postings where day = date '2030-02-01'"); got != "18,7" {
		t.Errorf("the second day has %s", got)
	}
}

// A warnings is a log that calls a function for each.
type warnings func()

func (w warnings) Write(line []byte) (int, error) {
	w()
	return len(line), nil
}

func TestEachTryConnectsAfreshWithADeadlineAtBothEnds(t *testing.T) {
	t.Parallel()
	s, db := newStory(), startPostgres(t)
	silent := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	services := filepath.Join(t.TempDir(), "services")
	name := func(hosts string) {
		must.Pass(t, os.WriteFile(services, fmt.Appendf(nil, "[books]\nuser=kestrel\ndbname=postgres\n%s\n", hosts), 0o600))
	}
	name("host=" + db.dir)
	warnedTwice, stop := context.WithCancel(t.Context())
	defer stop()
	warned := 0
	sink := must.Get(export.OpenDatabase(t.Context(), "service=books servicefile="+services, testChain, fromStart, slog.New(slog.NewTextHandler(warnings(func() {
		if warned++; warned == 2 {
			stop()
		}
	}), nil))))
	defer sink.Close()

	// The new primary is behind a host that never answers, and only the file says so.
	db.crash()
	standby := &postgres{t: t, bin: db.bin, dir: db.dir + "-standby"}
	must.Pass(t, os.Rename(db.dir, standby.dir))
	standby.url = "postgres://kestrel@/postgres?host=" + standby.dir
	t.Cleanup(func() { standby.crash(); os.RemoveAll(standby.dir) })
	standby.start()
	standby.query(`create table seen (statements bigint, idle text);
		create function look() returns trigger language plpgsql as $$ begin
			insert into seen select count(*), current_setting('idle_in_transaction_session_timeout') from pg_prepared_statements; return null; end $$;
		create trigger look after insert on kestrel_postings execute function look()`)
	name(fmt.Sprintf("host=127.0.0.1,%s\nport=%d,5432", standby.dir, silent.Addr().(*net.TCPAddr).Port))
	must.Pass(t, sink.Take(warnedTwice, s.page(0, 10)))
	if got := standby.query("select * from seen"); got != "0,45s" {
		t.Errorf("the session's named statements, and its limit on silence, are %s", got)
	}
}

func TestADatabaseHasEachPostingOnce(t *testing.T) {
	t.Parallel()
	s, db, warned := newStory(), startPostgres(t), func() { t.Error("it warns of nothing") }
	open := func(chainID chain.Hash) (*export.Database, error) {
		return export.OpenDatabase(t.Context(), db.url, chainID, fromStart, slog.New(slog.NewTextHandler(warnings(func() { warned() }), nil)))
	}
	refused := func(err error, cause string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
	first, second := must.Get(open(testChain)), must.Get(open(testChain))
	must.Pass(t, first.Take(t.Context(), s.page(0, 10)))
	must.Pass(t, second.Take(t.Context(), s.page(0, 10))) // as after a commit whose answer was lost
	must.Pass(t, first.Take(t.Context(), s.page(10, 20)))
	refused(second.Take(t.Context(), s.page(10, 25)), "another export")
	must.Pass(t, second.Close())

	db.crash()
	warned = func() { db.start(); warned = func() {} }
	must.Pass(t, first.Take(t.Context(), s.page(20, 30)))

	db.query("alter table kestrel_postings add constraint early check (batch < 12)")
	refused(first.Take(t.Context(), s.page(30, 40)), "early")
	must.Pass(t, first.Close())
	db.query("alter table kestrel_postings drop constraint early")
	s.finish(t, must.Get(open(testChain)))
	if got := db.query(allInPostgres); got != s.text() {
		t.Errorf("got\n%.900s\nwant\n%.900s", got, s.text())
	}

	_, err := open(chain.Hash{2})
	refused(err, "an export of chain")
	db.query("delete from kestrel_export")
	_, err = open(testChain)
	refused(err, "has rows")
}
