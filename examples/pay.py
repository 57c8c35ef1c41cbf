#!/usr/bin/env python3
"""Pays one or several payees, all or none, just once for each ID, and proves it.

The script keeps no state, so after any error run the same command again, from any machine.
It says "paid" only on the anchor's signature, whatever the node claims.
It needs Python 3.11 and the package cryptography. docs/transactions.md explains each step.
"""

import argparse
import hashlib
import http.client
import json
import re
import struct
import sys
import time
import tomllib
import unicodedata
import urllib.error
import urllib.request
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from fractions import Fraction
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

Json = dict[str, Any]

ZERO = bytes(32)
MAX_AMOUNT = 2**64 - 1
MAX_TRANSFERS = 1000
MAX_LIFE_SECONDS = 20 * 60
MAX_ANSWER_BYTES = 1 << 20
NEVER = 2**32 - 1
PAID, CANCELLED, OLD = 2, 3, 4
NANOSECONDS = {"ns": 1, "us": 10**3, "µs": 10**3, "ms": 10**6, "s": 10**9, "m": 60 * 10**9, "h": 3600 * 10**9}


class Failure(Exception):
    """Ends the run."""


class NotYet(Exception):
    """May pass, so the run tries again until its deadline."""


def require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Failure(otherwise)


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def bytes32(value: bytes | str) -> bytes:
    raw = bytes.fromhex(value) if isinstance(value, str) else value
    if not isinstance(raw, bytes) or len(raw) != 32:
        raise ValueError("a key or a hash is not 64 hex digits")
    return raw


def H(tag: str, values: list[bytes | str], numbers: list[int | str] | None = None) -> bytes:
    """The manual's H. It takes hex and decimal strings as the API gives them."""
    parts = [bytes32(v) for v in values] + [int(n).to_bytes(8, "big") for n in numbers or []]
    return sha256(f"kestrel/{tag}/v1".encode() + b"".join(parts))


