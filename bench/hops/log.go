package main

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
)

// A line is one of a debug log in JSON, with the fields that any step of a block has.
type line struct {
	Time   time.Time
	Msg    string
	At     chain.Position
	Height uint64
	Round  chain.Round
	Seq    uint64
	Tip    uint64
	Last   bool
}

// A moment is when a process got to a height, or to a batch's number.
type moment struct {
	number uint64
	at     time.Time
}

// A process is a node or a member of the anchor.
type process struct {
	name string
	// steps holds, for each kind of line, the moments at which its number rose.
	steps   map[string][]moment
	commits []line
	// first and last are its samples, which only a node has.
	first, last sample
}

func readLog(path string, p *process) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var text io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if text, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		var l line
		if json.Unmarshal(lines.Bytes(), &l) == nil { // other lines give these names other types
			p.note(l)
		}
	}
	return lines.Err()
}

func (p *process) note(l line) {
	step, number := l.Msg, cmp.Or(uint64(l.At.Height), l.Height, l.Seq)
	switch l.Msg {
	case "voting", "voted":
		step += " " + l.At.Step.String()
	case "part arrived", "part checked":
		if !l.Last {
			return
		}
	case "committed":
		p.commits = append(p.commits, l)
	}
	if before := p.steps[step]; len(before) == 0 || number > before[len(before)-1].number {
		p.steps[step] = append(before, moment{number, l.Time})
	}
}

// reached returns when the process took a step for that number or a later one, and whether it was for that very one.
func (p *process) reached(step string, number uint64) (at time.Time, exactly bool) {
	moments := p.steps[step]
	i, exactly := slices.BinarySearchFunc(moments, number, func(m moment, n uint64) int { return cmp.Compare(m.number, n) })
	if i == len(moments) {
		return time.Time{}, false
	}
	return moments[i].at, exactly
}
