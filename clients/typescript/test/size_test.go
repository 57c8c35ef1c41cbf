package test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

func TestTheManualGivesTheSizeOfItsOwnImport(t *testing.T) {
	t.Parallel()
	manual := must.Get(os.ReadFile("../../../docs/typescript.md"))
	names := regexp.MustCompile(`import (\{.*\}) from "kestrel-client"`).FindSubmatch(manual)[1]
	stated := must.Get(strconv.ParseFloat(string(regexp.MustCompile(`about (\d+) KB, minified`).FindSubmatch(manual)[1]), 64))
	entry := writeFile(t, "entry.ts", fmt.Sprintf("export %s from %q", names, must.Get(filepath.Abs("../src/index.ts"))))
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	must.Get(zip.Write(must.Get(os.ReadFile(filepath.Join(esbuild(t, entry, "--minify"), "entry.js")))))
	must.Pass(t, zip.Close())
	if size := float64(packed.Len()) / 1000; math.Abs(size-stated) > stated/10 {
		t.Errorf("it takes %.0f KB, and the manual says %.0f", size, stated)
	}
}
