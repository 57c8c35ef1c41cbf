package export

import (
	"bufio"
	"errors"
	"os"

	"github.com/parquet-go/parquet-go"

	"harbor.example/kestrel/api"
)

// groupRows bounds the memory that a file takes while it is written.
const groupRows = 1 << 17

// A row is a posting's columns. An ID is left uncompressed, since none comes twice.
type row struct {
	Batch          int64     `parquet:"batch,delta"`
	Place          int32     `parquet:"place,delta"`
	Time           int64     `parquet:"time,timestamp(millisecond),zstd"`
	Kind           string    `parquet:"kind,dict"`
	ID             *[32]byte `parquet:"id"`
	Transaction    *[32]byte `parquet:"transaction_id,zstd"`
	From           *[32]byte `parquet:"from_account,zstd"`
	To             *[32]byte `parquet:"to_account,zstd"`
	Amount         uint64    `parquet:"amount,zstd"`
	Fee            uint64    `parquet:"fee,zstd"`
	FeeAccount     *[32]byte `parquet:"fee_account,zstd"`
	Held           uint64    `parquet:"held,zstd"`
	Freed          uint64    `parquet:"freed,zstd"`
	Reference      uint64    `parquet:"reference,zstd"`
	WholeReference *[32]byte `parquet:"whole_reference,zstd"`
}

func rowOf(p *api.Posting) row {
	unlessZero := func(hash *[32]byte) *[32]byte {
		if *hash == [32]byte{} {
			return nil
		}
		return hash
	}
	return row{
		int64(p.Cursor.Seq), int32(p.Cursor.Index), int64(p.Time), string(p.Kind), unlessZero((*[32]byte)(&p.ID)), unlessZero((*[32]byte)(&p.Transaction)),
		(*[32]byte)(p.From), (*[32]byte)(p.To), p.Amount, p.Fee, (*[32]byte)(p.FeeAccount), p.Held, p.Freed, p.Reference, (*[32]byte)(p.WholeReference),
	}
}

// A parquetFile is one that is being written.
type parquetFile struct {
	file   *os.File
	buffer *bufio.Writer
	writer *parquet.GenericWriter[row]
	room   []row
	rows   int
}

func createParquet(path string) (*parquetFile, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	buffer := bufio.NewWriterSize(file, 1<<20)
	return &parquetFile{file: file, buffer: buffer, writer: parquet.NewGenericWriter[row](buffer, parquet.MaxRowsPerRowGroup(groupRows))}, nil
}

func (f *parquetFile) add(postings []api.Posting) error {
	f.room, f.rows = f.room[:0], f.rows+len(postings)
	for i := range postings {
		f.room = append(f.room, rowOf(&postings[i]))
	}
	_, err := f.writer.Write(f.room)
	return err
}

// finish makes the file whole and durable, and closes it.
func (f *parquetFile) finish() error {
	return errors.Join(f.writer.Close(), f.buffer.Flush(), f.file.Sync(), f.file.Close())
}
