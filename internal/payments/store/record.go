package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/internal/payments/attached"
)

// A batch's record is a version byte, its header, its body, and a checksum for
// each group of entries, so that one payment can be read and checked alone.
// One with transactions has the next version, and ends with those, in the form of package attached.
const (
	recordVersion   = 1
	attachedVersion = 2
	headerBytes     = 4*32 + 8 + 8 + 4
	bodyOffset      = 1 + headerBytes
	groupEntries    = 8
	groupBytes      = groupEntries * chain.EntrySize
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func unknownVersion(found, known int) error {
	return fmt.Errorf("it has format version %d, and this program reads version %d", found, known)
}

func appendHeader(buf []byte, h *chain.BatchHeader) []byte {
	for _, hash := range [...]chain.Hash{h.Parent, h.BodyHash, h.ReceiptsRoot, h.LedgerRoot} {
		buf = append(buf, hash[:]...)
	}
	buf = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, h.Seq), uint64(h.Time))
	return binary.BigEndian.AppendUint32(buf, h.Count)
}

func decodeHeader(buf []byte) chain.BatchHeader {
	return chain.BatchHeader{
		Parent: chain.Hash(buf), BodyHash: chain.Hash(buf[32:]), ReceiptsRoot: chain.Hash(buf[64:]), LedgerRoot: chain.Hash(buf[96:]),
		Seq: binary.BigEndian.Uint64(buf[128:]), Time: chain.Time(binary.BigEndian.Uint64(buf[136:])), Count: binary.BigEndian.Uint32(buf[144:]),
	}
}

// groupSum starts from the batch and the group, so that the right bytes from the wrong place fail.
func groupSum(id chain.Hash, group int, entries []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(id[:])+uint32(group), castagnoli, entries)
}

// encodeRecord returns the parts of a batch's record, of which the second is the body.
func encodeRecord(batch *chain.Batch) [][]byte {
	if len(batch.Attached) == 0 {
		return [][]byte{appendHeader([]byte{recordVersion}, &batch.Header), batch.Body, groupSums(batch)}
	}
	var sums, offsets []byte
	cores.Beside(batch.Len() >= leastBeside, func() { offsets = attached.AppendOffsets(nil, batch) }, func() { sums = groupSums(batch) })
	return [][]byte{appendHeader([]byte{attachedVersion}, &batch.Header), batch.Body, append(sums, offsets...), batch.Attached}
}

func groupSums(batch *chain.Batch) []byte {
	id := batch.Header.ID()
	groups := (len(batch.Body) + groupBytes - 1) / groupBytes
	sums := make([]byte, 4*groups)
	cores.Split(groups, func(from, to int) {
		for entries := range slices.Chunk(batch.Body[from*groupBytes:min(to*groupBytes, len(batch.Body))], groupBytes) {
			binary.BigEndian.PutUint32(sums[4*from:], groupSum(id, from, entries))
			from++
		}
	})
	return sums
}

// plainLength is where the checksums end in the record of so many entries.
func plainLength(entries int) int {
	return bodyOffset + entries*chain.EntrySize + 4*((entries+groupEntries-1)/groupEntries)
}

func attachedOffset(entries int) int { return plainLength(entries) + attached.Offset(entries) }

// recordLength is as reclog.Salvage.LengthOf.
func recordLength(start []byte) int {
	if len(start) < bodyOffset {
		return 0
	}
	switch count := int(decodeHeader(start[1:]).Count); {
	case start[0] == recordVersion:
		return plainLength(count)
	case start[0] == attachedVersion && len(start) >= attachedOffset(count):
		return attachedOffset(count) + int(binary.BigEndian.Uint32(start[attachedOffset(count)-4:]))
	}
	return 0
}

// decodeRecord returns a batch whose body is part of record.
func decodeRecord(record []byte) (*chain.Batch, error) {
	if len(record) < bodyOffset {
		return nil, errors.New("it is too short for a batch")
	}
	if record[0] != recordVersion && record[0] != attachedVersion {
		return nil, unknownVersion(int(record[0]), attachedVersion)
	}
	header := decodeHeader(record[1:])
	if len(record) != recordLength(record) {
		return nil, fmt.Errorf("it has %d bytes for %d payments", len(record), header.Count)
	}
	end := bodyOffset + int(header.Count)*chain.EntrySize
	batch := &chain.Batch{Header: header, Body: record[bodyOffset:end:end]}
	if record[0] == attachedVersion {
		batch.Attached = record[attachedOffset(int(header.Count)):]
	}
	return batch, nil
}
