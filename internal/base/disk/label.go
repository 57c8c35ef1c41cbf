package disk

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Label says whose file this is, and which. A checksum that starts from it, and from a place
// within the file, fails for good bytes that come from anywhere else (journal/misplaced-bytes.md).
func Label(owner [32]byte, name string) uint32 {
	return crc32.Checksum(append(owner[:], name...), castagnoli)
}
