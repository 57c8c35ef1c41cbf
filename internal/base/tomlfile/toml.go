package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Plain returns text as UTF-8, whichever byte-order mark an editor gave it.
func Plain(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // these decoders replace what is invalid
	return text
}

// Decode reads the content of the file at path. It refuses unknown keys,
// and its errors name the line and the key.
func Decode(path string, text []byte, into any) error {
	text = lowerKeys(Plain(text))
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	var unknown *toml.StrictMissingError
	var malformed *toml.DecodeError
	switch {
	case err == nil:
		return nil
	case errors.As(err, &unknown):
		var all []error
		for i := range unknown.Errors {
			line, _ := unknown.Errors[i].Position()
			all = append(all, locate(path, line, strings.Join(unknown.Errors[i].Key(), "."), "unknown key"))
		}
		return errors.Join(all...)
	case errors.As(err, &malformed):
		line, _ := malformed.Position()
		key := strings.Join(malformed.Key(), ".")
		return locate(path, line, key, reword(malformed))
	}
	// The decoder gives no place for an unquoted value that its type refuses,
	// such as epoch = 90. It is on the last line of the shortest text that fails alike.
	lines := bytes.SplitAfter(text, []byte("\n"))
	i := sort.Search(len(lines)-1, func(i int) bool {
		again := toml.Unmarshal(bytes.Join(lines[:i+1], nil), into)
		return again != nil && again.Error() == err.Error()
	})
	key, _, _ := strings.Cut(string(lines[i]), "=")
	return locate(path, i+1, strings.TrimSpace(key), err.Error())
}

// lowerKeys returns a copy with every key in lower case. The decoder ignores case when
// it picks a field, but not when it looks for repeats, so a later spelling would replace an earlier.
func lowerKeys(text []byte) []byte {
	lowered := bytes.Clone(text)
	var lower func(node *unstable.Node)
	lower = func(node *unstable.Node) {
		if node.Kind == unstable.Key {
			key := lowered[node.Raw.Offset:][:node.Raw.Length]
			if small := bytes.ToLower(key); len(small) == len(key) {
				copy(key, small)
			}
		}
		for child := node.Children(); child.Next(); {
			lower(child.Node())
		}
	}
	var parser unstable.Parser
	for parser.Reset(text); parser.NextExpression(); {
		lower(parser.Expression())
	}
	return lowered
}

var wrongType = regexp.MustCompile(`^cannot decode TOML (.+?) into .*\b(bool|string|u?int\d*|chain\.Stake)$`)

// reword keeps Go's types out of the commonest error.
func reword(err error) string {
	message := strings.TrimPrefix(err.Error(), "toml: ")
	if strings.Contains(message, "U+00C2") { // the decoder names only a character's first byte
		return "a no-break space or another character that TOML allows only in quotes"
	}
	match := wrongType.FindStringSubmatch(message)
	if match == nil {
		return message
	}
	want := cmp.Or(map[string]string{"bool": "true or false", "string": "text in quotes"}[match[2]], "a whole number")
	return fmt.Sprintf("want %s, not a TOML %s", want, match[1])
}

func locate(path string, line int, key, message string) error {
	if line > 0 {
		path = fmt.Sprintf("%s:%d", path, line)
	}
	if key != "" {
		message = key + ": " + message
	}
	return fmt.Errorf("%s: %s", path, message)
}

// keyLines maps each key, such as "validators[2].stake", to its line.
func keyLines(text []byte) map[string]int {
	lines, repeats, table := map[string]int{}, map[string]int{}, ""
	var parser unstable.Parser
	parser.Reset(text)
	line, counted := 1, uint32(0)
	for parser.NextExpression() {
		expression := parser.Expression()
		var parts []string
		for part := expression.Key(); part.Next(); {
			parts = append(parts, string(part.Node().Data))
			offset := part.Node().Raw.Offset
			line, counted = line+bytes.Count(text[counted:offset], []byte("\n")), offset
		}
		name := strings.ToLower(strings.Join(parts, "."))
		switch expression.Kind {
		case unstable.Table:
			table = name + "."
		case unstable.ArrayTable:
			table = fmt.Sprintf("%s[%d].", name, repeats[name])
			repeats[name]++
		default:
			lines[table+name] = line
		}
	}
	return lines
}
