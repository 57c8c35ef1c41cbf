package chain

import (
	"bytes"
	"encoding/json"
)

// SplitJSONArray returns the first limit elements of an array that json.Valid
// accepts, without copying them, so that each can be parsed and refused alone.
func SplitJSONArray(array []byte, limit int) (elements [][]byte) {
	rest := bytes.TrimPrefix(bytes.TrimSpace(array), []byte("["))
	for len(elements) < limit {
		var element []byte
		if element, rest = nextJSONValue(rest); element == nil {
			break
		}
		elements = append(elements, element)
	}
	return elements
}

// nextJSONValue cuts the next value from the inside of a valid object or array.
// The value is nil at the closing bracket.
func nextJSONValue(data []byte) (value, rest []byte) {
	for len(data) > 0 && isJSONSeparator(data[0]) {
		data = data[1:]
	}
	end := 0
	for depth := 0; end < len(data); end++ {
		switch c := data[end]; {
		case c == '"':
			end = closingQuote(data, end)
		case c == '{' || c == '[':
			depth++
		case depth == 0 && (c == '}' || c == ']' || isJSONSeparator(c)):
			if end == 0 {
				return nil, nil
			}
			return data[:end], data[end:]
		case c == '}' || c == ']':
			depth--
		}
	}
	return nil, nil
}

func isJSONSeparator(c byte) bool { return c <= ' ' || c == ',' || c == ':' }

func closingQuote(data []byte, open int) int {
	for at := open + 1; at < len(data); at++ {
		length := bytes.IndexByte(data[at:], '"')
		if length < 0 {
			break
		}
		text := data[at : at+length]
		at += length
		if backslashes := len(text) - len(bytes.TrimRight(text, `\`)); backslashes%2 == 0 {
			return at
		}
	}
	return len(data)
}

// unquote returns a string's text, and any other value as it is.
func unquote(value []byte) []byte {
	if len(value) < 2 || value[0] != '"' {
		return value
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1]
	}
	var text string
	if json.Unmarshal(value, &text) != nil {
		return value
	}
	return []byte(text)
}
