package sheet

import (
	"fmt"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/openbug"
)

func misread(text, row string) error {
	if got, err := read(text); err == nil && strings.Contains(got, row) {
		return fmt.Errorf("it reads the row %s with no doubt", row)
	}
	return nil
}

// The references lack only 200, and another row pays 2.
func TestOpenAnUnquoted1200PaysOne(t *testing.T) {
	openbug.Expect(t, misread(numbered(500, 199)+"@,1,200\n@,2,201\n", "@:1:200"))
}
