# Grants and passkeys in TypeScript

## The problem

[The Go wallet](grants-in-wallets.md) had keyholders, grants, sponsors and payment requests. The TypeScript one signed with one key, and no real browser had ever made a signature that the ledger's passkey verifier saw. Its tests wrote their own assertions, so the writer and the reader could have shared a mistake.

## Choices

| Question | Chosen | Turned down, and why |
|---|---|---|
| Where the jobs go | Into the wallet's one loop, which now also reads who must sign | A second wallet for shared accounts. It would repeat the failover and the judging of records. |
| WebAuthn | The browser's own calls. `getPublicKey` spares any CBOR, and the curves' library reads DER. | A WebAuthn library. Those serve logins, with a server that makes challenges and checks attestations. |
| P-256 | The curves' library that the client already had | WebCrypto. It need not take a compressed point, and an insecure page has none. This was only reasoned. |
| A remote key's answer | The proposal's text, approved | A signature in a form of its own. With the file, a server in Go needs no more than `ReadProposal` and `Approve`. |
| A link's query | Split by hand, and read with `decodeURIComponent` | `URLSearchParams`. It mends a broken escape, so two wallets could read two IDs from one link. |
| QR codes | Left to the shop's own library | A fifth dependency, to draw a string |

## What it costs

What a plain payer imports grew from about 57 KB to 76 KB, minified and gzipped. Leaving P-256 out of that bundle saves 7.6 KB. The rest is proposals, words and requests, which no bundler can drop from a class's methods. Loading them late would win most of it back, but only where the bundler splits code, and was not tried.

## What the checks found

- **The Go verifier needed no change.** It takes Chromium's assertions, and two from the specification's section 16, one of them with a high s. It refuses a third, whose user was not verified. Fourteen changes to one of them are refused by both verifiers, each for the same reason. [The steps that a ledger leaves out](../docs/keyholders.md#passkeys) are now in the manual.
- **The two readers of links differed twice** in some 60 links. Go took amounts whose sum overflows, and refused only when it came to pay. TypeScript took an expiry of 2³²−1, which Go refuses. Both are mended.
- **The words of 19 proposals** were equal in both languages at the first run.
- **A first draft read the account's controller only when it signed.** A node that left that record out of its proof would then have ended the call, instead of being passed over. A proof is now refused at once if it lacks it.
- **A picture of the example page** showed a request's reference as a number of 77 digits, which no test had looked at.
