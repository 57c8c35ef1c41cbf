package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/export"
)

type exportCommand struct {
	Parquet  string        `placeholder:"DIR" help:"Write Parquet files to this folder, by day."`
	Postgres string        `placeholder:"URL" help:"Write to this database, such as postgres://USER@HOST/NAME. The password may be in PGPASSWORD or ~/.pgpass."`
	Once     bool          `help:"Stop at what is final now. Without this, it follows the chain until Ctrl-C."`
	From     string        `default:"start" placeholder:"start" help:"Where a new export begins: start, now, or a cursor. Only one from the start adds up to balances. A later run goes on where the last ended."`
	Every    time.Duration `default:"1m" help:"How often to finish a Parquet file, so that readers see its postings."`

	Devnet  string   `group:"Chain" env:"KESTREL_DEVNET" placeholder:"DIR" help:"A devnet's or testnet's folder, which gives the next three."`
	Genesis string   `group:"Chain" env:"KESTREL_GENESIS" placeholder:"FILE" help:"The chain's genesis file."`
	Anchor  string   `group:"Chain" env:"KESTREL_ANCHOR" placeholder:"URL" help:"The anchor's HTTP API, or its members' with commas."`
	Node    []string `group:"Chain" env:"KESTREL_NODE" placeholder:"URL" help:"The nodes to ask. One is enough, since all is proven. Old postings need an archive."`
}

const fromNow = "now"

func (c *exportCommand) Validate() error {
	c.From = strings.ToLower(strings.TrimSpace(c.From))
	switch _, isCursor := api.ParseCursor(c.From); {
	case (c.Parquet == "") == (c.Postgres == ""):
		return errors.New("give one of --parquet DIR and --postgres URL")
	case !isCursor && c.From != api.StartCursor && c.From != fromNow:
		return fmt.Errorf("--from is %.60q; want start, now, or a cursor that a node gave out", c.From)
	case c.Every < 100*time.Millisecond:
		return fmt.Errorf("--every is %s; want 100ms or more", c.Every)
	}
	return nil
}

func (c *exportCommand) Run(ctx context.Context) error {
	cfg, err := (&chainFlags{Devnet: c.Devnet, Genesis: c.Genesis, Anchor: c.Anchor, Node: c.Node}).config()
	if err != nil {
		return err
	}
	cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, nil))
	nodes, err := client.New(cfg)
	if err != nil {
		return err
	}
	defer nodes.Close()
	job := export.Job{Feed: nodes.Postings, SaveEvery: c.Every}
	if c.Once {
		job.Until = new(api.Cursor)
		if end, err := finalCursor(ctx, nodes); err != nil {
			return printable(err)
		} else if err := job.Until.UnmarshalText([]byte(end)); err != nil {
			return err
		}
	}
	if job.Sink, err = c.open(ctx, nodes, cfg.Log); err != nil {
		return printable(err)
	}
	defer job.Sink.Close()
	progress := exportProgress{until: job.Until, last: job.Sink.Place(), at: time.Now()}
	job.Tell = progress.tell
	err = job.Run(ctx)
	switch refusal, _ := errors.AsType[*client.Refusal](err); {
	case refusal != nil && refusal.Code == api.CodeGone:
		return printable(fmt.Errorf("no node has the postings after %s; name an archive with --node, or begin a new export elsewhere with --from now: %w", job.Sink.Place().Next, err))
	case errors.Is(err, export.ErrStopped) && c.Once:
		return errors.New("stopped before the end; run the same command again to go on")
	case err != nil && !errors.Is(err, export.ErrStopped):
		return printable(err)
	}
	fmt.Printf("The export has %s.\n", describeExport(job.Sink.Place(), nil))
	return nil
}

// finalCursor outlasts an election among the anchor's members.
func finalCursor(ctx context.Context, nodes *client.Client) (string, error) {
	for began := time.Now(); ; {
		cursor, err := nodes.FinalCursor(ctx)
		if err == nil {
			return cursor, nil
		} else if time.Since(began) > 30*time.Second || wait.For(ctx, time.Second/2) != nil {
			return "", fmt.Errorf("ask the anchor what is final: %w", err)
		}
	}
}

func (c *exportCommand) open(ctx context.Context, nodes *client.Client, log *slog.Logger) (sink export.Sink, err error) {
	start := func() (string, error) {
		if c.From == fromNow {
			return finalCursor(ctx, nodes)
		}
		return c.From, nil
	}
	if c.Parquet != "" {
		if sink, err = export.OpenFolder(c.Parquet, nodes.ChainID(), start); err != nil {
			return nil, fmt.Errorf("%s: %w", c.Parquet, err)
		}
	} else if sink, err = export.OpenDatabase(ctx, c.Postgres, nodes.ChainID(), start, log); err != nil {
		return nil, fmt.Errorf("the database: %w", err)
	}
	return sink, nil
}

func describeExport(p export.Place, until *api.Cursor) string {
	text := count(p.Postings, "posting")
	next, isCursor := api.ParseCursor(p.Next)
	if !isCursor || p.Time.IsZero() {
		return text
	}
	text += ", through batch " + number(next.Seq).String()
	if until != nil {
		text += " of " + number(until.Seq).String()
	}
	return text + ", dated " + p.Time.Format(time.RFC3339)
}

// exportProgress prints a line every few seconds, or once a minute while the export keeps up with the chain.
type exportProgress struct {
	until *api.Cursor
	last  export.Place
	at    time.Time
	told  bool
}

func (e *exportProgress) tell(p export.Place) {
	gap, behind := 5*time.Second, time.Since(p.Time)
	if behind < time.Minute && e.until == nil {
		gap = time.Minute
	}
	took := time.Since(e.at)
	if e.told && took < gap {
		return
	}
	fmt.Fprintf(os.Stderr, "%s; %s a second\n", describeExport(p, e.until), number(float64(p.Postings-e.last.Postings)/took.Seconds()))
	e.last, e.at, e.told = p, time.Now(), true
}
