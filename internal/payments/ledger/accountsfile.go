package ledger

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strconv"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
)

// An accounts file is UTF-8 text with one "address,balance" a line. Blank lines,
// lines that start with #, and a heading are skipped.
const (
	versionPrefix = "# kestrel accounts v"
	versionLine   = versionPrefix + "1"
	heading       = "address,balance"
	maxLineBytes  = 64 << 10
	// chunkBytes of lines are parsed together, on all cores.
	chunkBytes = 1 << 20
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
		file := bufio.NewReader(r)
		// A failed read fails again below.
		if start, _ := file.Peek(file.Size()); bytes.HasPrefix(start, []byte(testWalletsLine)) {
			readTestWallets(start[len(testWalletsLine):], yield)
		} else {
			readLines(file, parseLine)(yield)
		}
	}
}

// ErrNotPlain means that a line is in another form than ReadPlain takes.
var ErrNotPlain = errors.New(`want the heading "` + heading + `", or an address in lower case, a comma and digits`)

// ReadPlain is ReadOpening for a file that nothing else checks. It takes only lines that have one reading, and skips none but the heading.
func ReadPlain(r io.Reader) Opening {
	return readLines(r, func(line []byte) (_ Wallet, _ bool, err error) {
		if text := string(bytes.TrimSpace(line)); text != "" && text != heading && text != versionLine {
			err = ErrNotPlain
		}
		return Wallet{}, false, err
	})
}

// A lineReader reads a line that is not plain, and says whether it holds a wallet.
type lineReader func(line []byte) (Wallet, bool, error)

func readLines(r io.Reader, other lineReader) Opening {
	return func(yield func(Wallet, error) bool) {
		chunks := bufio.NewScanner(r)
		chunks.Buffer(nil, 2*chunkBytes)
		chunks.Split(wholeLines)
		number := 1
		fail := func(err error) { yield(Wallet{}, fmt.Errorf("accounts file, line %d: %w", number, err)) }
		var lines []accountLine
		for chunks.Scan() {
			lines = parseLines(lines[:0], chunks.Bytes(), other)
			for i := range lines {
				if line := &lines[i]; line.err != nil {
					fail(line.err)
					return
				} else if line.ok && !yield(line.wallet, nil) {
					return
				}
				number++
			}
		}
		if err := chunks.Err(); err != nil {
			fail(err)
		}
	}
}

// wholeLines cuts a file into chunks at the ends of lines. Only a line that is too long is cut in two.
func wholeLines(data []byte, atEOF bool) (advance int, chunk []byte, err error) {
	if len(data) == 0 || (len(data) < chunkBytes && !atEOF) {
		return 0, nil, nil
	}
	if end := bytes.LastIndexByte(data, '\n') + 1; end > 0 {
		data = data[:end]
	}
	return len(data), data, nil
}

type accountLine struct {
	text   []byte
	wallet Wallet
	ok     bool
	err    error
}

func parseLines(lines []accountLine, chunk []byte, other lineReader) []accountLine {
	for text := range bytes.Lines(chunk) {
		lines = append(lines, accountLine{text: text})
	}
	cores.Split(len(lines), func(from, to int) {
		for i := from; i < to; i++ {
			line := &lines[i]
			line.ok = parsePlain(line.text, &line.wallet)
			if !line.ok {
				line.wallet, line.ok, line.err = other(line.text)
			}
		}
	})
	return lines
}

// parsePlain reads a line as WriteOpening writes it, without the allowances that slow parseLine.
func parsePlain(line []byte, wallet *Wallet) bool {
	const comma, mostDigits = 2 * len(chain.Key{}), 19 // so the balance can't overflow
	line = bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
	digits := len(line) - comma - 1
	if digits < 1 || digits > mostDigits || line[comma] != ',' {
		return false
	}
	// Of the hexadecimal digits, only capitals lack this bit. They may hold a checksum.
	const lowerCase = 0x2020202020202020
	for at := 0; at < comma; at += 8 {
		if binary.LittleEndian.Uint64(line[at:])&lowerCase != lowerCase {
			return false
		}
	}
	var balance uint64
	for _, digit := range line[comma+1:][:digits] {
		if digit-'0' > 9 {
			return false
		}
		balance = 10*balance + uint64(digit-'0')
	}
	wallet.Balance = balance
	_, err := hex.Decode(wallet.Address[:], line[:comma])
	return err == nil
}

func parseLine(line []byte) (wallet Wallet, ok bool, err error) {
	if len(line) > maxLineBytes {
		return wallet, false, fmt.Errorf("longer than %d bytes", maxLineBytes)
	}
	line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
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
	wallet.Balance, err = strconv.ParseUint(string(balance), 10, 64)
	if err != nil {
		return wallet, false, fmt.Errorf("balance %.40q is not a whole number from 0 to 18446744073709551615", balance)
	}
	return wallet, true, nil
}

// unquote strips what spreadsheets put round a field.
func unquote(field []byte) []byte { return bytes.Trim(bytes.TrimSpace(field), `"`) }
