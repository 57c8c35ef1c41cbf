package chain

import (
	"encoding/binary"
	"iter"
	"slices"
)

// A list is the binary forms of some payments, one after another. A handle's form is a header and its transaction's bytes,
// padded to whole cells of PaymentSize. The header is zero, but for a nonce that no payment has, which gives their length.
const (
	nonceAt         = 72
	listHeaderBytes = nonceAt + 8
)

func (a *Attachment) appendListed(list []byte) []byte {
	start := len(list)
	list = append(list, make([]byte, cellsFor(len(a.Bytes))*PaymentSize)...)
	binary.BigEndian.PutUint64(list[start+nonceAt:], SpareNonce(SpareLead, uint64(len(a.Bytes))))
	copy(list[start+listHeaderBytes:], a.Bytes)
	return list
}

func cellsFor(bytes int) int { return (listHeaderBytes + bytes + PaymentSize - 1) / PaymentSize }

// FirstListed returns how many bytes the first of a list's whole cells take, and the transaction if that is what they hold.
func FirstListed(list []byte) (size int, transaction []byte) {
	header := Payment{Nonce: binary.BigEndian.Uint64(list[nonceAt:])}
	kind, length := header.Spare()
	if kind != SpareLead || length > uint64(min(len(list)/PaymentSize*PaymentSize-listHeaderBytes, MaxRoom*PaymentSize)) {
		return PaymentSize, nil
	}
	return cellsFor(int(length)) * PaymentSize, slices.Clip(list[listHeaderBytes:][:length])
}

// CutList returns what fits in so many cells at the start of a list, and the rest. Unless they are none, it takes at least the first payment.
func CutList(list []byte, cells int) (first, rest []byte) {
	if len(list)/PaymentSize <= cells {
		return list, nil
	}
	end := 0
	for end < cells*PaymentSize {
		size, _ := FirstListed(list[end:])
		if end > 0 && end+size > cells*PaymentSize {
			break
		}
		end += size
	}
	return list[:end:end], list[end:]
}

// ListPieces yields a list in the pieces that CutList makes.
func ListPieces(list []byte, cells int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for piece, rest := CutList(list, cells); len(piece) > 0 && yield(piece); {
			piece, rest = CutList(rest, cells)
		}
	}
}