def bit(data: bytes, place: int) -> int:
    return data[place // 8] >> (7 - place % 8) & 1


# What the user gives


@dataclass(frozen=True)
class Chain:
    id: bytes
    anchor: Ed25519PublicKey
    first_fee: int


def read_toml(path: Path) -> Json:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"))


def nanoseconds(duration: str) -> int:
    return int(sum(Fraction(n) * NANOSECONDS[unit] for n, unit in re.findall(r"([\d.]+)([^\d.]+)", duration)))


def chain_id(genesis: Json) -> bytes:
    """Works the ID out, since a node could name another chain that has the same anchor."""
    validators = ZERO
    for v in sorted(genesis["validators"], key=lambda v: (-int(v["stake"]), bytes32(v["key"]))):
        validators = H("set", [validators, v["key"]], [v["stake"]])
    name = unicodedata.normalize("NFC", genesis["name"]) if "name_form" in genesis else genesis["name"]
    millis = (genesis["time"] - datetime.fromtimestamp(0, timezone.utc)) // timedelta(milliseconds=1)
    digest = H(
        "genesis",
        [sha256(name.encode()), genesis["anchor"], genesis["fee_account"], genesis["ledger_root"], validators],
        [millis, nanoseconds(genesis["epoch"]), nanoseconds(genesis["block_interval"]),
         genesis["fee"], genesis["max_validators"], genesis["max_batch"]],
    )
    return H("genesis/orders", [digest], [genesis["order_table"]]) if genesis.get("order_table") else digest


def parse_address(text: str) -> bytes:
    require(re.fullmatch("[0-9a-fA-F]{64}", text), f"the address {text!r} is not 64 hex digits")
    checksum = H("address", [text])
    spelled = "".join(digit.upper() if bit(checksum, i) else digit.lower() for i, digit in enumerate(text))
    require(text == spelled, f"the address {text} is mistyped, or has lost the capitals that are its checksum")
    return bytes32(text)


def parse_transfer(text: str) -> tuple[bytes, int, int]:
    """Returns the payee, the amount and the reference."""
    fields = re.fullmatch(r"(?:0x)?([^=]*)=([0-9]{1,20})(?:/([0-9]{1,20}))?", text.strip())
    if not fields:
        raise Failure(f"{text!r} is not ADDRESS=AMOUNT or ADDRESS=AMOUNT/REFERENCE, with whole numbers")
    return parse_address(fields[1]), int(fields[2]), int(fields[3] or 0)


class Order:
    """A lasting order of one step."""

    def __init__(self, key: Ed25519PrivateKey, name: str, transfers: list[tuple[bytes, int, int]]):
        name = unicodedata.normalize("NFC", name.strip())
        require(name and name.isprintable(), "the ID must be printable UTF-8, and not empty")
        require(not re.match("auto-[0-9]", name), "a wallet made that ID and gave it a date, so repeat it there")
        require(len(transfers) <= MAX_TRANSFERS, f"one transaction takes at most {MAX_TRANSFERS} transfers")
        self.count = len(transfers)
        self.total = sum(amount for _, amount, _ in transfers)
        require(self.total <= MAX_AMOUNT, f"the amounts add up to more than {MAX_AMOUNT}")

        self.signing_key = key
        self.payer = key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
        self.id = sha256(name.encode())
        digest = H("order", [H("series", [self.payer, sha256(b"")], [0]), self.id])
        self.series = int.from_bytes(digest[:4], "big") % 2**20
        self.number = int.from_bytes(digest[8:16], "big") % 2**49 or 1

        # Sorted, the same transfers are the same terms in whatever sequence they were typed.
        self.step = struct.pack(">HH", 0, len(transfers)) + b"".join(
            struct.pack(">B32sQ32s", 1, payee, amount, reference.to_bytes(32, "big"))
            for payee, amount, reference in sorted(transfers)
        )
        self.root = sha256(b"kestrel/step/v1" + self.step)
        self.terms = H("terms", [self.root], [1, self.total, 0, 0])[:16]

    def record_key(self, account_index: int) -> bytes:
        return struct.pack(">IB", account_index, 3) + self.series.to_bytes(3, "big") + self.number.to_bytes(7, "big")

    def sign(self, chain: Chain, since: int, cutover: int, fee: int, opening_fee: int) -> bytes:
        max_fee = min(fee * self.count + opening_fee * (self.count + 1), MAX_AMOUNT)  # each payee, and the record
        envelope = (
            struct.pack(">BB32s32sI", 1, 0, chain.id, self.id, 0)  # version, flags, chain, ID, no date
            + struct.pack(">32sHQII", self.root, 1, self.total, 0, 0)  # root, steps, total, placed, asset
            + struct.pack(">IIIQ", since, since + MAX_LIFE_SECONDS, cutover, max_fee)
            + self.payer + b"\0"  # the account signs by its own key
        )
        return envelope + self.step + b"\0" + self.signing_key.sign(sha256(b"kestrel/transaction/v1" + envelope))


# From the anchor's signature down to one record. Each function raises ValueError for a false proof.


def check(holds: bool, otherwise: str) -> None:
    if not holds:
        raise ValueError(otherwise)


def check_anchored(chain: Chain, entry: Json, batch: Json) -> None:
    tip = H("batch", [batch[f] for f in ("parent", "body_hash", "receipts_root", "ledger_root")],
            [batch["seq"], batch["time"], batch["count"]])
    header = entry["proof"]
    block = H("block", [header["parent"], header["cursor_hash"], header["set_hash"], tip],
              [header["fork"], header["height"], header["cursor"], header["set_cursor"], batch["seq"],
               header["carrying"]])
    digest = H("anchor-entry", [chain.id, entry["prev"], ZERO, block, ZERO], [entry["index"], entry["time"]])
    try:
        chain.anchor.verify(bytes.fromhex(entry["signature"]), digest)
    except InvalidSignature:
        raise ValueError("the anchor's key did not sign it; if that was replaced, give --anchor-key") from None


def annex(proof: Json) -> bytes | None:
    supply = proof.get("supply", {"hash": ZERO, "movements": 0, "total": 0})
    digest, numbers = bytes32(supply["hash"]), [int(supply["movements"]), supply["total"]]
    check(not digest.startswith(b"/records"), "it hides the records")
    if "trie" in proof:
        trie = H("trie", [proof["trie"]["hash"]], [proof["trie"]["bytes"]])
        digest = b"/records" + H("fold", [digest, trie])[8:]
    if digest != ZERO or any(map(int, numbers)):
        digest = H("supply", [digest], numbers)
    parts: list[bytes | str] = [bytes32(proof.get("orders", ZERO)), bytes32(proof.get("rules", ZERO)), digest]
    return None if parts == [ZERO] * 3 else H("annex", parts)


def proven_index(address: bytes, proof: Json, ledger_root: bytes) -> int:
    """Returns an account's place in the ledger. It proves the annex too, and so the trie's sum."""
    shown = proof["account"]
    leaf, leaves = int(shown["leaf"]), (int(shown["total"]) + 15) // 16
    check(0 <= leaf < leaves, "its leaf is outside the ledger")
    node = H("accounts", [H("addresses", shown["addresses"])],
             [account[field] for account in shown["accounts"] for field in ("balance", "nonce")])
    for level in range((leaves - 1).bit_length()):
        sibling = bytes32(shown["path"][level])
        node = sha256(b"\1" + (sibling + node if leaf >> level & 1 else node + sibling))
    if last := annex(proof):
        node = sha256(b"\1" + node + last)
    check(H("ledger", [node], [shown["total"]]) == ledger_root, "it does not lead to the ledger's root")
    addresses = [bytes32(a) for a in shown["addresses"]]
    check(address in addresses, "it is of another account")
    return 16 * leaf + addresses.index(address)


def proven_record(key: bytes, proof: Json) -> bytes | None:
    """Follows the key's own bits, which lead to the only leaf that can hold it."""
    if "trie" not in proof:
        return None
    parts = [part for part in proof["parts"] if part["prefix"] == key.hex()]
    check(len(parts) == 1, "it is of another order")
    records = bytes.fromhex(parts[0]["records"])
    digest, size = sha256(b"kestrel/trie-leaf/v1" + records), len(records)
    for step in reversed(parts[0].get("path", [])):
        place, other = int(step["bit"]), (step["other"]["hash"], int(step["other"]["bytes"]))
        left, right = (other, (digest, size)) if bit(key, place) else ((digest, size), other)
        digest, size = H("trie-fork", [left[0], right[0]], [place, left[1], right[1]]), size + other[1]
    check(digest == bytes32(proof["trie"]["hash"]), "its records are not the ledger's")

    while records:
        found, length, start = records[:15], records[15], 16
        if length >= 128:  # No value needs a varint of over two bytes.
            length, start = length - 128 + (records[16] << 7), 17
        if found == key:
            return records[start:start + length]
        records = records[start + length:]
    return None


# The wallet's loop


def call(url: str, chain: Chain, body: Json | None = None) -> Json:
    """Returns the node's answer. A closed order is no error, since its record will tell how it ended."""
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None,
                                     {"Kestrel-Chain": chain.id.hex(), "Content-Type": "application/json"})
    try:
        try:
            response = urllib.request.urlopen(request, timeout=15)
        except urllib.error.HTTPError as refusal:
            response = refusal
        with response:
            text = response.read(MAX_ANSWER_BYTES)
        if response.status == 429 or response.status >= 500:
            raise NotYet(f"the node answers {response.status}: {text[:200]!r}")
    except (OSError, http.client.HTTPException) as error:
        raise NotYet(f"the node does not answer: {error}") from None
    answer: Json = json.loads(text)
    if "error" in answer and answer["error"]["code"] != "order_closed":
        raise Failure(f"the node refuses: {answer['error']['message']!r}")
    return answer


