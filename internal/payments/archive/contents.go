package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/payments/archive/places"
)

const (
	// The contents are kept twice, since no source can give them back, and no row can be read without them.
	contentsFile  = "contents"
	spareFile     = "contents-spare"
	formatVersion = 3
	// packedVersion follows it once a run is packed.
	packedVersion = 6
)

// contents are never changed once they are shared.
type contents struct {
	Version int        `json:"version"`
	ChainID chain.Hash `json:"chain_id"`
	// Owner labels its files. It is random, since another archive of the chain has other rows under the same names.
	Owner chain.Hash `json:"owner"`
	// Converting says that some files may still be of version 1.
	Converting bool `json:"converting,omitempty"`
	// Spans are oldest first, with a gap between any two.
	Spans []Span       `json:"spans"`
	Runs  []places.Run `json:"runs"`
	// Payments and Tops count the rows of their tables.
	Payments uint64 `json:"payments"`
	Tops     uint64 `json:"tops"`
	// Stranded counts the payments' rows that a repair has stored again elsewhere.
	Stranded uint64 `json:"stranded,omitempty"`
	// Unindexed is what was damaged when the runs were worked out.
	Unindexed holes `json:"unindexed,omitempty"`
}

// load takes the names of the files. The next save mends a copy that it could not read.
func (a *Archive) load(names []string) error {
	data, err := a.readCopy(contentsFile, names)
	if err != nil {
		var failure error
		if data, failure = a.readCopy(spareFile, names); failure != nil {
			return fmt.Errorf("%w; restore the archive, or move it away to have it filled in again", errors.Join(err, failure))
		}
		a.cfg.Log.Warn("the archive goes by its spare contents", "cause", err)
	}
	c := new(contents)
	switch err := codec.Decode(data, c); {
	case err != nil:
		return err
	case !slices.Contains([]int{unlabelledVersion, formatVersion, packedVersion}, c.Version):
		return fmt.Errorf("it has format version %d, and this program reads versions up to %d", c.Version, packedVersion)
	case c.ChainID != a.chainID:
		return fmt.Errorf("it is of the chain %.12s, not %.12s", c.ChainID, a.chainID)
	}
	a.contents.Store(c)
	a.useOwner(c.Owner)
	return nil
}

func (a *Archive) readCopy(name string, names []string) ([]byte, error) {
	if !slices.Contains(names, name) {
		return nil, fmt.Errorf("it is %w: %s is missing", reclog.ErrDamaged, name)
	}
	data, err := disk.ReadAll(a.cfg.Dir, name)
	if err != nil {
		return nil, err
	}
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%s is %w", name, reclog.ErrDamaged)
	}
	return data[:end], nil
}

// save changes a copy of the contents, makes that durable, and only then shows it to readers.
func (a *Archive) save(change func(*contents)) error {
	a.saving.Lock()
	defer a.saving.Unlock()
	c := *a.contents.Load()
	c.Spans, c.Runs = slices.Clone(c.Spans), slices.Clone(c.Runs)
	change(&c)
	if slices.ContainsFunc(c.Runs, func(r places.Run) bool { return r.PackedPages > 0 }) {
		c.Version = packedVersion
	}
	data := codec.Encode(&c)
	data = binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
	for _, name := range []string{contentsFile, spareFile} {
		if err := disk.Replace(a.cfg.Dir, name, disk.Bytes(data)); err != nil {
			return err
		}
	}
	a.contents.Store(&c)
	return nil
}

// add joins a span to those that it touches. It overlaps none.
func (c *contents) add(span Span) {
	c.Spans = slices.DeleteFunc(c.Spans, func(held Span) bool {
		switch {
		case held.Through == span.After:
			span.After, span.AfterTip = held.After, held.AfterTip
		case held.After == span.Through:
			span.Through = held.Through
		default:
			return false
		}
		return true
	})
	c.Spans = append(c.Spans, span)
	slices.SortFunc(c.Spans, func(a, b Span) int { return cmp.Compare(a.After.Height, b.After.Height) })
}
