package ledger

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"
)

// An accounts file is UTF-8 text with one "address,balance" a line. Blank lines,
// lines that start with #, and a heading are skipped.
const (
	versionPrefix = "# kestrel accounts v"
	versionLine   = versionPrefix + "1"
	heading       = "address,balance"
	maxLineBytes  = 64 << 10
)

// WriteOpening writes an accounts file.
func WriteOpening(w io.Writer, opening Opening) error {
	out := bufio.NewWriterSize(w, maxLineBytes)
	_, _ = out.WriteString(versionLine + "\n" + heading + "\n") // a failure stays, and Flush returns it
	for wallet, err := range opening {
		if err == nil {
			line := append(hex.AppendEncode(out.AvailableBuffer(), wallet.Address[:]), ',')
			_, err = out.Write(append(strconv.AppendUint(line, wallet.Balance, 10), '\n'))
		}
		if err != nil {
			return err
		}
	}
	return out.Flush()
}

// ReadOpening streams an accounts file. The result can be ranged over once.
func ReadOpening(r io.Reader) Opening {
	return func(yield func(Wallet, error) bool) {
		lines := bufio.NewScanner(r)
		lines.Buffer(nil, maxLineBytes)
		number := 1
		fail := func(err error) { yield(Wallet{}, fmt.Errorf("accounts file, line %d: %w", number, err)) }
		for ; lines.Scan(); number++ {
			wallet, ok, err := parseLine(bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff"))))
			if err != nil {
				fail(err)
				return
			}
			if ok && !yield(wallet, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			fail(fmt.Errorf("longer than %d bytes", maxLineBytes))
		} else if err != nil {
			fail(err)
		}
	}
}

func parseLine(line []byte) (wallet Wallet, ok bool, err error) {
	line = bytes.TrimRight(line, ",") // a spreadsheet pads every row to the widest
	if bytes.HasPrefix(line, []byte(versionPrefix)) && string(line) != versionLine {
		return wallet, false, fmt.Errorf("format version %.20q is unknown, and this program reads version 1", line[len(versionPrefix):])
	}
	if len(line) == 0 || line[0] == '#' {
		return wallet, false, nil
	}
	address, balance, found := bytes.Cut(line, []byte(","))
	if !found {
		return wallet, false, fmt.Errorf("want %q, got %.80q", heading, line)
	}
	address, balance = unquote(address), unquote(balance)
	if bytes.EqualFold(address, []byte("address")) && bytes.EqualFold(balance, []byte("balance")) {
		return wallet, false, nil
	}
	if err := wallet.Address.UnmarshalText(address); err != nil {
		return wallet, false, fmt.Errorf("address: %w", err)
	}
	if wallet.Balance, err = strconv.ParseUint(string(balance), 10, 64); err != nil {
		return wallet, false, fmt.Errorf("balance %.40q is not a whole number from 0 to 18446744073709551615", balance)
	}
	return wallet, true, nil
}

// unquote strips what spreadsheets put round a field.
func unquote(field []byte) []byte { return bytes.Trim(bytes.TrimSpace(field), `"`) }