def advance(node: str, chain: Chain, order: Order) -> None:
    """Returns if the order is proven paid. Otherwise it sends the order, and raises NotYet."""
    answer = call(f"{node}/v1/accounts/{order.payer.hex()}/records?orders={order.series}-{order.number}", chain)
    if "anchored" not in answer:
        raise NotYet("no block is final")
    batch, proof = answer["batch"], answer["proof"]
    check_anchored(chain, answer["anchored"], batch)
    index = proven_index(order.payer, proof, bytes32(batch["ledger_root"]))

    if record := proven_record(order.record_key(index), proof):
        state, terms = record[0], record[1:17]
        require(state != CANCELLED, "the order with this ID was cancelled")
        require(state != OLD, "this ID was used before the key migrated, so see the key's plain payments")
        require(state == PAID and terms == order.terms, "this ID was already used, with other terms")
        return

    # The cutover needs no proof, because the ledger refuses a wrong one.
    require(answer["cutover"] != NEVER, "this key has made plain payments, so migrate it or use a new key")
    # Nor do changed fees: the ledger charges only the true ones, and refuses a limit that is below them.
    first_rules = {"fee": chain.first_fee, "opening_fee": 0}
    rules = call(f"{node}/v1/rules", chain)["in_force"] if "rules" in proof else first_rules
    since = int(batch["time"]) // 1000
    signed = order.sign(chain, since, answer["cutover"], int(rules["fee"]), int(rules["opening_fee"]))
    receipt = call(f"{node}/v1/transactions?wait=final&timeout=5s", chain, {"transaction": signed.hex()})
    raise NotYet(f"the node's last word was {receipt}")


