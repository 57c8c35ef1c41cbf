package export

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wait"
)

//go:embed postgres.sql
var schema string

var columns = []string{
	"batch", "place", "time", "kind", "id", "transaction_id", "from_account", "to_account",
	"amount", "fee", "fee_account", "held", "freed", "reference", "whole_reference",
}

const (
	// longestTry gives up on a server that has gone silent. A page takes well under a second.
	longestTry = time.Minute
	// longestConnect is for each address, so that a silent primary leaves time for its standby.
	longestConnect = 5 * time.Second
	// begin has the server give up on a silent export within that minute too, since the next run needs its lock.
	// Only the keep-alives end a wait for the rows of a copy.
	begin = `begin; set local idle_in_transaction_session_timeout = '45s';
		set local tcp_keepalives_idle = 10; set local tcp_keepalives_interval = 5; set local tcp_keepalives_count = 4`
)

var errOvertaken = errors.New("its cursor has moved, so another export is writing to it, or it was restored; run the export again to go on from there")

// A Database is a sink in PostgreSQL. Each page and its cursor are one transaction.
type Database struct {
	url   string
	conn  *pgx.Conn
	place Place
	log   *slog.Logger
}

// OpenDatabase connects as libpq would, and makes the tables if need be. The log is warned while a later connection fails.
func OpenDatabase(ctx context.Context, url string, chainID chain.Hash, start Start, log *slog.Logger) (*Database, error) {
	d := &Database{url: url, log: log}
	if err := d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error { return d.load(ctx, tx, chainID, start) }); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Database) transact(ctx context.Context, run func(context.Context, pgx.Tx) error) (err error) {
	ctx, cancel := context.WithTimeout(ctx, longestTry)
	defer cancel()
	if d.conn == nil || d.conn.IsClosed() {
		if d.conn, err = connect(ctx, d.url); err != nil {
			return err
		}
	}
	return pgx.BeginTxFunc(ctx, d.conn, pgx.TxOptions{BeginQuery: begin}, func(tx pgx.Tx) error { return run(ctx, tx) })
}

// connect reads the URL's certificates and password file afresh, and leaves nothing in the session, which a pooler may share.
func connect(ctx context.Context, url string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil { // its text may hold the password
		return nil, errors.New("want a URL such as postgres://USER@HOST/DATABASE, whose files and parameters are sound")
	}
	config.ConnectTimeout, config.DefaultQueryExecMode = cmp.Or(config.ConnectTimeout, longestConnect), pgx.QueryExecModeDescribeExec
	return pgx.ConnectConfig(ctx, config)
}

func (d *Database) load(ctx context.Context, tx pgx.Tx, chainID chain.Hash, start Start) error {
	var begun, hasRows bool
	if err := tx.QueryRow(ctx, "select to_regclass('kestrel_export') is not null").Scan(&begun); err != nil {
		return err
	} else if !begun { // so a later run needs no right to make tables
		if _, err := tx.Exec(ctx, schema); err != nil {
			return err
		}
	}
	var id []byte
	var before *time.Time
	// The lock waits for the last transaction of a run that was killed.
	err := tx.QueryRow(ctx, "select chain, from_cursor, next_cursor, postings, complete_before from kestrel_export for update").
		Scan(&id, &d.place.From, &d.place.Next, &d.place.Postings, &before)
	if err == nil {
		copy(d.place.Chain[:], id)
		if before != nil {
			d.place.Time = before.UTC()
		}
		return d.place.checkChain(chainID)
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	if err := tx.QueryRow(ctx, "select exists (select from kestrel_postings)").Scan(&hasRows); err != nil {
		return err
	} else if hasRows {
		return errors.New("kestrel_postings has rows, and kestrel_export does not say how far they go; restore that table, or export to an empty schema")
	}
	if d.place, err = start.place(chainID); err == nil {
		_, err = tx.Exec(ctx, "insert into kestrel_export (chain, from_cursor, next_cursor) values ($1, $2, $2)", chainID[:], d.place.Next)
	}
	return err
}

// Place is as a Sink's.
func (d *Database) Place() Place { return d.place }

// Take commits the page. It tries again while the server is out of reach.
func (d *Database) Take(ctx context.Context, page client.FeedPage) error {
	next := d.place.after(len(page.Postings), page.Next, page.Time)
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 10*time.Second) {
		err := d.transact(ctx, func(ctx context.Context, tx pgx.Tx) error { return d.write(ctx, tx, page, next) })
		switch {
		case err == nil:
			d.place = next
			return nil
		case ctx.Err() != nil:
			return ErrStopped
		case !d.mayPass(err):
			return fmt.Errorf("the database: %w", err)
		}
		d.log.Warn("the database is out of reach, so the export tries again", "cause", err)
		d.drop()
		if wait.For(ctx, pause) != nil {
			return ErrStopped
		}
	}
}

func (d *Database) write(ctx context.Context, tx pgx.Tx, page client.FeedPage, next Place) error {
	var cursor string
	if err := tx.QueryRow(ctx, "select next_cursor from kestrel_export for update").Scan(&cursor); err != nil {
		return err
	} else if cursor == next.Next {
		return nil // an earlier try committed, and its answer was lost
	} else if cursor != d.place.Next {
		return errOvertaken
	}
	_, err := tx.Exec(ctx, "update kestrel_export set next_cursor = $1, postings = $2, complete_before = $3", next.Next, next.Postings, next.Time)
	if err != nil || len(page.Postings) == 0 {
		return err
	}
	_, err = tx.CopyFrom(ctx, pgx.Identifier{"kestrel_postings"}, columns, pgx.CopyFromSlice(len(page.Postings), func(i int) ([]any, error) {
		r := rowOf(&page.Postings[i])
		return []any{
			r.Batch, r.Place, timeOf(chain.Time(r.Time)), r.Kind, bytesOf(r.ID), bytesOf(r.Transaction), bytesOf(r.From), bytesOf(r.To),
			r.Amount, r.Fee, bytesOf(r.FeeAccount), r.Held, r.Freed, r.Reference, bytesOf(r.WholeReference),
		}, nil
	}))
	return err
}

func bytesOf(value *[32]byte) []byte {
	if value == nil {
		return nil
	}
	return value[:]
}

// mayPass is true of a lost connection, and of a server that is restarting, busy, or a standby for now.
func (d *Database) mayPass(err error) bool {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		const readOnly = "25006"
		return refusal.Code == readOnly || slices.Contains([]string{"08", "40", "53", "55", "57"}, refusal.Code[:min(2, len(refusal.Code))])
	}
	return d.conn == nil || d.conn.IsClosed()
}

func (d *Database) drop() {
	if d.conn != nil {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = d.conn.Close(ctx) // nothing rests on the goodbye
	}
}

// Save has nothing to do.
func (*Database) Save() error { return nil }

// Close is as a Sink's.
func (d *Database) Close() error {
	d.drop()
	return nil
}
