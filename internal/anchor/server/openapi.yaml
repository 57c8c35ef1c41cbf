openapi: 3.0.3
info:
  title: Kestrel anchor API
  version: "1"
  description: |
    The anchor makes blocks final, keeps the list of validators, and holds the escrow. Any member takes any call, and passes it to the leader.

    Bytes are hex unless their format says otherwise, and times are Unix milliseconds unless they are an order's. Any call may answer 429 or 503,
    and may then be repeated. A posted object with an unknown field is refused.

    The calls that are tagged `internal` are between Kestrel's own programs. This file leaves their forms out, and a release may change them.
servers:
  - url: /
security: []
paths:
  /v1/status:
    get:
      operationId: getStatus
      summary: The epoch, the fork, the checkpoint and the members
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/log:
    get:
      operationId: getLog
      summary: A page of the log
      parameters:
        - {name: from, in: query, description: "The index of the first entry.", schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: "The most entries.", schema: {type: integer, minimum: 0, default: 2048}}
        - {name: wait, in: query, description: "How long to wait for an entry, up to a minute.", schema: {type: string, example: 10s}}
        - {name: after, in: query, description: "The `prev` of the first entry. A log that differs is refused.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
        - {name: summary, in: query, description: "Adds any summary that stands for more entries than this.", schema: {type: integer, minimum: 0}}
        - {name: address, in: query, description: "In a validator's signed poll, the host:port at which peers can dial its node.", schema: {type: string}}
        - {name: moves, in: query, description: "In a node's signed poll, adds the list of moves unless it has this tag.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Page"}}}}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: handBack
      summary: Hand back what a restore has lost
      tags: [internal]
      responses: {default: {description: Left out.}}
  /v1/head:
    get:
      operationId: getHead
      summary: The log's length and hash, signed after the challenge arrived
      parameters:
        - {name: challenge, in: query, required: true, description: "Random bytes, which the signature covers.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Head"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/terms:
    get:
      operationId: getTerms
      summary: What a light wallet needs to check a certificate
      parameters:
        - {name: challenge, in: query, required: true, description: "Random bytes, which the signature covers.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
        - {name: cursor, in: query, description: "The cursor whose set is wanted.", schema: {type: integer, minimum: 0}}
        - {name: since, in: query, description: "How many entries the caller has seen, so that the answer shows that the log still has them.", schema: {type: integer, minimum: 0}}
        - {name: have, in: query, description: "The hash of a set that need not be listed.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Terms"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/first-proof:
    get:
      operationId: getFirstProof
      summary: The entry of the first accepted proof that reaches both a height and a batch
      parameters:
        - {name: height, in: query, description: "The block's least height.", schema: {type: integer, minimum: 0}}
        - {name: seq, in: query, description: "The least seq of the block's last batch.", schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Entry"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/challenge:
    get:
      operationId: getChallenge
      summary: A challenge for a signed call
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Challenge"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/registrations:
    post:
      operationId: register
      summary: Post one registration, or an array. A leave needs no token.
      security: [{operator: []}, {validator: []}, {}]
      requestBody: {required: true, content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Registration"}, {type: array, items: {$ref: "#/components/schemas/Registration"}}]}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Posted"}, {type: array, items: {$ref: "#/components/schemas/Reply"}}]}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/registrations/{seq}:
    get:
      operationId: getRegistration
      summary: A registration, and how far it has come
      parameters:
        - {name: seq, in: path, required: true, description: "Its number.", schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Record"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/keys/{key}:
    get:
      operationId: getKey
      summary: A key's stake and next nonce
      parameters:
        - {name: key, in: path, required: true, description: "A validator's.", schema: {type: string, pattern: "^[0-9a-f]{64}$"}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeyRecord"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tokens:
    post:
      operationId: admit
      summary: Admit a key, and get the token that lets it register
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Grant"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Granted"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/candidates:
    get:
      operationId: getCandidates
      summary: The coming set, and which of its keys are up
      security: [{operator: []}, {validator: []}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Candidate"}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/removals:
    post:
      operationId: remove
      summary: Take a key's stake, and bar it for good
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Posted"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/proofs:
    post:
      operationId: prove
      summary: Prove a run of committed blocks
      requestBody: {required: true, content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/ProvedBlock"}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Checkpoint"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules:
    get:
      operationId: getRules
      summary: The rules, and their changes
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules/proposals:
    post:
      operationId: proposeRules
      summary: Propose a change of rules
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewProposal"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules/approvals:
    post:
      operationId: approveRules
      summary: Post a validator's signed approval
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RuleApproval"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rules/withdrawals:
    post:
      operationId: withdrawRules
      summary: Withdraw the open proposal
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/RuleWithdrawal"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/escrow:
    get:
      operationId: getEscrow
      summary: The escrow's books
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Escrow"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/movements:
    get:
      operationId: getMovements
      summary: A page of the confirmed deposits, claims and forced withdrawals
      parameters:
        - {name: from, in: query, description: "The number of the first.", schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, description: "The most to list, up to 1,000.", schema: {type: integer, minimum: 0, default: 1000}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Movements"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/deposits:
    post:
      operationId: deposit
      summary: Credit a deposit once, however often it is posted
      security: [{operator: []}]
      parameters:
        - {name: as_read, in: query, description: "Takes an address with no checksum.", schema: {type: boolean}}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewDeposit"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Deposited"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/claims:
    post:
      operationId: claim
      summary: Pay out what an exit holds, by a node's proof of it
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ExitProof"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Claimed"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/withdrawals:
    post:
      operationId: forceWithdrawal
      summary: Force a withdrawal that the validators leave out
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Force"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Forced"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payouts:
    get:
      operationId: getPayouts
      summary: A page of a closed chain's payouts
      parameters:
        - {name: after, in: query, description: "An earlier page's `next`.", schema: {type: string}}
        - {name: limit, in: query, description: "The most to list, up to 1,000.", schema: {type: integer, minimum: 0, default: 1000}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Payouts"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/payouts/claims:
    post:
      operationId: claimPayout
      summary: Pay out an account of a closed chain, by a node's proof of its worth
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Claim"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PaidOut"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/members:
    post:
      operationId: addMember
      summary: Add a member to the anchor's group
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Seat"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AnchorGroup"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/members/removals:
    post:
      operationId: removeMember
      summary: Remove a member, by its name
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Seat"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AnchorGroup"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/faults:
    put:
      operationId: setFaults
      summary: Simulate faults
      security: [{operator: []}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Faults"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/requests:
    post:
      operationId: request
      summary: Ask for a start, an echo or a renewal, or have a supply, a revocation or evidence logged
      tags: [internal]
      responses: {default: {description: Left out.}}
  /v1/acknowledgements:
    post:
      operationId: acknowledge
      summary: Say that a commit or a notice is saved
      tags: [internal]
      responses: {default: {description: Left out.}}
  /v1/line:
    post:
      operationId: openLine
      summary: Open a node's line to this member
      tags: [internal]
      responses: {default: {description: Left out.}}
  /v1/members/list:
    post:
      operationId: showMembers
      summary: Show a member the newest list of members
      tags: [internal]
      responses: {default: {description: Left out.}}
  /v1/members/link:
    get:
      operationId: linkMembers
      summary: Open another member's link
      tags: [internal]
      responses: {default: {description: Left out.}}
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the process answers
      responses:
        "200": {description: OK, content: {application/json: {schema: {type: object, required: [ok], properties: {ok: {type: boolean}}}}}}
        default: {$ref: "#/components/responses/Failure"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether this member takes part in its group
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Readiness"}}}}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: getMetrics
      summary: This member's metrics, for Prometheus
      responses:
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Failure"}
  /openapi.yaml:
    get:
      operationId: getOpenAPI
      summary: This file
      responses:
        "200": {description: OK, content: {application/yaml: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    operator: {type: http, scheme: bearer, description: "The operator's token. A signed call proves it without sending it: see docs/anchor-protocol.md."}
    validator: {type: http, scheme: bearer, description: The token that /v1/tokens gave for one key.}
  responses:
    Failure:
      description: Why the call was refused.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {$ref: "#/components/schemas/Error"}}}}}
  schemas:
    NewDeposit:
      type: object
      required: [id, to, amount]
      properties:
        id: {type: string, description: The operator's own name for the deposit.}
        to: {type: string, description: "An address, with its checksum."}
        amount: {oneOf: [{type: string, pattern: "^[0-9]+$"}, {type: integer, minimum: 0}]}
        reference: {oneOf: [{type: string, pattern: "^[0-9]+$"}, {type: integer, minimum: 0}]}
        placed: {type: integer, minimum: 0, description: "Its date, in Unix seconds."}
    NewProposal:
      type: object
      required: [set]
      properties:
        set: {type: object, additionalProperties: {type: string}, example: {fee: "2"}}
        notice_ms: {type: integer, minimum: 0, description: The time from its enactment to its beginning.}
    Faults:
      type: object
      properties:
        hold_proofs: {type: boolean, description: Loses every proof.}
        lag: {type: object, description: How late each of some readers sees the log., additionalProperties: {type: string, example: 4s}}
    # The rest is made from the Go types, by: go test ./internal/anchor/server -run OpenAPI -update
    Account:
      type: object
      required: [balance, nonce]
      properties:
        balance: {type: string, pattern: "^[0-9]+$"}
        nonce: {type: integer}
    AccountProof:
      type: object
      required: [total, leaf, addresses, accounts, path]
      properties:
        total: {type: integer}
        leaf: {type: integer}
        addresses: {nullable: true, type: array, items: {type: string}}
        accounts: {nullable: true, type: array, items: {$ref: "#/components/schemas/Account"}}
        path: {nullable: true, type: array, items: {type: string}}
    AnchorGroup:
      type: object
      required: [seen_by, members]
      properties:
        seen_by: {type: string}
        leader: {type: string}
        changing: {type: boolean}
        members: {nullable: true, type: array, items: {$ref: "#/components/schemas/AnchorMember"}}
        former: {type: array, items: {type: string}}
        protocol: {type: integer}
        builds: {type: array, items: {$ref: "#/components/schemas/Build"}}
    AnchorMember:
      type: object
      required: [name, role, counts, voting]
      properties:
        name: {type: string}
        url: {type: string}
        role: {type: string}
        counts: {type: boolean}
        voting: {type: boolean}
        other_token: {type: boolean}
        damaged: {type: boolean}
        lost_before: {type: integer}
        clock_ahead_ms: {type: integer}
        warnings: {type: array, items: {type: string}}
        certificate_ends: {type: integer}
        release: {type: string}
        protocol: {type: integer}
    BatchHeader:
      type: object
      required: [parent, seq, time, count, body_hash, receipts_root, ledger_root]
      properties:
        parent: {type: string}
        seq: {type: integer}
        time: {type: integer}
        count: {type: integer}
        body_hash: {type: string}
        receipts_root: {type: string}
        ledger_root: {type: string}
    BatchRef:
      type: object
      required: [id, seq]
      properties:
        id: {type: string}
        seq: {type: integer}
    Bridge:
      type: object
      required: [len, hash, signature]
      properties:
        len: {type: integer}
        hash: {type: string}
        signature: {type: string}
    Build:
      type: object
      required: [release, protocol, validators, stake]
      properties:
        release: {type: string}
        protocol: {type: integer}
        validators: {type: integer}
        stake: {type: integer}
    Candidate:
      type: object
      required: [key, stake, seated, up, able]
      properties:
        key: {type: string}
        stake: {type: integer}
        seated: {type: boolean}
        up: {type: boolean}
        able: {type: boolean}
        vote_lapses_ms: {type: integer}
        suspended: {type: string}
        suspended_since: {type: integer}
    Challenge:
      type: object
      required: [challenge]
      properties:
        challenge: {nullable: true, type: string, format: byte}
    Checkpoint:
      type: object
      required: [fork, height, hash]
      properties:
        fork: {type: integer}
        height: {type: integer}
        hash: {type: string}
    Claim:
      type: object
      required: [account, batch, records, to]
      properties:
        account: {type: string}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        records: {$ref: "#/components/schemas/Proof"}
        to: {type: string}
        warrant: {type: string}
    Claimed:
      type: object
      required: [to, paid, earlier, left]
      properties:
        to: {type: string}
        paid: {type: string, pattern: "^[0-9]+$"}
        movement: {type: integer}
        earlier: {type: string, pattern: "^[0-9]+$"}
        left: {type: string, pattern: "^[0-9]+$"}
        reopens: {type: integer}
    Closed:
      type: object
      required: [id, cause, block, balance]
      properties:
        id: {type: string}
        cause: {type: string}
        block: {$ref: "#/components/schemas/Header"}
        balance: {type: string, pattern: "^[0-9]+$"}
    Counts:
      type: object
      required: [posted, anchored, overdue]
      properties:
        posted: {type: integer}
        anchored: {type: integer}
        overdue: {type: integer}
    Custodian:
      type: object
      required: [key, height, signature]
      properties:
        key: {type: string}
        height: {type: integer}
        signature: {type: string}
    DepositRank:
      type: object
      required: [id]
      properties:
        placed: {type: integer}
        id: {type: string}
    Deposited:
      type: object
      required: [id, to, amount, payment]
      properties:
        id: {type: string}
        to: {type: string}
        amount: {type: string, pattern: "^[0-9]+$"}
        reference: {type: string, pattern: "^[0-9]+$"}
        placed: {type: integer}
        payment: {type: string}
    Enactment:
      type: object
      required: [id, number, prev, log, set, notice_ms, date, begun]
      properties:
        id: {type: string}
        number: {type: integer}
        prev: {type: string}
        log: {type: string}
        set: {nullable: true, type: object, additionalProperties: {type: string}}
        notice_ms: {type: integer}
        date: {type: integer}
        begun: {type: boolean}
        waiting: {type: string}
    Entry:
      type: object
      required: [index, prev, time, signature]
      properties:
        index: {type: integer}
        prev: {type: string}
        time: {type: integer}
        registration: {$ref: "#/components/schemas/Registration"}
        proof: {$ref: "#/components/schemas/Header"}
        epoch: {$ref: "#/components/schemas/Epoch"}
        started: {type: string}
        record: {type: string}
        token: {type: string}
        renewal: {type: boolean}
        fork_block: {type: string}
        new: {type: boolean}
        fact: {$ref: "#/components/schemas/Fact"}
        signature: {type: string}
    Epoch:
      type: object
      required: [number, ends]
      properties:
        number: {type: integer}
        ends: {type: integer}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
        refusal: {type: string}
        send_first: {type: integer}
        retry_after_ms: {type: integer}
    Escrow:
      type: object
      required: [on, supply, opening, deposited, claimed, unconfirmed, settled, max_outflow, outflow_room]
      properties:
        on: {type: boolean}
        supply: {$ref: "#/components/schemas/Supply"}
        opening: {type: string, pattern: "^[0-9]+$"}
        deposited: {type: string}
        claimed: {type: string}
        unconfirmed: {type: integer}
        settled: {type: integer}
        max_outflow: {type: string, pattern: "^[0-9]+$"}
        outflow_room: {type: string, pattern: "^[0-9]+$"}
        floor: {$ref: "#/components/schemas/DepositRank"}
        standstill: {$ref: "#/components/schemas/Standstill"}
        closed: {$ref: "#/components/schemas/Closed"}
        paid_out: {type: string, pattern: "^[0-9]+$"}
    ExitProof:
      type: object
      required: [to, batch, account]
      properties:
        to: {type: string}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        account: {$ref: "#/components/schemas/AccountProof"}
        orders: {type: string}
        rules: {type: string}
        supply: {$ref: "#/components/schemas/Supply"}
    Fact:
      type: object
      required: [kind, body]
      properties:
        kind: {type: string}
        body: {nullable: true, type: string, format: byte}
        binding: {type: boolean}
    Force:
      type: object
      required: [account, to, amount, order, max_fee, expiry, batch, records, warrant]
      properties:
        account: {type: string}
        to: {type: string}
        amount: {type: string, pattern: "^[0-9]+$"}
        reference: {type: string, pattern: "^[0-9]+$"}
        order: {$ref: "#/components/schemas/OrderKey"}
        max_fee: {type: string, pattern: "^[0-9]+$"}
        expiry: {type: integer}
        batch: {$ref: "#/components/schemas/BatchHeader"}
        records: {$ref: "#/components/schemas/Proof"}
        warrant: {type: string}
    Forced:
      type: object
      required: [movement]
      properties:
        movement: {type: integer}
    Forcing:
      type: object
      required: [from, controller, order, max_fee, fork]
      properties:
        from: {type: string}
        controller: {type: string}
        order: {$ref: "#/components/schemas/OrderKey"}
        max_fee: {type: string, pattern: "^[0-9]+$"}
        fork: {type: integer}
        yields: {type: boolean}
        heeds_stamp: {type: boolean}
        no_past: {type: boolean}
    Fork:
      type: object
      required: [bit, other]
      properties:
        bit: {type: integer}
        other: {$ref: "#/components/schemas/Sum"}
    Grant:
      type: object
      required: [key, max_stake]
      properties:
        key: {type: string}
        max_stake: {type: integer}
    Granted:
      type: object
      required: [token]
      properties:
        token: {type: string}
        copied: {type: boolean}
    Handover:
      type: object
      required: [key, given, taken]
      properties:
        key: {type: string}
        given: {type: string}
        taken: {type: string}
    Head:
      type: object
      required: [challenge, len, hash, signature]
      properties:
        challenge: {type: string}
        len: {type: integer}
        hash: {type: string}
        signature: {type: string}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
    Header:
      type: object
      required: [fork, height, parent, cursor, cursor_hash, set_cursor, set_hash, tip, carrying]
      properties:
        fork: {type: integer}
        height: {type: integer}
        parent: {type: string}
        cursor: {type: integer}
        cursor_hash: {type: string}
        set_cursor: {type: integer}
        set_hash: {type: string}
        tip: {$ref: "#/components/schemas/BatchRef"}
        carrying: {type: boolean}
    KeyRecord:
      type: object
      required: [stake, next_nonce, known]
      properties:
        stake: {type: integer}
        next_nonce: {type: integer}
        known: {type: boolean}
        address: {type: string}
        grant: {$ref: "#/components/schemas/LoggedGrant"}
        removed: {type: boolean}
        pending: {type: integer}
    LoggedGrant:
      type: object
      required: [max_stake]
      properties:
        max_stake: {type: integer}
        copied: {type: boolean}
    Member:
      type: object
      required: [key, stake]
      properties:
        key: {type: string}
        stake: {type: integer}
    Move:
      type: object
      required: [key, address]
      properties:
        key: {type: string}
        address: {type: string}
    Movement:
      type: object
      required: [number, kind, amount, time, balance]
      properties:
        number: {type: integer}
        kind: {type: string}
        to: {type: string}
        amount: {type: string, pattern: "^[0-9]+$"}
        id: {type: string}
        placed: {type: integer}
        reference: {type: string, pattern: "^[0-9]+$"}
        forcing: {$ref: "#/components/schemas/Forcing"}
        time: {type: integer}
        balance: {type: string, pattern: "^[0-9]+$"}
    Movements:
      type: object
      required: [before, movements]
      properties:
        before: {$ref: "#/components/schemas/Supply"}
        movements: {nullable: true, type: array, items: {$ref: "#/components/schemas/Movement"}}
    Moves:
      type: object
      required: [tag]
      properties:
        tag: {type: string}
        list: {type: array, items: {$ref: "#/components/schemas/Move"}}
    Notice:
      type: object
      required: [block, time, signature]
      properties:
        block: {$ref: "#/components/schemas/Header"}
        time: {type: integer}
        signature: {type: string}
        after: {$ref: "#/components/schemas/Prefix"}
    OrderKey:
      type: object
      required: [series, number]
      properties:
        series: {type: integer}
        number: {type: integer}
    Page:
      type: object
      required: [entries]
      properties:
        entries: {nullable: true, type: array, items: {$ref: "#/components/schemas/Entry"}}
        summarized: {type: integer}
        bridge: {$ref: "#/components/schemas/Bridge"}
        summary: {$ref: "#/components/schemas/Summary"}
        gap: {type: boolean}
        lost_before: {type: integer}
        notice: {$ref: "#/components/schemas/Notice"}
        roll: {type: string}
        moves: {$ref: "#/components/schemas/Moves"}
    PaidOut:
      type: object
      required: [id, amount, earlier]
      properties:
        id: {type: string}
        account: {type: string}
        to: {type: string}
        deposit: {type: string}
        amount: {type: string, pattern: "^[0-9]+$"}
        earlier: {type: boolean}
        more: {type: boolean}
    Payout:
      type: object
      required: [id, amount]
      properties:
        id: {type: string}
        account: {type: string}
        to: {type: string}
        deposit: {type: string}
        amount: {type: string, pattern: "^[0-9]+$"}
    Payouts:
      type: object
      required: [closing, payouts, next]
      properties:
        closing: {type: string}
        payouts: {nullable: true, type: array, items: {$ref: "#/components/schemas/Payout"}}
        next: {type: string}
    Posted:
      type: object
      required: [seq, due_epoch, deadline, anchored]
      properties:
        seq: {type: integer}
        due_epoch: {type: integer}
        deadline: {type: integer}
        anchored: {type: boolean}
    Prefix:
      type: object
      required: [len, hash]
      properties:
        len: {type: integer}
        hash: {type: string}
    Proof:
      type: object
      required: [account, parts]
      properties:
        account: {$ref: "#/components/schemas/AccountProof"}
        orders: {type: string}
        rules: {type: string}
        supply: {$ref: "#/components/schemas/Supply"}
        trie: {$ref: "#/components/schemas/Sum"}
        parts: {nullable: true, type: array, items: {$ref: "#/components/schemas/trie.Proof"}}
        page: {type: array, items: {$ref: "#/components/schemas/trie.Proof"}}
    Proposal:
      type: object
      required: [id, number, prev, log, set, notice_ms, time, approved_by, approved_stake, total_stake]
      properties:
        id: {type: string}
        number: {type: integer}
        prev: {type: string}
        log: {type: string}
        set: {nullable: true, type: object, additionalProperties: {type: string}}
        notice_ms: {type: integer}
        time: {type: integer}
        approved_by: {nullable: true, type: array, items: {type: string}}
        approved_stake: {type: string, pattern: "^[0-9]+$"}
        total_stake: {type: string, pattern: "^[0-9]+$"}
        waiting: {type: string}
    ProvedBlock:
      type: object
      required: [header, round, step, signers, signatures]
      properties:
        header: {$ref: "#/components/schemas/Header"}
        round: {type: integer}
        step: {type: integer}
        signers: {nullable: true, type: array, items: {type: integer}}
        signatures: {nullable: true, type: array, items: {type: string}}
        custodians: {type: array, items: {$ref: "#/components/schemas/Custodian"}}
    Readiness:
      type: object
      required: [ready]
      properties:
        ready: {type: boolean}
        waiting: {type: string}
        stalled: {type: string}
    Record:
      type: object
      required: [seq, due_epoch, deadline, anchored, registration, copied]
      properties:
        seq: {type: integer}
        due_epoch: {type: integer}
        deadline: {type: integer}
        anchored: {type: boolean}
        registration: {$ref: "#/components/schemas/Registration"}
        copied: {type: boolean}
    Registration:
      type: object
      required: [key, stake, address, nonce, signature]
      properties:
        key: {type: string}
        stake: {type: integer}
        address: {type: string}
        nonce: {type: integer}
        signature: {type: string}
    Removal:
      type: object
      required: [key]
      properties:
        key: {type: string}
    Reply:
      type: object
      properties:
        seq: {type: integer}
        due_epoch: {type: integer}
        deadline: {type: integer}
        anchored: {type: boolean}
        error: {$ref: "#/components/schemas/Error"}
    RuleApproval:
      type: object
      required: [id, key, signature]
      properties:
        id: {type: string}
        key: {type: string}
        signature: {type: string}
    RuleWithdrawal:
      type: object
      required: [id]
      properties:
        id: {type: string}
    Rules:
      type: object
      required: [in_force, changes]
      properties:
        in_force: {nullable: true, type: object, additionalProperties: {type: string}}
        changes: {nullable: true, type: array, items: {$ref: "#/components/schemas/Enactment"}}
        taking_hold: {type: array, items: {$ref: "#/components/schemas/TakingHold"}}
        proposal: {$ref: "#/components/schemas/Proposal"}
        copied: {type: boolean}
    Seat:
      type: object
      required: [name]
      properties:
        name: {type: string}
        url: {type: string}
    Standstill:
      type: object
      required: [cause, lasted_ms, left_ms]
      properties:
        cause: {type: string}
        lasted_ms: {type: integer}
        left_ms: {type: integer}
    Status:
      type: object
      required: [chain_id, key, time, entries, epoch, epoch_ends, fork, checkpoint, registrations, hold_proofs]
      properties:
        chain_id: {type: string}
        key: {type: string}
        time: {type: integer}
        entries: {type: integer}
        epoch: {type: integer}
        epoch_ends: {type: integer}
        fork: {type: integer}
        checkpoint: {$ref: "#/components/schemas/Checkpoint"}
        registrations: {$ref: "#/components/schemas/Counts"}
        next_deadline: {type: integer}
        hold_proofs: {type: boolean}
        waiting: {type: string}
        stalled: {type: string}
        standstill: {$ref: "#/components/schemas/Standstill"}
        closed: {$ref: "#/components/schemas/Closed"}
        release: {type: string}
        damage: {type: string}
        token_revoked: {type: boolean}
        first_key: {type: string}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
        heard_ms: {type: integer}
        group: {$ref: "#/components/schemas/AnchorGroup"}
    Sum:
      type: object
      required: [hash, bytes]
      properties:
        hash: {type: string}
        bytes: {type: integer}
    Summary:
      type: object
      required: [last, fold, signature]
      properties:
        last: {$ref: "#/components/schemas/Entry"}
        fold: {nullable: true, type: string, format: byte}
        signature: {type: string}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
    Supply:
      type: object
      required: [movements, hash, total]
      properties:
        movements: {type: integer}
        hash: {type: string}
        total: {type: string, pattern: "^[0-9]+$"}
    TakingHold:
      type: object
      required: [set]
      properties:
        set: {nullable: true, type: object, additionalProperties: {type: string}}
        date: {type: integer}
    Terms:
      type: object
      required: [challenge, log, since, fork, checkpoint, required, registrations, cursor, set_hash, signature]
      properties:
        challenge: {type: string}
        log: {$ref: "#/components/schemas/Prefix"}
        since: {$ref: "#/components/schemas/Prefix"}
        fork: {type: integer}
        checkpoint: {$ref: "#/components/schemas/Header"}
        required: {type: integer}
        registrations: {type: integer}
        cursor: {type: integer}
        set_hash: {type: string}
        signature: {type: string}
        handovers: {type: array, items: {$ref: "#/components/schemas/Handover"}}
        validators: {type: array, items: {$ref: "#/components/schemas/Member"}}
    trie.Proof:
      type: object
      required: [prefix, records]
      properties:
        prefix: {type: string}
        records: {type: string}
        path: {type: array, items: {$ref: "#/components/schemas/Fork"}}
