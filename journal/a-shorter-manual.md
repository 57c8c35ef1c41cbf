# A shorter manual

## The problem

The manual had grown to 103,000 words, by `wc -w` of the README, the changelog and `docs/`. A review found that its guides were easy to follow, and that its reference pages listed exceptions which only the code could explain. Seven words had two or three meanings, and the glossary had over a hundred entries.

## What was chosen

The manual has three readers: one who pays, one who runs a node or the anchor, and one who builds on it or changes it. A rule stayed if one of them must act on it, or needs it to believe a promise. Shortening the sentences was ruled out, since that is what had made the pages dense.

| What left | Where it is |
|---|---|
| The finer rules of each design, with their reasons | At the end of that design's entry in this journal, mostly under "The finer rules". They are as the manual had them, and nobody keeps them up to date. |
| The arguments for the limits of the design | [limits-of-the-design](limits-of-the-design.md). The manual still names every limit. |
| Figures of earlier code | [figures-before-fast-blocks](figures-before-fast-blocks.md) |
| The lists of duties and machines, and the example exchange's flags | A README beside that code |
| The changelogs of earlier releases | In Git. [Migrating](../docs/guides/migrating.md) gives the command. |
| The list of a node's calls, repeats, and constants that a message or `--help` gives | Deleted |

The bytes, hashes and proofs stayed nearly whole, since a wallet or a checker of one's own needs every one of them. The commands of the guides that tests run stayed exactly as they were.

## What is weaker

- The audit checks some rules that the manual no longer states. Its list cites the page of the subject, and the rule is in that subject's entry here.
- Flags and fields still use some words in another sense than the manual does. The glossary lists them, since renaming them would break scripts.
- The anchor's OpenAPI file leaves out the forms of the calls that only nodes make. They are described only in [lines-to-the-anchor](lines-to-the-anchor.md#the-calls-that-only-nodes-and-commands-make).
