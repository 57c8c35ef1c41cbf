openapi: 3.0.3
info:
  title: Kestrel node API
  version: "1"
  description: |
    Send payments and follow them to a committed and then a final receipt.
    Only the statuses `committed` and `final` mean that money moved, and only `final` can't be undone.

    Bytes are hex. Amounts, balances, fees and references are decimal strings, and may be sent as
    strings or numbers. Any call may answer 429 or 503 with `Retry-After`. A node that is not ready
    answers only `/v1/status`, `/v1/genesis`, `/v1/overview`, `/v1/validators`, `/v1/resets`, `/v1/evidence`, `/healthz`, `/metrics`, the live page and this file.

    Every answer has the header `Kestrel-Covers`, such as `chain=ID fork=0 first=1 final=9 height=12 cut_off=false`, which says
    what the node knew. A request with the header `Kestrel-Chain: ID` gets 421 from a node of another chain.
    A call that takes query parameters answers 400 to one that it doesn't know. A posted object with an unknown field is
    refused, and so is an address in letters of both cases whose checksum is wrong.
servers:
  - url: /
security: [{}, {apiKey: []}]
paths:
  /v1/payments:
    post:
      operationId: sendPayments
      summary: Send one payment, or an array of up to 1,000
      description: |
        Sending a payment again, to any node, is always safe. One that is already known gets its present receipt.
        So does one that anchored data rules out, even if this node never saw it: it is `dropped`, and its proof can then be fetched.
        A node that is cut off from the validators answers the whole call with 503 `cut_off`.
        One payment, as a JSON object, can also wait for its receipt.
      parameters: [{$ref: "#/components/parameters/Wait"}, {$ref: "#/components/parameters/Timeout"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Payment"
                - {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Payment"}}
          application/vnd.kestrel.payments:
            schema:
              type: string
              format: binary
              description: |
                Up to 4,096 payments of 160 bytes each: `from` and `to` (32 each), `amount`, `nonce`, `expires` and
                `reference` (8 each, big-endian), and `signature` (64).
      responses:
        "200":
          description: The receipt, or for an array, a receipt or an error for each payment, in order. A binary body gets a BulkAnswer.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Receipt"
                  - $ref: "#/components/schemas/BulkAnswer"
                  - type: array
                    items:
                      oneOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/Failure"}]
        default: {$ref: "#/components/responses/Failure"}
  /v1/orders:
    post:
      operationId: sendOrder
      summary: Send one order, void or stop, and learn what became of its order
      description: |
        The answer and the wait are about the order, whichever signing of it enters. A payment that has expired, or can
        enter no more, gets the report too. 410 if neither history nor the ledger's table reaches back to `since`.
      parameters:
        - {name: since, in: query, description: "The order's own date in Unix seconds, if the payment is signed from a later one.", schema: {type: integer, format: int64}}
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Headers"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Payment"}}}
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/OrderReport"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}:
    get:
      operationId: getReceipt
      summary: A payment's receipt
      description: 404 and 410 mean that this node can't tell. They never mean that the payment did not pay.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The receipt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}/proof:
    get:
      operationId: getProof
      summary: The evidence for a payment's outcome
      description: 409 `no_proof` while the payment is pending or reverted.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Headers"
        - $ref: "#/components/parameters/Rows"
      responses:
        "200":
          description: The proof.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payments/{id}/details:
    get:
      operationId: getDetails
      summary: Who paid whom and how much, with the receipt
      description: The signature is all zeros unless the payment has been in a block.
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200":
          description: The payment, its receipt, and when it passed this node.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Details"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/transactions:
    post:
      operationId: sendTransactions
      summary: Send one transaction, or an array of up to 1,000
      description: |
        It answers as /v1/payments does. A transaction that the ledger would not take gets 422 `refused`, with the ledger's `refusal`.
        Until protocol 8 is on, the whole call gets 422 `not_switched_on`.
      parameters:
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/WithProof"
        - $ref: "#/components/parameters/Headers"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/Transaction"
                - {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/Transaction"}}
          application/vnd.kestrel.transactions:
            schema: {type: string, format: binary, description: "Up to 4,096 transactions, each after its length in four bytes, big-endian."}
      responses:
        "200":
          description: The receipt, or for an array, a receipt or an error for each transaction, in order. A binary body gets a BulkAnswer.
          content:
            application/json:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Receipt"
                  - $ref: "#/components/schemas/BulkAnswer"
                  - type: array
                    items:
                      oneOf: [{$ref: "#/components/schemas/Receipt"}, {$ref: "#/components/schemas/Failure"}]
        default: {$ref: "#/components/responses/Failure"}
  /v1/transactions/{id}:
    get:
      operationId: getTransaction
      summary: A transaction's receipt
      description: It is the same as at /v1/payments/{id}. 404 and 410 mean that this node can't tell.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/WithProof"
        - $ref: "#/components/parameters/Headers"
      responses:
        "200":
          description: The receipt.
          content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/transactions/{id}/proof:
    get:
      operationId: getTransactionProof
      summary: The evidence that a transaction is in a block, with its bytes
      description: The proof's payment is the transaction's lead. 409 `no_proof` unless it is committed or final.
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Headers"
        - $ref: "#/components/parameters/Rows"
      responses:
        "200":
          description: The proof.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}:
    get:
      operationId: getAccount
      summary: An account's committed and final state
      parameters: [{$ref: "#/components/parameters/Address"}]
      responses:
        "200":
          description: The account. One that nobody has paid is all zeros.
          content:
            application/json:
              schema:
                type: object
                required: [committed, final]
                properties:
                  committed: {$ref: "#/components/schemas/AccountState"}
                  final: {$ref: "#/components/schemas/AccountState"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/proof:
    get:
      operationId: getAccountProof
      summary: The evidence for an account's final balance and nonce
      description: 409 `no_proof` if the address has no final account.
      parameters: [{$ref: "#/components/parameters/Address"}]
      responses:
        "200":
          description: The proof. The batch is the tip of the anchored block, or of the genesis block if there is no entry.
          content:
            application/json:
              schema:
                type: object
                required: [account, batch]
                properties:
                  account: {$ref: "#/components/schemas/AccountProof"}
                  batch: {$ref: "#/components/schemas/BatchHeader"}
                  anchored: {$ref: "#/components/schemas/AnchorEntry"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/exit:
    get:
      operationId: getExitProof
      summary: The evidence for the final withdrawals to an address
      description: 409 `no_proof` if none is final.
      parameters: [{$ref: "#/components/parameters/Address"}]
      responses:
        "200":
          description: The body for the anchor's `POST /v1/claims`.
          content:
            application/json:
              schema:
                type: object
                required: [to, batch, account]
                properties:
                  to: {$ref: "#/components/schemas/Hex32"}
                  batch: {$ref: "#/components/schemas/BatchHeader"}
                  account: {$ref: "#/components/schemas/AccountProof"}
                  orders: {$ref: "#/components/schemas/Hex32"}
                  rules: {$ref: "#/components/schemas/Hex32"}
                  supply: {$ref: "#/components/schemas/Supply"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/worth:
    get:
      operationId: getWorth
      summary: The evidence for an account's final balance, settings, grants and holds
      description: A node answers it even while it is not ready. 409 `no_proof` if the final ledger has no such account, and 413 if it needs pages.
      parameters: [{$ref: "#/components/parameters/Address"}, {$ref: "#/components/parameters/PageOfGrants"}]
      responses:
        "200":
          description: With `to` and `warrant` added, the body for the anchor's `POST /v1/payouts/claims`.
          content:
            application/json:
              schema:
                type: object
                required: [account, batch, records]
                properties:
                  account: {$ref: "#/components/schemas/Hex32"}
                  batch: {$ref: "#/components/schemas/BatchHeader"}
                  records: {$ref: "#/components/schemas/RecordsProof"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/payments:
    get:
      operationId: getAccountPayments
      summary: A page of the payments to and from an account that are in blocks
      description: 410 if the cursor is older than the node's history, or names a batch that a reset replaced.
      parameters:
        - $ref: "#/components/parameters/Address"
        - name: status
          in: query
          description: "`final` lists only anchored blocks."
          schema: {type: string, enum: [committed, final], default: committed}
        - {name: order, in: query, schema: {type: string, enum: [oldest, newest], default: oldest}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: "The last page's `next`, from any node, or `start` for the chain's first block.", schema: {type: string}}
        - {name: since, in: query, description: "Only batches of this time or later, in Unix milliseconds or RFC 3339.", schema: {type: string}}
        - {name: until, in: query, description: Only batches from before this time., schema: {type: string}}
        - name: version
          in: query
          description: "2 says that the caller knows that fees can change. Without it, a page in which the account paid a fee other than that of genesis, or a page of a later fee account, gets 422 `version_needed`. 3 says that it also knows postings. Without that or `sent`, so does a newest-first page that passes one of the account's."
          schema: {type: integer, minimum: 1, maximum: 3, default: 1}
        - {name: reference, in: query, description: "Only payments with this reference, as a number or in 64 hex digits. One call searches up to 10,000 of the account's, so go on while `more` is true.", schema: {type: string}}
        - {name: sent, in: query, description: Only the account's own payments., schema: {type: boolean, default: false}}
        - $ref: "#/components/parameters/Failed"
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/records:
    get:
      operationId: getRecords
      summary: An account's cutover and controller, and some of its lasting orders and grants, with their anchored proof
      description: 409 `no_proof` if the account is not final.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: orders, in: query, description: "The keys of up to 100 lasting orders, such as `12-3456`, with commas.", schema: {type: string}}
        - {name: grants, in: query, description: The same for the orders that made some grants., schema: {type: string}}
        - {name: dated, in: query, description: "The key of a dated order, whose date is `since`.", schema: {$ref: "#/components/schemas/OrderKeyText"}}
        - $ref: "#/components/parameters/Since"
        - {name: stamp, in: query, description: The undated key of an ID that may be taken., schema: {$ref: "#/components/schemas/OrderKeyText"}}
        - $ref: "#/components/parameters/Headers"
      responses:
        "200":
          description: The records.
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/grants:
    get:
      operationId: getGrants
      summary: All of an account's grants, with an anchored proof of those and of its holds
      description: 413 if they take over 2 MiB, and no page is asked for.
      parameters: [{$ref: "#/components/parameters/Address"}, {$ref: "#/components/parameters/PageOfGrants"}]
      responses:
        "200":
          description: The records.
          content: {application/json: {schema: {$ref: "#/components/schemas/Records"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/postings:
    get:
      operationId: getPostings
      summary: A page of what transactions did to an account's balance, besides their transfers
      description: It pages as the account's payments do, and their cursors are the same.
      parameters:
        - $ref: "#/components/parameters/Address"
        - name: status
          in: query
          description: "`final` lists only anchored blocks."
          schema: {type: string, enum: [committed, final], default: committed}
        - {name: order, in: query, schema: {type: string, enum: [oldest, newest], default: oldest}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: cursor, in: query, description: "The last page's `next`, from any node, or `start` for the chain's first block.", schema: {type: string}}
        - {name: since, in: query, description: "Only batches of this time or later, in Unix milliseconds or RFC 3339.", schema: {type: string}}
        - {name: until, in: query, description: Only batches from before this time., schema: {type: string}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [postings, next, more, from_height]
                properties:
                  postings: {type: array, items: {$ref: "#/components/schemas/AccountPosting"}}
                  next: {type: string}
                  more: {type: boolean}
                  from_height: {type: integer}
                  reverted: {type: array, items: {$ref: "#/components/schemas/AccountPosting"}}
                  reverted_more: {type: boolean}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/orders/{key}:
    get:
      operationId: getOrder
      summary: What became of one order
      description: 410 if neither history nor the ledger's table reaches back to `since`.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/OrderKeyText"}}
        - $ref: "#/components/parameters/Since"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Headers"
      responses:
        "200":
          description: The report.
          content: {application/json: {schema: {$ref: "#/components/schemas/OrderReport"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/orders:
    get:
      operationId: getOrders
      summary: All of a payer's final orders in a range of keys, under one proof
      description: 413 if the range must be asked for in parts. 410 if the node has let go of records since `since`. 409 if the address has no final account.
      parameters:
        - $ref: "#/components/parameters/Address"
        - $ref: "#/components/parameters/Since"
        - {name: series, in: query, description: "One series, in place of `first` and `last`.", schema: {type: integer}}
        - {name: first, in: query, schema: {$ref: "#/components/schemas/OrderKeyText"}}
        - {name: last, in: query, schema: {$ref: "#/components/schemas/OrderKeyText"}}
        - {name: records, in: query, description: "With false, `records` is empty. The proof has them too, in about a quarter of the bytes.", schema: {type: boolean, default: true}}
        - {name: old, in: query, description: "With true, the proof reaches back as far as the node's history, and may take 50 MB for one order.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The records, and their proof. That also covers the key's conversion, and the stop of the first key's series.
          content:
            application/json:
              schema:
                type: object
                required: [records, table]
                properties:
                  records:
                    type: array
                    items:
                      type: object
                      required: [key, second, since, outcome]
                      properties:
                        key:
                          type: object
                          required: [series, number]
                          properties: {series: {type: integer}, number: {type: integer, format: int64}}
                        second: {type: integer, format: int64, description: That of the batch.}
                        since: {type: integer, format: int64, description: That of the payment.}
                        outcome: {$ref: "#/components/schemas/Outcome"}
                  table: {$ref: "#/components/schemas/AnchoredOrders"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/unanchored:
    get:
      operationId: getUnanchored
      summary: A sender's payments from a nonce on, in blocks, reverted or waiting at this node
      description: Ask from the sender's final nonce or a later one. 410 if a nonce was used before the node's history begins.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: from, in: query, schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: The payments, in no order.
          content:
            application/json:
              schema:
                type: object
                required: [payments, resetting]
                properties:
                  payments: {type: array, items: {$ref: "#/components/schemas/Payment"}}
                  next: {type: integer, format: int64, description: The nonce to ask from for more.}
                  resetting: {type: boolean, description: A reset may yet bring back payments that this node lacks.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/accounts/{address}/nonces/{nonce}:
    get:
      operationId: getNonce
      summary: The payment that used a sender's nonce
      description: It is in a block, or reverted. 404 if the nonce is unused, and 410 if it was used before the node's history begins.
      parameters:
        - $ref: "#/components/parameters/Address"
        - {name: nonce, in: path, required: true, schema: {type: integer, format: int64, minimum: 0}}
      responses:
        "200":
          description: The payment and its receipt.
          content: {application/json: {schema: {$ref: "#/components/schemas/AccountPayment"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/unopened:
    post:
      operationId: findUnopened
      summary: Which of up to 10,000 addresses have no committed account
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                addresses: {type: array, maxItems: 10000, items: {type: string}}
      responses:
        "200":
          description: How many addresses were posted, and the index of each that has no account.
          content:
            application/json:
              schema:
                type: object
                required: [addresses, places]
                properties:
                  addresses: {type: integer}
                  places: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/watchlists:
    post:
      operationId: makeWatchlist
      summary: Begin a list of up to 1,048,576 addresses whose incoming payments are wanted
      parameters:
        - {name: size, in: query, description: "How many addresses the list will have. The node takes room for them now, or answers 429.", schema: {type: integer, minimum: 1, maximum: 1048576}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                addresses: {type: array, maxItems: 10000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Watchlist"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/watchlists/{id}:
    post:
      operationId: addToWatchlist
      summary: Add addresses to a watchlist
      description: 404 if this node has forgotten the list. Make it again.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                addresses: {type: array, maxItems: 10000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Watchlist"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/watchlists/{id}/payments:
    get:
      operationId: getDeposits
      summary: The final payments that paid a watchlist's addresses, oldest first
      description: 404 if this node has forgotten the list, and 410 if the cursor is older than its history.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: cursor, in: query, description: "The last page's `next`, from any node, or `start` for the chain's first block. With none, the page starts at the node's oldest block.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: timeout, in: query, description: How long to wait for a payment., schema: {type: string, default: 10s}}
      responses:
        "200": {$ref: "#/components/responses/Page"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/postings:
    get:
      operationId: getFeed
      summary: All final postings, oldest first, which add up to every balance
      description: 410 if this node lacks what follows the cursor. It never goes on from a later place.
      parameters:
        - $ref: "#/components/parameters/FeedCursor"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: timeout, in: query, description: How long to wait for a posting., schema: {type: string, default: 10s}}
      responses:
        "200":
          description: A page. Go on while `more` is true, even if it is short or empty.
          content:
            application/json:
              schema:
                type: object
                required: [postings, next, more]
                properties:
                  postings: {type: array, items: {$ref: "#/components/schemas/FeedPosting"}}
                  next: {type: string}
                  more: {type: boolean}
        default: {$ref: "#/components/responses/Failure"}
  /v1/postings/proof:
    get:
      operationId: getFeedProof
      summary: What the postings after a cursor are made of, for a client that checks them
      parameters:
        - $ref: "#/components/parameters/FeedCursor"
        - {name: timeout, in: query, description: How long to wait for a batch., schema: {type: string, default: 10s}}
      responses:
        "200":
          description: >-
            Numbers are big-endian. For a cursor among the opening balances, it is the run of 4,096 that has the next one:
            the count of all accounts (8), the run's number (8), each address (32) and balance (8), and the run's Merkle path.
            Otherwise it is whole final batches, from the first that the cursor has not passed, or nothing.
            Each is its header's fields in their order (148), and then its body.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The chain and this node's place in it
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [chain_id, fee, ready, voting, fork, height, final_height]
                properties:
                  chain_id: {$ref: "#/components/schemas/Hex32"}
                  fee: {$ref: "#/components/schemas/Decimal"}
                  ready: {type: boolean}
                  voting: {type: boolean, description: The node is in the set and free to sign.}
                  release: {type: string, description: The node's build.}
                  cut_off: {type: boolean, description: "Blocks may be committing without this node, so it takes no payments."}
                  fork: {type: integer}
                  height: {type: integer}
                  final_height: {type: integer}
                  order_floor: {type: integer, format: int64, description: "The Unix second at or before which the ledger takes no order's date, once there is one."}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules/proof:
    get:
      operationId: getRulesProof
      summary: The evidence for the ledger's rules in every anchored batch
      responses:
        "200":
          description: The proof. The batch is the tip of the anchored block, or of the genesis block if there is no entry.
          content:
            application/json:
              schema:
                type: object
                required: [rules, batch]
                properties:
                  rules:
                    type: object
                    required: [account]
                    properties:
                      account: {$ref: "#/components/schemas/AccountProof"}
                      amendments:
                        type: array
                        description: The changes that batches have made, oldest first. Each holds from the batch after its own.
                        items:
                          type: object
                          required: [seq, time, change]
                          properties:
                            seq: {type: integer}
                            time: {type: integer, format: int64}
                            change: {$ref: "#/components/schemas/LedgerChange"}
                      orders: {$ref: "#/components/schemas/Hex32"}
                      deposits: {$ref: "#/components/schemas/Hex32"}
                      supply: {$ref: "#/components/schemas/Supply"}
                      fold:
                        type: object
                        description: What the supply's hash is made of, once the ledger has lasting records.
                        required: [movements, records]
                        properties:
                          movements: {$ref: "#/components/schemas/Hex32"}
                          records: {$ref: "#/components/schemas/Hex32"}
                  batch: {$ref: "#/components/schemas/BatchHeader"}
                  anchored: {$ref: "#/components/schemas/AnchorEntry"}
                  enacted:
                    type: array
                    description: All the changes of the ledger's rules in the anchor's log, made or not. They are the node's word.
                    items: {$ref: "#/components/schemas/LedgerChange"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/genesis:
    get:
      operationId: getGenesis
      summary: The chain's rules and first validators
      description: This is one node's word. Take the genesis file that you trust from elsewhere.
      responses:
        "200":
          description: All that the chain ID commits to.
          content:
            application/json:
              schema:
                type: object
                required: [chain_id, name, time, anchor, epoch_ns, block_interval_ns, fee, fee_account, max_validators, max_batch, ledger_root, validators]
                properties:
                  chain_id: {$ref: "#/components/schemas/Hex32"}
                  name: {type: string}
                  time: {$ref: "#/components/schemas/Millis"}
                  anchor: {$ref: "#/components/schemas/Hex32"}
                  epoch_ns: {$ref: "#/components/schemas/Decimal"}
                  block_interval_ns: {$ref: "#/components/schemas/Decimal"}
                  fee: {$ref: "#/components/schemas/Decimal"}
                  fee_account: {$ref: "#/components/schemas/Hex32"}
                  max_validators: {type: integer}
                  max_batch: {type: integer}
                  order_table: {type: integer}
                  ledger_root: {$ref: "#/components/schemas/Hex32"}
                  validators:
                    type: array
                    items:
                      type: object
                      required: [key, stake, address]
                      properties: {key: {$ref: "#/components/schemas/Hex32"}, stake: {type: integer, format: int64}, address: {type: string}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/anchor:
    get:
      operationId: getAnchorGroup
      summary: The anchor's members and which of them leads, as the anchor told this node within the last second
      responses:
        "200":
          description: The members. This is unsigned, and is for people.
          content:
            application/json:
              schema:
                type: object
                required: [seen_by, members]
                properties:
                  seen_by: {type: string, description: "The member that answered, which is the leader if there is one."}
                  leader: {type: string}
                  changing: {type: boolean, description: A member is about to gain or lose its vote.}
                  members:
                    type: array
                    items:
                      type: object
                      required: [name, role, counts, voting]
                      properties:
                        name: {type: string}
                        role: {type: string, enum: [leader, follower, learner, joining, stray, stalled, absent]}
                        counts: {type: boolean, description: A majority is one of the members that count.}
                        voting: {type: boolean}
                        warnings: {type: array, items: {type: string}, description: The codes of what its operator must mend.}
                        certificate_ends: {type: integer, format: int64, description: "When the certificate that it serves with TLS ends, in Unix milliseconds."}
                        release: {type: string}
                        protocol: {type: integer, description: The latest version that its build speaks.}
                  protocol: {type: integer, description: The version of the protocol that is on.}
                  builds:
                    type: array
                    description: What the validators run, largest stake first. Those that the anchor does not hear have no release.
                    items:
                      type: object
                      required: [release, protocol, validators, stake]
                      properties:
                        release: {type: string}
                        protocol: {type: integer, description: The latest version that the build speaks.}
                        validators: {type: integer}
                        stake: {type: integer}
        default: {$ref: "#/components/responses/Failure"}
  /v1/concerns:
    get:
      operationId: getConcerns
      summary: Trouble elsewhere that this node sees, among the validators and the anchor's members
      responses:
        "200":
          description: The concerns. The runbook has each code.
          content:
            application/json:
              schema:
                type: object
                required: [concerns]
                properties:
                  concerns:
                    type: array
                    items:
                      type: object
                      required: [code, message]
                      properties:
                        code: {type: string}
                        about: {type: string, description: "The start of a validator's key, or a member's name."}
                        message: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules:
    get:
      operationId: getRules
      summary: The rules in force, every change that has been enacted, and any proposal
      responses:
        "200":
          description: The rules, by this node's copy of the anchor's log.
          content:
            application/json:
              schema:
                type: object
                required: [in_force, changes]
                properties:
                  in_force: {$ref: "#/components/schemas/Settings"}
                  changes:
                    type: array
                    description: Oldest first.
                    items:
                      type: object
                      required: [id, number, prev, log, set, notice_ms, date, begun]
                      properties:
                        id: {$ref: "#/components/schemas/Hex32"}
                        number: {type: integer}
                        prev: {$ref: "#/components/schemas/Hex32"}
                        log: {$ref: "#/components/schemas/Hex32"}
                        set: {$ref: "#/components/schemas/Settings"}
                        notice_ms: {type: integer, format: int64}
                        date: {$ref: "#/components/schemas/Millis"}
                        begun: {type: boolean}
                  taking_hold:
                    type: array
                    description: The values of changes that have begun, and are not in force yet, soonest first.
                    items:
                      type: object
                      required: [set]
                      properties:
                        set: {$ref: "#/components/schemas/Settings"}
                        date: {$ref: "#/components/schemas/Millis"}
                  proposal:
                    type: object
                    required: [id, number, prev, log, set, notice_ms, time, approved_by, approved_stake, total_stake]
                    properties:
                      id: {$ref: "#/components/schemas/Hex32"}
                      number: {type: integer}
                      prev: {$ref: "#/components/schemas/Hex32"}
                      log: {$ref: "#/components/schemas/Hex32"}
                      set: {$ref: "#/components/schemas/Settings"}
                      notice_ms: {type: integer, format: int64}
                      time: {$ref: "#/components/schemas/Millis"}
                      approved_by: {$ref: "#/components/schemas/Hashes"}
                      approved_stake: {$ref: "#/components/schemas/Decimal"}
                      total_stake: {$ref: "#/components/schemas/Decimal"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/handovers:
    get:
      operationId: getHandovers
      summary: Each change of the anchor's key since genesis, for a wallet that can't reach the anchor
      responses:
        "200":
          description: The hand-overs, oldest first. One shows that the key before it is retired, but only the anchor can vouch for the next.
          content:
            application/json:
              schema:
                type: object
                required: [handovers]
                properties:
                  handovers:
                    type: array
                    items:
                      type: object
                      required: [key, given, taken]
                      properties:
                        key: {type: string, description: The next key.}
                        given: {type: string, description: The signature of the key before.}
                        taken: {type: string, description: The signature of the next.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/validators:
    get:
      operationId: getValidators
      summary: The present set, largest stake first, and how each has been voting as this node sees it
      responses:
        "200":
          description: The set.
          content:
            application/json:
              schema:
                type: object
                required: [fork, height, total_stake, voting_stake, quorum, validators]
                properties:
                  fork: {type: integer}
                  height: {type: integer}
                  total_stake: {type: integer, format: int64}
                  voting_stake: {type: integer, format: int64}
                  quorum: {type: integer, format: int64, description: The least stake that commits a block.}
                  validators:
                    type: array
                    items:
                      type: object
                      required: [key, stake, linked, last_vote_height, voting]
                      properties:
                        key: {$ref: "#/components/schemas/Hex32"}
                        stake: {type: integer, format: int64}
                        linked: {type: boolean}
                        keyless: {type: boolean, description: "It stands for the suspended validators, with a quarter of their stake, and never votes. The set's hash covers it."}
                        out_of_sight: {type: boolean, description: "It is hidden and this node is a sentry or a reserve, so it may be voting though voting is false."}
                        free_to_sign: {type: boolean, description: "Its own word, which is false while it is not linked."}
                        last_vote_height: {type: integer, description: "The last height of this fork at which its vote was seen or certified, or 0."}
                        voting: {type: boolean, description: "It voted in the last 10 s of blocks or, if blocks have stopped, is free to sign and has voted at the next height."}
                  candidates:
                    description: The set once every posted registration is in a block, and then the key that would take a freed seat.
                    type: array
                    items:
                      type: object
                      required: [key, stake, seated, able]
                      properties:
                        key: {$ref: "#/components/schemas/Hex32"}
                        stake: {type: integer, format: int64}
                        seated: {type: boolean}
                        able: {type: boolean, description: "This node hears it, and it could vote."}
                        suspended: {type: string, description: "Why the key is suspended, if it is: silent, unable, lost or signed_twice."}
                        suspended_since: {type: integer, format: int64, description: "When the anchor listed it, in Unix milliseconds."}
                  uptimes:
                    description: By key, for how long this node has watched it while blocks came, up to a day, and for how much of that it voted. A key outside the set counts while it could vote.
                    type: object
                    additionalProperties:
                      type: object
                      required: [up_ms, watched_ms]
                      properties:
                        up_ms: {type: integer, format: int64}
                        watched_ms: {type: integer, format: int64}
        default: {$ref: "#/components/responses/Failure"}
  /v1/blocks/{height}:
    get:
      operationId: getBlock
      summary: A block of the present chain
      parameters:
        - {name: height, in: path, required: true, description: "A height from 1, a block's hash, or `latest`.", schema: {type: string}}
        - $ref: "#/components/parameters/Batches"
      responses:
        "200":
          description: The block.
          content: {application/json: {schema: {$ref: "#/components/schemas/Block"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/batches/{id}:
    get:
      operationId: getBatch
      summary: A batch's payments and their results
      description: A batch never changes. Its results count only while a block lists it. Each entry's `kind` says what it moved, and `fee_account` was paid the fees.
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200":
          description: The batch.
          content:
            application/json:
              schema:
                type: object
                required: [id, parent, fee_account, payments]
                properties:
                  id: {$ref: "#/components/schemas/Hex32"}
                  parent: {$ref: "#/components/schemas/Hex32"}
                  fee_account: {$ref: "#/components/schemas/Hex32"}
                  payments: {type: array, items: {$ref: "#/components/schemas/Entry"}}
                  change: {$ref: "#/components/schemas/LedgerChange"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/batches/{id}/ids:
    get:
      operationId: getBatchIDs
      summary: A batch's results in compact form
      parameters: [{$ref: "#/components/parameters/ID"}]
      responses:
        "200":
          description: 33 bytes for each payment, in order. They are its ID, then 1 if it paid or 0.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/batches/{id}/body:
    get:
      operationId: getBody
      summary: The bytes that a batch's body_hash is the SHA-256 of
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: attached, in: query, description: "With true, each of its transactions follows, after its length as a varint.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: 161 bytes for each payment, in order. They are the payment, then 0 if it failed, 1 if it paid, or 2 if it paid the opening fee too.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/spans/{end}:
    get:
      operationId: getSpan
      summary: The forgotten span of the table of orders that ends at so many records
      description: Archives fill in their spans with it, and check each against the table's trail. 404 if the node lacks it.
      parameters: [{name: end, in: path, required: true, schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: The span as a node stores it.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/outlines/{after}:
    get:
      operationId: getOutline
      summary: The headers of the oldest anchored blocks that the node has after a height
      description: Archives fill in their past with it. 404 if the node has none.
      parameters: [{name: after, in: path, required: true, schema: {type: integer, minimum: 0}}]
      responses:
        "200":
          description: Blocks up to the first anchored one by which there are 1,024 of them, or 262,144 payments.
          content:
            application/json:
              schema:
                type: object
                required: [blocks, batches, anchored]
                properties:
                  blocks: {type: array, description: The block before comes first., items: {$ref: "#/components/schemas/Header"}}
                  batches: {type: array, description: "From the first block's tip to the last's, or the newest 2,306 of those.", items: {$ref: "#/components/schemas/BatchHeader"}}
                  anchored: {type: array, description: The anchor's entries for these blocks., items: {$ref: "#/components/schemas/AnchorEntry"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/blocks/{height}/headers:
    get:
      operationId: getBlockHeaders
      summary: The headers of a final block and of up to 1,000 before it
      description: Archives page through a proof of over 128 blocks with it. 404 if the block is not final here, or not kept.
      parameters: [{name: height, in: path, required: true, schema: {type: integer, minimum: 1}}]
      responses:
        "200":
          description: Oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [blocks]
                properties:
                  blocks: {type: array, items: {$ref: "#/components/schemas/Header"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/batches/{id}/headers:
    get:
      operationId: getHeaders
      summary: The headers of a batch and of those before it
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 1}}
      responses:
        "200":
          description: Newest first. There are fewer than the limit only if the node has no older one.
          content:
            application/json:
              schema:
                type: object
                required: [headers]
                properties:
                  headers: {type: array, items: {$ref: "#/components/schemas/BatchHeader"}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/batches/{id}/listing:
    get:
      operationId: getListing
      summary: The results of a batch's payments whose references lie in a range
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: from_reference, in: query, description: The lowest reference to list., schema: {type: string, default: "0"}}
        - {name: to_reference, in: query, description: The highest reference to list., schema: {type: string, default: "18446744073709551615"}}
      responses:
        "200":
          description: |
            The ID of the batch before (32 bytes), and then 24 bytes for each payment, in order. They are its
            reference (8, big-endian), the start of its ID (15), and 1 if it paid or 0.
          content: {application/octet-stream: {schema: {type: string, format: binary}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/events:
    get:
      operationId: getEvents
      summary: Server-sent events
      description: |
        The events are `block` (Block), `final` (Final), `reset` (Reset) and, with `account`, `payment` (Receipt).
        The comment `: cut_off` says that blocks may be committing without this node.
        410 if the stream can't resume from the given event. A request with `Accept: text/event-stream`, as from a
        browser's EventSource, gets a new stream that opens with a `gap` event instead. For it, 429 and 503 become
        a stream that holds one `unavailable` event and ends. Both events' data is a Failure.
      parameters:
        - {name: account, in: query, schema: {$ref: "#/components/schemas/Hex32"}}
        - $ref: "#/components/parameters/Failed"
        - $ref: "#/components/parameters/Batches"
        - {name: Last-Event-ID, in: header, schema: {type: string}}
        - {name: last_event_id, in: query, description: For clients that can't set the header., schema: {type: string}}
      responses:
        "200":
          description: The stream.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/overview:
    get:
      operationId: getOverview
      summary: What an operator needs to see a reset coming, and to follow one
      responses:
        "200":
          description: The overview.
          content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/resets:
    get:
      operationId: getResets
      summary: The resets that this node went through, oldest first
      responses:
        "200":
          description: The last 1,000 resets.
          content:
            application/json:
              schema:
                type: object
                required: [resets]
                properties: {resets: {type: array, items: {$ref: "#/components/schemas/Reset"}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/evidence:
    get:
      operationId: getEvidence
      summary: The double-signing that this node has seen
      responses:
        "200":
          description: Up to 4 pairs of votes for each validator.
          content:
            application/json:
              schema:
                type: object
                required: [evidence]
                properties:
                  evidence:
                    type: array
                    items:
                      type: object
                      required: [validator, first, second]
                      properties:
                        validator: {$ref: "#/components/schemas/Hex32"}
                        first: {$ref: "#/components/schemas/Vote"}
                        second: {$ref: "#/components/schemas/Vote"}
        default: {$ref: "#/components/responses/Failure"}
  /healthz:
    get:
      operationId: getHealth
      summary: 200 while the process serves
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Failure"}
  /readyz:
    get:
      operationId: getReadiness
      summary: 200 unless the node has a warning that makes it unfit for clients, else 503
      description: After a start, a validator also gives 503 until it votes again. The first line is `ok`, and each further line is a warning.
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200": {$ref: "#/components/responses/Text"}
        default: {$ref: "#/components/responses/Failure"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      responses:
        "200":
          description: This file.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    apiKey: {type: http, scheme: bearer, description: "A key from the node's operator gives a caller its own share. A node that needs one answers 401 `unauthorized`."}
  parameters:
    PageOfGrants:
      name: page
      in: query
      description: "`first`, or the last key of the page before, in hex and without the account's index. A list of grants gives that as `next`."
      schema: {type: string}
    Headers: {name: headers, in: query, description: "The most headers to list in a proof's `batches`. By default it has all, up to the block's tip.", schema: {type: integer, minimum: 1, maximum: 1000}}
    WithProof: {name: proof, in: query, description: Adds the proof to the receipt of one transaction that is committed or final., schema: {type: boolean, default: false}}
    Rows: {name: rows, in: query, description: "The indexes of up to 500 more payments to prove in the same batch, rising, with commas.", schema: {type: string, pattern: "^[0-9]+(,[0-9]+)*$"}}
    Since: {name: since, in: query, description: "The orders' own date, in Unix seconds.", schema: {type: integer, format: int64, default: 0}}
    Failed:
      name: failed
      in: query
      description: Also tells of payments to the account that never paid. Those that it sent are always included.
      schema: {type: boolean, default: false}
    FeedCursor: {name: cursor, in: query, description: "The last page's `next`, or any cursor of a final place, from any node. With none, or `start`, the feed begins with the opening balances.", schema: {type: string}}
    Batches: {name: batches, in: query, description: Lists only so many of the newest of a block's batches., schema: {type: integer, minimum: 1, maximum: 1000}}
    Wait:
      name: wait
      in: query
      description: Hold the answer until the outcome is this firm. At the timeout the present receipt is sent. A node that is cut off ends the wait with 503.
      schema: {type: string, enum: [committed, final]}
    Timeout:
      name: timeout
      in: query
      description: A duration, or a number of seconds. At most 5m.
      schema: {type: string, default: 10s}
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hex32"}}
    Address: {name: address, in: path, required: true, schema: {$ref: "#/components/schemas/Hex32"}}
  responses:
    Page:
      description: The page.
      content:
        application/json:
          schema:
            type: object
            required: [payments, next, more, from_height]
            properties:
              payments: {type: array, items: {$ref: "#/components/schemas/AccountPayment"}}
              reverted:
                type: array
                description: Up to `limit` payments that a reset took out of their blocks, newest first. Only on a `committed` page that reaches the newest block.
                items: {$ref: "#/components/schemas/AccountPayment"}
              reverted_more: {type: boolean, description: There may be older reverted payments.}
              next: {type: string, description: "The cursor to go on from, now or later."}
              more: {type: boolean, description: "It is worth asking again now, even if this page is short or empty."}
              from_height: {type: integer, description: The first block of the unbroken history that the page is from.}
    Watchlist:
      description: The list.
      content:
        application/json:
          schema:
            type: object
            required: [id, size, cursor]
            properties:
              id: {type: string, description: "Keep it secret, since it lets anyone read and extend the list."}
              size: {type: integer}
              cursor: {type: string, description: The end of what is final at this node.}
    Text:
      description: Plain text.
      content: {text/plain: {schema: {type: string}}}
    Failure:
      description: A refusal. The message names the cause.
      headers:
        Retry-After: {description: "Seconds to wait, with 429 and 503.", schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}
  schemas:
    Hex32: {type: string, pattern: "^[0-9a-f]{64}$"}
    Hex64: {type: string, pattern: "^[0-9a-f]{128}$"}
    Decimal: {type: string, pattern: "^[0-9]{1,20}$", description: From 0 to 2^64-1.}
    Millis: {type: integer, format: int64, description: Unix milliseconds.}
    Hashes: {type: array, items: {$ref: "#/components/schemas/Hex32"}}
    Settings: {type: object, additionalProperties: {type: string}, description: "Rules by name, such as `fee` and `block_interval`."}
    BulkAnswer:
      type: object
      description: The payments of a binary body that are not pending. Places count from 0.
      required: [payments]
      additionalProperties: false
      properties:
        payments: {type: integer, description: How many the body held.}
        known:
          type: array
          items:
            type: object
            required: [place, receipt]
            properties:
              place: {type: integer}
              receipt: {$ref: "#/components/schemas/Receipt"}
        refused:
          type: array
          description: One item for each code. The message is that of the first payment with the code.
          items:
            type: object
            required: [error, places]
            properties:
              error: {$ref: "#/components/schemas/Failure/properties/error"}
              places: {type: array, items: {type: integer}}
    Failure:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code:
              type: string
              enum: [bad_request, malformed_payment, bad_signature, unknown_sender, bad_payee, expired, expiry_too_far, nonce_too_far,
                nonce_used, key_converted, needs_conversion, dated_ahead, order_closed, refused, not_switched_on,
                no_proof, dropped, unauthorized, not_found, method_not_allowed, gone, version_needed, wrong_chain, chain_closed, too_large, overloaded, internal, not_ready, cut_off]
            message: {type: string}
            refusal: {type: string, description: "For a transaction: why the ledger does not take it, such as `funds` or `id_taken`."}
            send_first: {type: integer, format: int64, description: "With overloaded: the sender's lowest nonce that the node lacks."}
            retry_after_ms: {type: integer, description: "With overloaded: how long to wait before sending the payment again."}
    Payment:
      type: object
      description: |
        id = SHA-256("kestrel/payment/v1" ‖ chain_id ‖ from ‖ to ‖ amount ‖ nonce ‖ expires ‖ reference), with each
        number as 8 bytes, big-endian. The signature is the sender's Ed25519 signature of id.
      required: [from, to, amount, nonce, expires, signature]
      additionalProperties: false
      properties:
        from: {$ref: "#/components/schemas/Hex32"}
        to: {$ref: "#/components/schemas/Hex32"}
        amount: {$ref: "#/components/schemas/Decimal"}
        nonce: {type: integer, format: int64, description: "The sender's payments count from 0. From 2^51 it holds an order's kind and number instead."}
        expires: {type: integer, format: int64, description: "Unix seconds, at most an hour ahead. Bits 32 to 52 are a salt, to be drawn at random, and no part of the time."}
        reference: {$ref: "#/components/schemas/Decimal"}
        signature: {$ref: "#/components/schemas/Hex64"}
    Entry:
      type: object
      description: A Payment, its ID and its result.
      required: [from, to, amount, nonce, expires, reference, signature, id, paid, kind, time, fee]
      properties:
        from: {$ref: "#/components/schemas/Hex32"}
        to: {$ref: "#/components/schemas/Hex32"}
        amount: {$ref: "#/components/schemas/Decimal"}
        nonce: {type: integer, format: int64}
        expires: {type: integer, format: int64, description: "Unix seconds in the low 32 bits, and a salt above them."}
        reference: {$ref: "#/components/schemas/Decimal"}
        signature: {$ref: "#/components/schemas/Hex64"}
        id: {$ref: "#/components/schemas/Hex32"}
        paid: {type: boolean}
        opened: {type: boolean, description: It also paid the fee for opening its payee's account.}
        kind: {$ref: "#/components/schemas/Kind"}
        time: {$ref: "#/components/schemas/Millis"}
        fee: {$ref: "#/components/schemas/Decimal"}
        transaction: {$ref: "#/components/schemas/Hex32"}
        whole_reference: {$ref: "#/components/schemas/Hex32"}
        posting: {$ref: "#/components/schemas/Posting"}
    Kind:
      type: string
      enum: [nonce, order, void, stop, change, deposit, claim, opening, forced, transaction, posting, transfer, replay, spare]
      description: |
        If it paid, a `nonce`, an `order` or a `transfer` moved its amount from `from` to `to`. A `deposit` only credited `to`, and a `claim`
        only debited `from`. The other kinds moved no amount, but a `posting` says what else a transaction did to a balance.
        Four `replay` entries begin each batch that brings revoked payments back.
    Receipt:
      type: object
      required: [id, status]
      properties:
        id: {$ref: "#/components/schemas/Hex32"}
        status: {type: string, enum: [pending, committed, failed, reverted, final, dropped]}
        fork: {type: integer, description: Only if a block holds the payment.}
        height: {type: integer, description: Only if a block holds the payment.}
        batch: {$ref: "#/components/schemas/Hex32"}
        index: {type: integer, description: The payment's place in the batch.}
        reason: {type: string, enum: [insufficient_funds, replaced, expired, already_paid, cancelled, stopped, converted, too_old, overdraft, new_account, given_up, needs_conversion, revoked_first, revoked_gap, not_yet]}
        gap: {type: integer, maximum: 1000, description: "With revoked_gap, how many of the sender's next nonces are missing."}
        time: {type: integer, format: int64, description: "The batch's, in Unix milliseconds."}
        fee: {type: string, description: "All that a payment which paid was charged besides its amount, unless that is 0."}
        transaction: {allOf: [{$ref: "#/components/schemas/Hex32"}], description: "In a lookup by ID of a transfer or a posting: the transaction that made it."}
        proof: {$ref: "#/components/schemas/Proof"}
        failed_before: {type: boolean, description: "In a lookup by ID, with insufficient_funds: it had failed before a reset, so the replay made it fail again whatever the balance."}
        waits_for_nonce: {type: integer, format: int64, description: "In a lookup by ID: the sender's next nonce, if that is below this payment's."}
    LedgerChange:
      type: object
      required: [number, date, rules]
      properties:
        number: {type: integer}
        date: {type: integer, format: int64, description: "The earliest time of the batch that makes it, in Unix milliseconds."}
        rules:
          type: object
          required: [fee, fee_account, opening_fee, new_accounts, max_batch, order_table]
          properties:
            fee: {$ref: "#/components/schemas/Decimal"}
            fee_account: {$ref: "#/components/schemas/Hex32"}
            opening_fee: {$ref: "#/components/schemas/Decimal"}
            new_accounts: {type: integer}
            max_batch: {type: integer}
            order_table: {type: integer}
    Supply:
      type: object
      description: The sum of all balances after so many movements of the anchor's escrow, and their rolling hash.
      required: [movements, hash, total]
      properties:
        movements: {type: integer, format: int64}
        hash: {$ref: "#/components/schemas/Hex32"}
        total: {$ref: "#/components/schemas/Decimal"}
    Details:
      type: object
      required: [kind, payment, receipt]
      properties:
        kind: {$ref: "#/components/schemas/Kind"}
        payment: {$ref: "#/components/schemas/Payment"}
        receipt: {$ref: "#/components/schemas/Receipt"}
        transaction: {$ref: "#/components/schemas/Hex32"}
        whole_reference: {$ref: "#/components/schemas/Hex32"}
        timing:
          type: object
          description: Unix milliseconds by this node's clock, for a payment in a recent block.
          required: [committed]
          properties:
            received: {type: integer, description: Only if a client posted it to this node.}
            committed: {type: integer}
            final: {type: integer}
            round: {type: integer, description: The round that committed its block. The first is 0.}
            proposer: {$ref: "#/components/schemas/Hex32"}
    AccountPayment:
      type: object
      required: [kind, payment, receipt]
      properties:
        kind: {$ref: "#/components/schemas/Kind"}
        payment: {$ref: "#/components/schemas/Payment"}
        receipt: {$ref: "#/components/schemas/Receipt"}
        transaction: {$ref: "#/components/schemas/Hex32"}
        whole_reference: {$ref: "#/components/schemas/Hex32"}
        posting: {$ref: "#/components/schemas/Posting"}
    Transaction:
      type: object
      required: [transaction]
      additionalProperties: false
      properties:
        transaction: {$ref: "#/components/schemas/TransactionBytes"}
    TransactionBytes: {type: string, pattern: "^([0-9a-fA-F]{2})+$", description: A signed transaction's bytes.}
    Posting:
      type: object
      description: The account's balance changed by `freed`, less `fee` and `held`, besides the transaction's transfers.
      required: [transaction, account, fee, held, freed, counted]
      properties:
        transaction: {$ref: "#/components/schemas/Hex32"}
        account: {$ref: "#/components/schemas/Hex32"}
        fee: {$ref: "#/components/schemas/Decimal"}
        held: {$ref: "#/components/schemas/Decimal"}
        freed: {$ref: "#/components/schemas/Decimal"}
        counted: {type: integer, description: The rise of the account's count.}
    FeedPosting:
      type: object
      description: "Whatever its kind, `from` loses `amount`, `fee` and `held` and gains `freed`, `to` gains `amount`, and `fee_account` gains `fee`."
      required: [cursor, time, kind, amount, fee, held, freed, reference]
      properties:
        cursor: {type: string, description: "Its batch's number, its place there, and the start of the batch's ID. No other posting has it."}
        time: {$ref: "#/components/schemas/Millis"}
        kind: {type: string, enum: [genesis, payment, transfer, withdrawal, charge, deposit, claim]}
        id: {$ref: "#/components/schemas/Hex32"}
        transaction: {$ref: "#/components/schemas/Hex32"}
        from: {$ref: "#/components/schemas/Hex32"}
        to: {$ref: "#/components/schemas/Hex32"}
        amount: {$ref: "#/components/schemas/Decimal"}
        fee: {$ref: "#/components/schemas/Decimal"}
        fee_account: {$ref: "#/components/schemas/Hex32"}
        held: {$ref: "#/components/schemas/Decimal"}
        freed: {$ref: "#/components/schemas/Decimal"}
        reference: {$ref: "#/components/schemas/Decimal"}
        whole_reference: {$ref: "#/components/schemas/Hex32"}
    AccountPosting:
      type: object
      required: [posting, receipt]
      properties:
        entry: {$ref: "#/components/schemas/Payment"}
        posting: {$ref: "#/components/schemas/Posting"}
        receipt: {$ref: "#/components/schemas/Receipt"}
    Records:
      type: object
      description: The batch is the tip of the anchored block. All before `proof` is the node's word, which the proof bears out.
      required: [since, cutover, orders, grants, proof, batch]
      properties:
        since: {type: integer, format: int64, description: "The batch's second, which is the `since` for a transaction that is signed on this proof."}
        cutover: {type: integer, format: int64, description: "What a lasting order must name, or 4294967295 if the account must migrate first."}
        next: {type: string, description: "The `page` to ask for next, if this is a page of grants and not the last."}
        controller: {$ref: "#/components/schemas/Keyholders"}
        orders:
          type: array
          items:
            type: object
            required: [key, state]
            properties:
              key: {$ref: "#/components/schemas/OrderKey"}
              state: {type: string, enum: [unknown, open, paid, cancelled, old]}
              terms: {type: string, pattern: "^[0-9a-f]{32}$"}
              steps: {type: array, description: "Those that have entered, if it is open or cancelled.", items: {type: integer}}
        grants:
          type: array
          items:
            type: object
            required: [key, keyholders, end, amount, spent]
            properties:
              key: {$ref: "#/components/schemas/OrderKey"}
              keyholders: {$ref: "#/components/schemas/Keyholders"}
              end: {type: integer, format: int64}
              payee: {$ref: "#/components/schemas/Hex32"}
              amount: {$ref: "#/components/schemas/Decimal"}
              period: {type: integer, format: int64, description: "In seconds. Without it, the amount is a hold."}
              spent: {$ref: "#/components/schemas/Decimal"}
        proof: {$ref: "#/components/schemas/RecordsProof"}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        anchored: {$ref: "#/components/schemas/AnchorEntry"}
        decided: {$ref: "#/components/schemas/Proof"}
        table: {$ref: "#/components/schemas/OrderProof"}
        stamp:
          type: object
          required: [second, table]
          properties: {second: {type: integer, format: int64}, table: {$ref: "#/components/schemas/OrderProof"}}
    RecordsProof:
      type: object
      required: [account, parts]
      properties:
        account: {$ref: "#/components/schemas/AccountProof"}
        orders: {$ref: "#/components/schemas/Hex32"}
        rules: {$ref: "#/components/schemas/Hex32"}
        supply: {$ref: "#/components/schemas/Supply"}
        trie: {$ref: "#/components/schemas/TrieSum"}
        parts: {type: array, items: {$ref: "#/components/schemas/TriePart"}}
        page: {type: array, description: "Parts that lie side by side, if a page was asked for.", items: {$ref: "#/components/schemas/TriePart"}}
    TriePart:
      type: object
      required: [prefix, records]
      properties:
        prefix: {type: string}
        records: {type: string}
        path:
          type: array
          items: {type: object, required: [bit, other], properties: {bit: {type: integer}, other: {$ref: "#/components/schemas/TrieSum"}}}
    TrieSum: {type: object, required: [hash, bytes], properties: {hash: {$ref: "#/components/schemas/Hex32"}, bytes: {type: integer, format: int64}}}
    OrderKey: {type: object, required: [series, number], properties: {series: {type: integer}, number: {type: integer, format: int64}}}
    Keyholders:
      type: object
      required: [need, keys]
      properties:
        need: {type: integer}
        keys:
          type: array
          items: {type: object, required: [scheme, key], properties: {scheme: {type: integer}, key: {$ref: "#/components/schemas/Hex32"}}}
    AccountState:
      type: object
      required: [balance, nonce, exists, height]
      properties:
        balance: {$ref: "#/components/schemas/Decimal"}
        nonce: {type: integer, format: int64, description: "The next to use. From 2^52 the key has converted to orders, and the low 51 bits count its payments."}
        exists: {type: boolean}
        height: {type: integer, description: The block that this state is as of.}
    Block:
      type: object
      required: [fork, height, hash, parent, status, batches, payments]
      properties:
        fork: {type: integer}
        height: {type: integer}
        hash: {$ref: "#/components/schemas/Hex32"}
        parent: {$ref: "#/components/schemas/Hex32"}
        status: {type: string, enum: [committed, final]}
        batches: {$ref: "#/components/schemas/Hashes"}
        payments: {type: integer, description: "How many rows the batches hold, with transactions' leads and postings."}
        time: {type: integer, format: int64, description: "That of the newest batch up to this block, in Unix milliseconds."}
    Final:
      type: object
      description: Every block up to this one is anchored.
      required: [fork, height, hash]
      properties:
        fork: {type: integer}
        height: {type: integer}
        hash: {$ref: "#/components/schemas/Hex32"}
    Reset:
      type: object
      description: If no block was discarded, last_discarded is first_discarded - 1. An event has no time.
      required: [old_fork, fork, first_discarded, last_discarded, payments_rolled_back]
      properties:
        old_fork: {type: integer}
        fork: {type: integer}
        first_discarded: {type: integer}
        last_discarded: {type: integer}
        payments_rolled_back: {type: integer, description: "A transaction counts as its transfers, or as one if it has none."}
        partial: {type: boolean, description: "This node did not see all that was discarded, and completed the figures from the carry. The true ones may be higher."}
        time: {$ref: "#/components/schemas/Millis"}
    Header:
      type: object
      required: [fork, height, parent, cursor, cursor_hash, set_cursor, set_hash, tip, carrying]
      properties:
        fork: {type: integer}
        height: {type: integer}
        parent: {$ref: "#/components/schemas/Hex32"}
        cursor: {type: integer}
        cursor_hash: {$ref: "#/components/schemas/Hex32"}
        set_cursor: {type: integer}
        set_hash: {$ref: "#/components/schemas/Hex32"}
        tip:
          type: object
          required: [id, seq]
          properties: {id: {$ref: "#/components/schemas/Hex32"}, seq: {type: integer}}
        carrying: {type: boolean}
    BatchHeader:
      type: object
      required: [parent, seq, time, count, body_hash, receipts_root, ledger_root]
      properties:
        parent: {$ref: "#/components/schemas/Hex32"}
        seq: {type: integer}
        time: {$ref: "#/components/schemas/Millis"}
        count: {type: integer}
        body_hash: {$ref: "#/components/schemas/Hex32"}
        receipts_root: {$ref: "#/components/schemas/Hex32"}
        ledger_root: {$ref: "#/components/schemas/Hex32"}
    Step: {type: integer, enum: [1, 2, 3], description: "Propose, prevote or precommit."}
    Vote:
      type: object
      required: [fork, height, round, step, value, signature]
      properties:
        fork: {type: integer}
        height: {type: integer}
        round: {type: integer}
        step: {$ref: "#/components/schemas/Step"}
        value: {$ref: "#/components/schemas/Hex32"}
        signature: {$ref: "#/components/schemas/Hex64"}
    AccountProof:
      type: object
      description: The ledger leaf with an account, and its Merkle path to the ledger root.
      required: [total, leaf, addresses, accounts, path]
      properties:
        total: {type: integer}
        leaf: {type: integer}
        addresses: {$ref: "#/components/schemas/Hashes"}
        accounts:
          type: array
          items:
            type: object
            required: [balance, nonce]
            properties: {balance: {$ref: "#/components/schemas/Decimal"}, nonce: {type: integer, format: int64}}
        path: {type: array, nullable: true, items: {$ref: "#/components/schemas/Hex32"}}
    AnchorEntry:
      type: object
      description: The entry in the anchor's log that accepted the block.
      required: [index, prev, time, proof, signature]
      properties:
        index: {type: integer}
        prev: {$ref: "#/components/schemas/Hex32"}
        time: {$ref: "#/components/schemas/Millis"}
        proof: {$ref: "#/components/schemas/Header"}
        signature: {$ref: "#/components/schemas/Hex64"}
    Proof:
      type: object
      description: It has one of inclusion, account and orders, about the first of batches, and either certificate or anchored. parent is the block before the certificate's.
      required: [payment, batches]
      properties:
        payment: {$ref: "#/components/schemas/Payment"}
        transaction: {$ref: "#/components/schemas/TransactionBytes"}
        inclusion:
          type: object
          description: A Merkle path to the receipts root, from the payment or from the rival that keeps it out.
          required: [paid, index, path]
          properties:
            rival: {$ref: "#/components/schemas/Payment"}
            paid: {type: boolean}
            opened: {type: boolean, description: "It also paid the opening fee, so its leaf has the result 2."}
            index: {type: integer}
            path: {$ref: "#/components/schemas/Hashes"}
        account: {$ref: "#/components/schemas/AccountProof"}
        orders: {$ref: "#/components/schemas/OrderProof"}
        rows:
          type: object
          description: The rows that were asked for, and their joint way to the receipts root.
          required: [results, siblings]
          properties:
            results: {type: string, pattern: "^[012]+$", description: "A digit for each row: 0 if it failed, 1 if it paid, 2 if it paid the opening fee too."}
            siblings: {$ref: "#/components/schemas/Hashes"}
        batches: {type: array, description: Up to the block's tip., items: {$ref: "#/components/schemas/BatchHeader"}}
        parent: {$ref: "#/components/schemas/Header"}
        certificate:
          type: object
          required: [header, round, step, signers, signatures]
          properties:
            header: {$ref: "#/components/schemas/Header"}
            round: {type: integer}
            step: {$ref: "#/components/schemas/Step"}
            signers: {type: array, description: Indexes into the validator set., items: {type: integer}}
            signatures: {type: array, items: {$ref: "#/components/schemas/Hex64"}}
        anchored: {$ref: "#/components/schemas/AnchorEntry"}
    OrderKeyText: {type: string, pattern: "^[0-9]+-[0-9]+$", description: "An order's series and number, in decimal."}
    Outcome: {type: string, enum: [open, paid, failed, voided, stopped, barred]}
    OrderReport:
      type: object
      required: [outcome, final, lapsed]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        final: {type: boolean, description: No reset can change the outcome.}
        lapsed: {type: boolean, description: "The order is open, and no payment signed from `since` can enter any more."}
        receipt: {$ref: "#/components/schemas/Receipt"}
        proof: {$ref: "#/components/schemas/Proof"}
        table: {$ref: "#/components/schemas/AnchoredOrders"}
        posted: {$ref: "#/components/schemas/Receipt"}
    AnchoredOrders:
      type: object
      description: The batch is the tip of the anchored block, or of the genesis block if there is no entry.
      required: [orders, batch]
      properties:
        orders: {$ref: "#/components/schemas/OrderProof"}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        anchored: {$ref: "#/components/schemas/AnchorEntry"}
    OrderProof:
      type: object
      description: The payer's account, and the leaves of the ledger's table that could hold the keys. There is no table before the chain's first order.
      required: [account]
      properties:
        account: {$ref: "#/components/schemas/AccountProof"}
        table:
          type: object
          required: [before, spans, floor, kept_spans]
          properties:
            before:
              type: object
              description: What all earlier spans add up to.
              required: [hash, records, last]
              properties: {hash: {$ref: "#/components/schemas/Hex32"}, records: {type: integer, format: int64}, last: {type: integer, format: int64}}
            spans:
              type: array
              nullable: true
              items:
                type: object
                required: [count, start, last, leaves, siblings]
                properties:
                  count: {type: integer}
                  start: {type: integer, format: int64}
                  last: {type: integer, format: int64}
                  leaves:
                    type: array
                    items:
                      type: object
                      required: [index, records]
                      properties: {index: {type: integer}, records: {type: array, items: {type: string, pattern: "^[0-9a-f]{32}$"}}}
                  siblings: {type: array, nullable: true, items: {$ref: "#/components/schemas/Hex32"}}
            floor: {type: integer, format: int64}
            kept_spans: {type: integer}
            rules: {$ref: "#/components/schemas/Hex32"}
            deposits: {$ref: "#/components/schemas/Hex32"}
    Overview:
      type: object
      required: [chain_id, name, now, ready, voting, fork, height, final_height, checkpoint, deadline]
      properties:
        chain_id: {$ref: "#/components/schemas/Hex32"}
        name: {type: string}
        node: {$ref: "#/components/schemas/Hex32"}
        release: {type: string, description: The node's build.}
        other_release: {type: boolean, description: A peer keeps refusing the node's protocol.}
        pool_full: {type: boolean, description: The node refuses payments because too many wait.}
        payment_wait_ms: {type: integer, description: "The longest that a sampled payment has been able to pay and has not, to within 5 s."}
        new_account_wait_ms: {type: integer, description: The same for payments that would open an account.}
        block_interval_ms: {type: integer}
        epoch_ms: {type: integer}
        head_time: {type: integer, format: int64, description: "When the newest block reached this node's clients, or else when it started. While its ledger is behind, when the block after the newest known fell due."}
        voting_stake: {type: integer, format: int64, description: As at /v1/validators.}
        unseen_stake: {type: integer, format: int64, description: "That of the validators which are out of sight there, and not seen voting."}
        own_votes_seen: {type: boolean, description: This node counts as voting there.}
        new_evidence: {type: boolean, description: The operator has not acknowledged all the double signing.}
        final_due: {type: integer, format: int64, description: "When the anchor accepted the first block that is not final here, or 0."}
        anchor_heard: {type: integer, format: int64, description: "When the anchor last answered this node, or else when it started."}
        anchor_lead_ms: {type: integer, format: int64, description: "How far the anchor's clock is ahead of this machine's, to within a second."}
        entries_behind: {type: integer, description: How many more proofs and epochs of the anchor's log its peers have read.}
        last_failure: {type: integer, format: int64, description: "When a call last got 500, or 0."}
        signer_fault: {type: string, description: "Why the signing record keeps the node from voting, if it does."}
        anchor_fault: {type: string, description: "How the anchor's history differs from this node's, if it does."}
        signer:
          type: object
          description: How the node's calls to its signer fare, if it has one.
          required: [takes_ms, standby]
          properties:
            standby: {type: boolean, description: "Another node is the validator, and this one follows the chain until it takes over."}
            takes_ms: {type: number, description: "How long a signature has lately taken, with its round trip."}
            failure: {type: string, description: "Why the last call failed, if it did."}
        key_in_use: {type: boolean, description: A peer says that it hears another process with this key.}
        unlisted_members: {type: array, items: {type: string}, description: "The anchor's members that the node has no URL for, if it has too few."}
        sentries_down: {type: array, items: {type: string}, description: "The keys of a hidden node's sentries that it has no link to, if any."}
        index_damaged: {type: boolean}
        archive:
          type: object
          description: Only on a node that keeps an archive.
          properties:
            payments: {type: integer, description: "How many rows it holds, with transactions' leads and postings."}
            through_height: {type: integer, description: Its newest block.}
            missing_blocks: {type: integer, description: The older blocks that it lacks.}
            stopped: {type: boolean, description: It has no room to grow.}
            damaged: {type: boolean, description: It has found damage that is not yet mended.}
        now: {$ref: "#/components/schemas/Millis"}
        ready: {type: boolean}
        voting: {type: boolean}
        cut_off: {type: boolean}
        waiting: {type: string, description: What keeps the node from being ready or voting.}
        recovering: {type: boolean, description: The validator lost its signing record and sits out.}
        rejoining: {type: boolean, description: "Since it started, the node has not been ready, or has had a seat and not been free to vote."}
        reincluding: {type: boolean, description: "Payments that a reset revoked are still being read, or are ready to enter a batch."}
        still_needed: {type: boolean, description: "The node has left the set, and must not stop yet."}
        lost_seat: {type: string, enum: [unseated, removed], description: "Why the node's key has no seat in the coming set, if it did not leave by itself."}
        suspended: {type: string, description: "Why the node's key is suspended, as at /v1/validators."}
        suspended_since: {type: integer, format: int64}
        standstill:
          type: object
          description: How near the chain is to closing. It is left out while money moves.
          properties:
            cause: {type: string, enum: [no_final_batch, unsettled_movement]}
            lasted_ms: {type: integer, format: int64}
            left_ms: {type: integer, format: int64}
        closed:
          type: object
          description: The chain has closed for good.
          properties:
            id: {$ref: "#/components/schemas/Hex32"}
            cause: {type: string, enum: [no_final_batch, unsettled_movement]}
            block: {$ref: "#/components/schemas/Header"}
            balance: {type: string, description: "The escrow's, in decimal digits."}
        suspended_validators: {type: integer, description: How many validators the present set leaves out.}
        keyless_stake: {type: integer, format: int64, description: The part of total_stake that stands for them.}
        may_stop: {type: boolean, description: "The node has left the set, and the validators have all that it held."}
        fork: {type: integer}
        height: {type: integer, description: The newest block announced to clients.}
        head_height: {type: integer, description: The newest block known.}
        final_height: {type: integer}
        first_height: {type: integer, description: The lowest block still kept.}
        round: {type: integer}
        checkpoint: {$ref: "#/components/schemas/Header"}
        validators: {type: integer}
        stake: {type: integer, format: int64, description: This node's.}
        total_stake: {type: integer, format: int64}
        peers: {type: integer, description: Peers with a link of their own.}
        tree:
          type: object
          description: The node's place in the tree of followers.
          properties:
            role: {type: string, description: "member, leaving, follower, sentry or reserve."}
            level: {type: integer, description: 0 for a member.}
            upstreams:
              type: array
              description: The nodes that it follows. The first sends it the batches.
              items:
                type: object
                properties:
                  key: {type: string}
                  address: {type: string}
                  level: {type: integer}
                  health: {type: string, enum: [silent, idle, lacking, suspect, crowded, sound]}
            downstreams: {type: integer, description: How many nodes follow it.}
            assured_age_ms: {type: integer, description: "How long ago a follower is known to have had every committed block, or 0 if it never was."}
            upstreams_dropped: {type: integer, description: Upstreams that it has lost or replaced.}
        stake_by_fork:
          type: object
          description: The stake of the present set last seen on each fork. A follower counts the signed words that keep it current.
          additionalProperties: {type: integer, format: int64}
        epoch: {type: integer}
        epoch_ends: {$ref: "#/components/schemas/Millis"}
        registrations: {type: integer, description: Posted at the anchor.}
        included: {type: integer, description: Registrations in blocks.}
        anchored: {type: integer, description: Registrations in the checkpoint.}
        deadline: {type: integer, format: int64, description: "The nearest that can still cause a reset, in Unix milliseconds, or 0."}
        unanchored_payments: {type: integer, description: "What a reset would roll back now. A transaction counts as its transfers, or as one if it has none."}
        disk:
          type: object
          description: The room on the disk that holds the node's data.
          properties:
            free_bytes: {type: integer, format: int64}
            damaged: {type: boolean, description: "The ledger's files are damaged, and the node has yet to mend them. Left out if false."}
            needed_bytes: {type: integer, format: int64, description: "What the node keeps for a reset, a snapshot and a margin."}
            shedding: {type: boolean, description: The node deletes history that it was set to retain.}
            paused: {type: boolean, description: It takes and proposes no new payments.}
            full: {type: boolean, description: "It stores no batches, and so falls behind."}
        api:
          type: object
          properties:
            cores: {type: integer, description: How many cores the calls of one kind may keep busy.}
            posts_per_second: {type: integer, description: It is left out if only the cores bound it.}
        memory:
          type: object
          properties:
            ledger_bytes: {type: integer, format: int64, description: About what the accounts and the table of orders take.}
            limit_bytes: {type: integer, format: int64, description: "The memory of the machine or its container, or 0 if that is not known."}
        certificate_ends: {type: integer, format: int64, description: "When the certificate that the API serves with TLS ends, in Unix milliseconds."}
        pending_payments: {type: integer, description: "This node's clients', in no block yet."}
        orphaned_payments: {type: integer, description: In kept batches that a reset discarded and no fork has carried.}
        last_reset: {$ref: "#/components/schemas/Reset"}
        evidence: {type: integer, description: "The cases of double signing seen, of which /v1/evidence keeps the newest."}
        checkpoint_time: {type: integer, format: int64, description: "When the anchor last accepted a proof, in Unix milliseconds."}
        warnings:
          type: array
          description: What an operator should act on.
          items:
            type: object
            required: [code, message]
            properties:
              code: {type: string, description: The runbook lists the codes.}
              unfit: {type: boolean, description: "The fault is this node's alone, and /readyz gives 503."}
              message: {type: string}
        carry:
          type: object
          description: Only during a carry. The numbers are batch sequence numbers.
          properties:
            from: {type: integer}
            tip: {type: integer}
            held: {type: integer}
            target: {type: integer}
            reported: {type: boolean, description: Over a third of the old stake has reported its orphans.}
            timeouts: {type: integer}
        counters:
          type: object
          description: Events since the node started.
          additionalProperties: {type: integer}