def pay(node: str, chain: Chain, order: Order, timeout_seconds: float) -> None:
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return advance(node, chain, order)
        except NotYet as reason:
            require(time.monotonic() < deadline, f"it may still pay, so run this again: {reason}")
            time.sleep(0.25)
        except (ValueError, LookupError, TypeError, AttributeError, OverflowError, struct.error) as flaw:
            raise Failure(f"the node's answer is false, so run this again at another node: {flaw}") from None


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--genesis", type=Path, required=True, help="the chain's genesis.toml")
    parser.add_argument("--node", required=True, help="any node's URL")
    parser.add_argument("--key", type=Path, default="wallet.toml", help="a file from `kestrel wallet new`")
    parser.add_argument("--id", required=True, help="your name for the debt, such as invoice-17")
    parser.add_argument("--anchor-key", help="the anchor's published key, if the first one was replaced")
    parser.add_argument("--timeout", type=float, default=60, help="in seconds")
    parser.add_argument("transfers", nargs="+", metavar="ADDRESS=AMOUNT[/REFERENCE]")
    args = parser.parse_args()

    require(re.fullmatch("https?://[^@]+", args.node), "the node's URL needs http:// or https://, and no API key")
    reading = str(args.genesis)
    try:
        genesis = read_toml(args.genesis)
        identity = chain_id(genesis)
        reading = "the anchor's key"
        anchor = Ed25519PublicKey.from_public_bytes(bytes32(args.anchor_key or genesis["anchor"]))
        chain = Chain(identity, anchor, int(genesis["fee"]))
        reading = str(args.key)
        key = Ed25519PrivateKey.from_private_bytes(bytes32(read_toml(args.key)["seed"]))
    except (OSError, ValueError, KeyError, TypeError) as error:
        cause = f"it lacks {error}" if isinstance(error, KeyError) else error
        raise Failure(f"can't read {reading}: {cause}") from None

    order = Order(key, args.id, [parse_transfer(text) for text in args.transfers])
    pay(args.node.rstrip("/"), chain, order, args.timeout)
    print(f"paid {order.total}, and final")


if __name__ == "__main__":
    try:
        main()
    except Failure as failure:
        sys.exit(f"pay.py: {failure}")
