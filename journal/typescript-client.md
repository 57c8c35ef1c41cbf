# A client for browsers

## The problem

A page could make the API's calls, but the only example believed the one node that it asked, and rounded numbers past 2⁵³. A wallet needs what the Go client has: proofs, failover and nonces that survive a reset. The anchor's signed terms made that small, since a page no longer has to fold the anchor's whole log.

The wallet's record and its event stream were later replaced: see [typescript-book.md](typescript-book.md).

## What a browser changes

These follow from how browsers work. The alternatives were not built, so they have no numbers.

| The Go client | This one | Why |
|---|---|---|
| Holds a call with `?wait=` | Polls, every 0.1 s at first and every 1 s at most | A browser has six HTTP/1.1 connections to a node for all its tabs. Six held calls would queue the very post that they wait for. Polling also sees `reverted`, for which a held call does not wake. It adds about 50 ms. |
| Sends `Kestrel-Chain` and a JSON content type | Sends no header, and checks `Kestrel-Covers` | Either would bring a preflight, and preflights are remembered by URL, so each payment's calls would take two round trips. |
| Learns from its connection whether a post left | Asks for the status first, unless the node's last call was answered | `fetch` fails alike for a dead node and a lost answer. Without the probe, one dead node would count as "may hold the payment", and a plain refusal would become a timeout. |
| Records nonces in a locked file | Uses one IndexedDB transaction | localStorage is not atomic between tabs. A transaction can't wait for a signer, so the wallet signs outside it, and signs again if another tab took the nonce. |
| Reads the event stream by lines | The same, with `fetch` | `EventSource` hides comments, and those are the heartbeat and `cut_off`. An event's ID is good on one node only, so the client never resumes, and says `gap` on each new stream. |
| Parses numbers as 64 bits | Quotes every number before `JSON.parse` | A payer chooses `expires`, and a rounded one would make a true proof fail. Node 20 can't show a reviver a number's source text. |

Signatures are checked by `@noble/curves`, because it has ZIP-215. WebCrypto follows RFC 8032, under which a validator could sign so that its peers count the vote and browsers refuse the certificate. The price is 0.7 to 0.8 ms a signature on the page's thread. With `@noble/hashes`, `smol-toml` and `valibot`, the bundle is 80 KB minified and 30 KB compressed.

## How the two sides are kept together

No file of vectors is kept, since one side could then change without the other noticing until someone wrote the file again. A Go test builds a small chain, asks about 650 questions of the Go code and of this client, and compares the answers. Most come from changing each number, hash and flag of a true proof in turn. The rest are lies with good signatures, such as prevotes, exactly two-thirds, or a replaced set, along with small-order keys and genesis files as people save them. It showed its worth at once, by finding that this client lacked the genesis file's `name_form`.

The other tests run in Chromium, from another origin, against real clusters. All of them take 32 to 37 s on two cores, mostly waiting, and installing, linting and building take 5 s.

## What the tests missed at first

They all passed on their first run, which showed nothing, so errors were planted.

- Each of the 24 checks in `proof.ts` was switched off in turn, and the tests caught 23. They lacked a certificate with more signatures than signers.
- Of 8 errors planted in failover, waiting and the wallet, 4 passed: one witness for a balance, one for a refusal, a refusal believed after another node had taken the payment, and a certificate taken for `final`. The tests of liars had put an honest node beside each liar, and the honest one's answer hid the mistake. Each of the five now has a test that fails with its error planted.
- Reading the wallet again found two real faults. One node's word that a payment had expired freed its nonce, so a liar could make a wallet replace its own live payment; now the clock must agree. And a call that queued behind a slow signer outlived its own signal, and then signed.
