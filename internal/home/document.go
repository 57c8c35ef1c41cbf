package home

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harbor.example/kestrel/internal/disk"
)

// formatVersion is that of every TOML file in a home.
const formatVersion = 1

// maxDocument is eight times the size of a genesis file with the largest set.
const maxDocument = 4 << 20

// A document is the content of a TOML file, which can list its own bad values.
type document interface{ check(*checker) }

type laterVersion int

func (v laterVersion) check(c *checker) { c.version(int(v)) }

func writeDocument(path string, doc document, mode os.FileMode) error {
	text, err := toml.Marshal(doc)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err := checkDocument(path, text, doc); err != nil {
		return err
	}
	return disk.WriteFile(path, mode, disk.Bytes(text))
}

func readDocument(path string, doc document) error {
	text, err := readFile(path)
	if err != nil {
		return err
	}
	return parseDocument(path, text, doc)
}

func parseDocument(path string, text []byte, doc document) error {
	if err := DecodeTOML(path, text, doc); err != nil {
		// A later version's new keys are best explained by its version.
		var head struct{ Version int }
		if toml.Unmarshal(plain(text), &head) == nil && head.Version > formatVersion {
			return checkDocument(path, plain(text), laterVersion(head.Version))
		}
		return err
	}
	return checkDocument(path, plain(text), doc)
}

func readFile(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, maxDocument+1))
	if err == nil && len(text) > maxDocument {
		err = fmt.Errorf("%s is larger than %d MiB", path, maxDocument>>20)
	}
	return text, err
}

// plain returns text as UTF-8, whichever byte-order mark an editor gave it.
func plain(text []byte) []byte {
	text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // these decoders replace what is invalid
	return text
}

// DecodeTOML reads the content of the file at path. It refuses unknown keys,
// and its errors name the line and the key.
func DecodeTOML(path string, text []byte, into any) error {
	text = plain(text)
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

var wrongType = regexp.MustCompile(`^cannot decode TOML (.+?) into .*\b(bool|string|u?int(?:64)?|chain\.Stake)$`)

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

func checkDocument(path string, text []byte, doc document) error {
	var c checker
	if doc.check(&c); len(c.problems) == 0 {
		return nil
	}
	lines := keyLines(text)
	var all []error
	for _, p := range c.problems {
		all = append(all, locate(path, lines[p.key], p.key, p.message))
	}
	return errors.Join(all...)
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
		name := strings.Join(parts, ".")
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
