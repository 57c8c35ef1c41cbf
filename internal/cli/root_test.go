package cli_test

import "testing"

func TestAnArgumentThatIsNotUTF8IsRefused(t *testing.T) {
	shell{t: t, dir: t.TempDir()}.fails("wallet cancel --name \xe8\xfe\xed\xfc", "not UTF-8")
}
