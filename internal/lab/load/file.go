package load

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"os"
)

// maxFileBytes bounds a file once it is unpacked.
const maxFileBytes = 2 << 30

type envelope struct {
	Format  string          `json:"format"`
	Content json.RawMessage `json:"content"`
}

// WriteFile saves content as gzipped JSON, marked with the name and version of its format.
func WriteFile(path, format string, content any) error {
	text, err := json.Marshal(content)
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := json.NewEncoder(packer).Encode(envelope{format, text}); err != nil {
		return err
	}
	if err := packer.Close(); err != nil {
		return err
	}
	return os.WriteFile(path, packed.Bytes(), 0o644)
}

// ReadFile reads what WriteFile saved in the same format.
func ReadFile(path, format string, content any) error {
	packed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := unpack(packed, format, content); err != nil {
		return fmt.Errorf("%s is not a whole %s file: %w", path, format, err)
	}
	return nil
}

func unpack(packed []byte, format string, content any) error {
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return err
	}
	// Reading to the end is what checks the checksum.
	text, err := io.ReadAll(io.LimitReader(unpacker, maxFileBytes))
	if err != nil {
		return err
	}
	var file envelope
	if err := json.Unmarshal(text, &file); err != nil {
		return err
	}
	if file.Format != format {
		return fmt.Errorf("its format is %q", file.Format)
	}
	return json.Unmarshal(file.Content, content)
}
