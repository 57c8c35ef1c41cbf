package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
)

// statementFlags keep `wallet history` to a span of time, and turn it into an export.
type statementFlags struct {
	CSV  bool  `group:"Export" name:"csv" help:"Print every final payment as CSV, oldest first, with fees and a running balance."`
	From *span `placeholder:"DATE" help:"The first day, such as 2027-01-01, in UTC; or a time, such as 2027-01-01T09:00:00+01:00."`
	To   *span `placeholder:"DATE" help:"The last day, or the time to stop just before."`
}

// A span is a day or a moment, as a user typed it.
type span struct{ start, end chain.Time }

func (s *span) UnmarshalText(text []byte) error {
	typed := strings.TrimSpace(string(text))
	start, err := time.Parse(time.DateOnly, typed)
	end := start.AddDate(0, 0, 1)
	if err != nil {
		start, err = time.Parse(time.RFC3339, typed)
		end = start
	}
	if err != nil || start.Unix() < 0 {
		return fmt.Errorf("%q is not a day such as 2027-01-31, or a time such as 2027-01-31T09:00:00Z", typed)
	}
	*s = span{chain.TimeOf(start), chain.TimeOf(end)}
	return nil
}

func (f *statementFlags) bounds() (from, until chain.Time) {
	return cmp.Or(f.From, &span{}).start, cmp.Or(f.To, &span{end: math.MaxInt64}).end
}

func (c *walletHistoryCommand) Validate() error {
	switch from, until := c.bounds(); {
	case c.CSV && (c.JSON || c.Cursor != ""):
		return errors.New("--csv prints a whole span, so it takes no --json or --cursor")
	case from >= until:
		return errors.New("--to is before --from")
	}
	return nil
}

func (f *statementFlags) export(ctx context.Context, nodes *client.Client, address chain.Key) error {
	from, until := f.bounds()
	statement, err := nodes.Statement(ctx, address, from, until)
	if err != nil {
		return err
	}
	rows := [][]string{
		{"time", "status", "from", "to", "reference", "received", "sent", "fee", "balance", "id", "held", "freed"},
		{"", "opening balance", "", "", "", "0", "0", "0", decimal(statement.Opening), "", "0", "0"},
	}
	for _, line := range statement.Lines {
		p := line.Payment
		from, to, ref := p.From.String(), p.To.String(), reference(transferOf(p).Reference).String()
		if p.Kind() == chain.KindSpare { // the posting of a transaction that transfers nothing
			from, to, ref = address.String(), address.String(), "0"
		}
		rows = append(rows, []string{
			clockTime(line.Receipt.Time), string(line.Receipt.Status), from, to, ref,
			decimal(line.Received), decimal(line.Sent), decimal(line.Fee), decimal(line.Balance), line.Receipt.ID.String(), decimal(line.Held), decimal(line.Freed),
		})
	}
	return csv.NewWriter(bufio.NewWriterSize(os.Stdout, csvBufferBytes)).WriteAll(rows)
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }
