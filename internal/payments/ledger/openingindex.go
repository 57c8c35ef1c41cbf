package ledger

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

// An OpeningIndex finds any run of an accounts file. It takes about 70 bytes for each.
type OpeningIndex struct {
	genesis *chain.Genesis
	// family is set for a file that only names test wallets. Any other has starts, where each run's lines begin.
	family *TestWallets
	starts []int64
	// listed counts the file's accounts. total is one more if the fee account is not among them.
	listed, total uint64
	tree          chain.MerkleTree
}

// IndexOpening reads a whole accounts file, and checks it against the genesis. It uses one core, since a client asks for it.
func IndexOpening(ctx context.Context, file io.ReadSeeker, g *chain.Genesis) (*OpeningIndex, error) {
	x, lines := &OpeningIndex{genesis: g}, bufio.NewReaderSize(file, 2*maxLineBytes)
	if start, _ := lines.Peek(lines.Size()); bytes.HasPrefix(start, []byte(testWalletsLine)) { // a failed read fails again below
		if err := json.Unmarshal(start[len(testWalletsLine):], &x.family); err != nil {
			return nil, err
		}
	}
	var hashes []chain.Hash
	for at, hasFeeAccount, full := int64(0), false, true; full; {
		run := &api.GenesisRun{Number: uint64(len(hashes))}
		length, err := x.read(lines, run)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return nil, err
		}
		x.starts, at = append(x.starts, at), at+length
		x.listed, full = x.listed+uint64(len(run.Addresses)), len(run.Addresses) == api.GenesisRunSize
		x.total, hasFeeAccount = x.listed, hasFeeAccount || slices.Contains(run.Addresses, g.FeeAccount)
		if !full && !hasFeeAccount {
			x.total++
		}
		x.addFeeAccount(run)
		if len(run.Addresses) > 0 {
			hashes = append(hashes, run.Hash())
		}
	}
	x.tree = chain.NewMerkleTree(hashes)
	if chain.LedgerRoot(x.tree.Root(), x.total) != g.LedgerRoot {
		return nil, errors.New("its balances do not lead to the genesis file's ledger root")
	}
	return x, nil
}

// read fills in the accounts that the file lists for a run, and returns the length of their lines.
func (x *OpeningIndex) read(lines *bufio.Reader, run *api.GenesisRun) (length int64, err error) {
	if x.family != nil {
		first := int(run.Number) * api.GenesisRunSize
		run.Addresses = make([]chain.Key, max(0, min(x.family.Count-first, api.GenesisRunSize)))
		keys.TestAddresses(x.family.Family, first, run.Addresses)
		run.Accounts = slices.Repeat([]chain.Account{{Balance: x.family.Balance}}, len(run.Addresses))
		return 0, nil
	}
	for len(run.Addresses) < api.GenesisRunSize {
		line, err := lines.ReadSlice('\n')
		if len(line) == 0 && errors.Is(err, io.EOF) {
			break
		} else if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
		var wallet Wallet
		ok := parsePlain(line, &wallet)
		if !ok {
			if wallet, ok, err = parseLine(line); err != nil {
				return 0, err
			}
		}
		if length += int64(len(line)); ok {
			run.Addresses, run.Accounts = append(run.Addresses, wallet.Address), append(run.Accounts, chain.Account{Balance: wallet.Balance})
		}
	}
	return length, nil
}

func (x *OpeningIndex) addFeeAccount(run *api.GenesisRun) {
	if x.total > x.listed && run.Number == x.listed/api.GenesisRunSize {
		run.Addresses, run.Accounts = append(run.Addresses, x.genesis.FeeAccount), append(run.Accounts, chain.Account{})
	}
}

// Run reads the run that has the account at an index, or the last run if the index is past it. It fails if the file has changed there.
func (x *OpeningIndex) Run(file io.ReadSeeker, index uint64) (*api.GenesisRun, error) {
	run := &api.GenesisRun{Total: x.total, Number: min(index, x.total-1) / api.GenesisRunSize}
	if _, err := file.Seek(x.starts[run.Number], io.SeekStart); err != nil {
		return nil, err
	} else if _, err := x.read(bufio.NewReaderSize(file, 2*maxLineBytes), run); err != nil {
		return nil, fmt.Errorf("it has changed: %w", err)
	}
	x.addFeeAccount(run)
	run.Path = x.tree.Path(int(run.Number))
	return run, run.Verify(x.genesis.LedgerRoot)
}
