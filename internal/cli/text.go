package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"harbor.example/kestrel/internal/base/sheet"
)

// A number is read and written as people write whole amounts.
type number uint64

func (n *number) UnmarshalText(text []byte) error {
	value, err := sheet.Whole(string(text))
	*n = number(value)
	return err
}

func (n number) String() string { return sheet.Grouped(strconv.FormatUint(uint64(n), 10)) }

// A table prints rows in aligned columns when it is flushed.
type table struct{ *tabwriter.Writer }

func newTable() table { return tableTo(os.Stdout) }

func tableTo(out io.Writer) table { return table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)} }

func (t table) add(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = plainText(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

func printJSON(value any) error {
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return out.Encode(value)
}

// plainText keeps what a node sends from steering the terminal.
func plainText(text string) string {
	return strings.Map(func(r rune) rune {
		if r == '\n' || unicode.IsPrint(r) {
			return r
		}
		return unicode.ReplacementChar
	}, text)
}

func printable(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(plainText(err.Error()))
}
