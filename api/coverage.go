package api

import (
	"encoding/hex"
	"fmt"
	"strconv"

	"harbor.example/kestrel/chain"
)

const (
	// ChainHeader on a request names the chain that it is meant for. A node of another chain refuses it.
	ChainHeader = "Kestrel-Chain"
	// CoverageHeader is on every answer of a node, and holds a Coverage.
	CoverageHeader = "Kestrel-Covers"
	// NodeHeader is on every answer of a loaded node. Its value is that node's alone, so a client can tell that two URLs lead to one.
	NodeHeader = "Kestrel-Node"
)

// A Coverage says which chain an answer is about, and how much of that chain the node had when it
// began to answer. Without it, "no such payment" and "a balance of 0" could not be told from "I don't know".
type Coverage struct {
	ChainID                          chain.Hash
	Fork                             chain.Fork
	FirstHeight, FinalHeight, Height chain.Height
	// CutOff says that blocks may be committing without the node.
	CutOff bool
}

const coverageFormat = "chain=%s fork=%d first=%d final=%d height=%d cut_off=%t"

// String writes coverageFormat by hand, since every answer has it.
func (c Coverage) String() string {
	text := hex.AppendEncode(append(make([]byte, 0, 192), "chain="...), c.ChainID[:])
	text = strconv.AppendUint(append(text, " fork="...), uint64(c.Fork), 10)
	text = strconv.AppendUint(append(text, " first="...), uint64(c.FirstHeight), 10)
	text = strconv.AppendUint(append(text, " final="...), uint64(c.FinalHeight), 10)
	text = strconv.AppendUint(append(text, " height="...), uint64(c.Height), 10)
	return string(strconv.AppendBool(append(text, " cut_off="...), c.CutOff))
}

// ParseCoverage reads the value of a CoverageHeader.
func ParseCoverage(text string) (c Coverage, err error) {
	var chainID string
	if _, err = fmt.Sscanf(text, coverageFormat, &chainID, &c.Fork, &c.FirstHeight, &c.FinalHeight, &c.Height, &c.CutOff); err == nil {
		err = c.ChainID.UnmarshalText([]byte(chainID))
	}
	return c, err
}
