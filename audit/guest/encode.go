package guest

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"strconv"
)

// Unmarshal reads CBOR into a value that is shaped for the HTTP API's JSON.
func Unmarshal(data []byte, value any) error {
	item, _, err := decode(data, 0)
	if err != nil {
		return err
	}
	text, err := json.Marshal(item)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, value)
}

// Marshal is the reverse. Hashes, signatures and a fact's body become byte strings, and no number may be negative.
func Marshal(value any) ([]byte, error) {
	text, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	var item any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err = decoder.Decode(&item)
	return encode(nil, item), err
}

func encode(data []byte, item any) []byte {
	start := func(major byte, n uint64) []byte { return binary.BigEndian.AppendUint64(append(data, major<<5|27), n) }
	switch item := item.(type) {
	case json.Number:
		n, _ := strconv.ParseUint(item.String(), 10, 64)
		return start(0, n)
	case []byte:
		return append(start(2, uint64(len(item))), item...)
	case string:
		if raw, err := hex.DecodeString(item); err == nil && len(raw) >= 32 {
			return encode(data, raw)
		}
		return append(start(3, uint64(len(item))), item...)
	case []any:
		data = start(4, uint64(len(item)))
		for _, element := range item {
			data = encode(data, element)
		}
		return data
	case map[string]any:
		data = start(5, uint64(len(item)))
		for key, field := range item {
			if text, isText := field.(string); isText && key == "body" {
				field, _ = base64.StdEncoding.DecodeString(text) // JSON has just encoded it
			}
			data = encode(encode(data, key), field)
		}
		return data
	case bool:
		return append(data, map[bool]byte{false: 0xf4, true: 0xf5}[item])
	}
	return append(data, 0xf6)
}
