openapi: 3.0.3
info:
  title: Tidelock gateway
  version: '1'
  description: |
    Leases and locks with fencing tokens. Read a monotonic clock before you first send a request.
    A lease is safe until that reading plus `safe_for_ms`. Stop relying on a lease before you
    release or transfer it. docs/gateway.md is the manual.

    In a query, write a space as `%20` and a plus as `%2B`. A bare `+` in a key of a record, a prefix
    of one or a bound is refused.
servers: [url: 'http://127.0.0.1:7481']
security: [key: []]

paths:
  /v1/acquire:
    post:
      operationId: acquire
      summary: Take a lease, waiting in line if asked to
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AcquireRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/acquire-all:
    post:
      operationId: acquireAll
      summary: Take several leases, all or none, without waiting
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AcquireAllRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Grants'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/renew:
    post:
      operationId: renew
      summary: Make a lease last at least one TTL from now
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RenewRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Renewal'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/keep-alive:
    post:
      operationId: keepAlive
      summary: Renew many leases, each for the TTL that it was granted with
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/KeepAliveRequest'}}}
      responses:
        '200':
          description: Some of the leases may not have been kept.
          content: {application/json: {schema: {$ref: '#/components/schemas/Kept'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/release:
    post:
      operationId: release
      summary: Give up a lease or a ticket
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/HandleRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Released'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/transfer:
    post:
      operationId: transfer
      summary: End a lease, and keep its name for whoever redeems the ticket
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/HandleRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Transferred'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/redeem:
    post:
      operationId: redeem
      summary: Turn a ticket into a lease
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RedeemRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/revoke:
    post:
      operationId: revoke
      summary: Stop a name's holders from renewing
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RevokeRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Revoked'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/revoke-waiters:
    post:
      operationId: revokeWaiters
      summary: End some places in a name's line; repeat while any are left
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NameRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/WaitersRevoked'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/hand-off:
    post:
      operationId: handOff
      summary: Give up a lease, for a successor to adopt with the same token
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/HandleRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Released'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/adopt:
    post:
      operationId: adopt
      summary: Take over a lease, whose old handle stops working
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AdoptRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        '202':
          description: Not granted yet, since the old holder may still believe. Adopt the ticket after `retry_after_ms`.
          content: {application/json: {schema: {$ref: '#/components/schemas/AdoptionPending'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/set-value:
    post:
      operationId: setValue
      summary: Change a lease's value, and keep its token
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/SetValueRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Released'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/cordon:
    post:
      operationId: cordon
      summary: Refuse new grants of a name
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CordonRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/CordonState'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/uncordon:
    post:
      operationId: uncordon
      summary: Let a cordoned name be granted again
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/NameRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/CordonState'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/preempt:
    post:
      operationId: preempt
      summary: Revoke a name's holders, and take it ahead of every waiter
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PreemptRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Grant'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/cancel-acquire:
    post:
      operationId: cancelAcquire
      summary: Give up whatever the acquire with this key and body has won, or may yet win
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AcquireRequest'}}}
      responses:
        '200':
          description: It has no lease and no place in line, and never will. The key is required.
          content: {application/json: {schema: {$ref: '#/components/schemas/Released'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/cancel-preempt:
    post:
      operationId: cancelPreempt
      summary: Give up whatever the preempt with this key and body has won, or may yet win
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PreemptRequest'}}}
      responses:
        '200':
          description: It has no lease and no place in line, and never will. The key is required.
          content: {application/json: {schema: {$ref: '#/components/schemas/Released'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/get:
    get:
      operationId: getName
      summary: Who holds a name
      parameters:
        - {name: name, in: query, required: true, schema: {$ref: '#/components/schemas/Name'}}
        - name: after
          in: query
          description: List only the holders with higher tokens.
          schema: {$ref: '#/components/schemas/Decimal'}
      responses:
        '200':
          description: It reflects every write that was answered before it began.
          content: {application/json: {schema: {$ref: '#/components/schemas/NameInfo'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/acquire-gang:
    post:
      operationId: acquireGang
      summary: Add many names to an exclusive lease, all or none
      description: |
        From then on they are renewed, transferred and released with the lease. Go on renewing the
        lease while this waits. To retry, send the same names again, with no Idempotency-Key. The
        body may have up to 1 MiB.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AcquireGangRequest'}}}
      responses:
        '200':
          description: Every member is granted.
          content: {application/json: {schema: {$ref: '#/components/schemas/Gang'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/gang:
    get:
      operationId: getGang
      summary: The names that a name's lease has or awaits
      parameters:
        - {name: name, in: query, required: true, schema: {$ref: '#/components/schemas/Name'}}
      responses:
        '200':
          description: It has no members if there is no gang.
          content: {application/json: {schema: {$ref: '#/components/schemas/Gang'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/waiters:
    get:
      operationId: getWaiters
      summary: Who waits for a name. It lists no holders.
      parameters:
        - {name: name, in: query, required: true, schema: {$ref: '#/components/schemas/Name'}}
        - name: after
          in: query
          description: List only the waiters with higher places.
          schema: {$ref: '#/components/schemas/Decimal'}
      responses:
        '200':
          description: As many as fit.
          content: {application/json: {schema: {$ref: '#/components/schemas/NameInfo'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/list:
    get:
      operationId: listNames
      summary: A page of the names in use, in byte order
      parameters:
        - {name: prefix, in: query, schema: {type: string, maxLength: 255}}
        - {name: after, in: query, description: From the page before., schema: {type: string}}
      responses:
        '200':
          description: It reflects every write that was answered before it began.
          content: {application/json: {schema: {$ref: '#/components/schemas/Page'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/validate:
    get:
      operationId: validate
      summary: Whether a fencing token holds a name now
      parameters:
        - {name: name, in: query, required: true, schema: {$ref: '#/components/schemas/Name'}}
        - {name: token, in: query, required: true, schema: {$ref: '#/components/schemas/Decimal'}}
      responses:
        '200':
          description: It reflects every write that was answered before it began.
          content: {application/json: {schema: {$ref: '#/components/schemas/Validity'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/watch:
    get:
      operationId: watch
      summary: Follow the changes under a prefix
      parameters:
        - {name: prefix, in: query, schema: {type: string, maxLength: 255}}
        - name: after
          in: query
          description: A revision. The default is the newest, and 0 is the cluster's beginning.
          schema: {$ref: '#/components/schemas/Decimal'}
        - name: initial
          in: query
          description: In place of `after`, begin with the present holders.
          schema: {type: boolean}
        - name: Last-Event-ID
          in: header
          description: Overrides `after` and `initial`.
          schema: {$ref: '#/components/schemas/Decimal'}
      responses:
        '200':
          description: |
            Server-sent events, whose `id` is the revision to resume after. The data of a `change`
            is a Change. A `progress`, with a Progress, comes after each second with no change. An
            `error` has a Failure, and ends the stream. With `initial`, each `holders` has some holders
            of one name, as `get` gives them, and then a `loaded` has a Progress with `exact_from`.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/put-record:
    post:
      operationId: putRecord
      summary: Set a record
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/PutRecordRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/delete-record:
    post:
      operationId: deleteRecord
      summary: Remove a record, if there is one
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/DeleteRecordRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/commit-records:
    post:
      operationId: commitRecords
      summary: Check some guards, and make several changes at one revision or none
      parameters: [$ref: '#/components/parameters/IdempotencyKey']
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/CommitRecordsRequest'}}}
      responses:
        '200':
          description: Done.
          headers: {Idempotent-Replayed: {$ref: '#/components/headers/IdempotentReplayed'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/get-record:
    get:
      operationId: getRecord
      summary: Read a record
      parameters:
        - {name: space, in: query, required: true, schema: {$ref: '#/components/schemas/Space'}}
        - {name: key, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: key_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
      responses:
        '200':
          description: If there is none, `exists` is false and `revision` is 0.
          content: {application/json: {schema: {$ref: '#/components/schemas/Record'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/list-records:
    get:
      operationId: listRecords
      summary: Read a page of the records of a key, a prefix or a range, by default all
      parameters:
        - {name: space, in: query, required: true, schema: {$ref: '#/components/schemas/Space'}}
        - {name: key, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: key_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: prefix, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: prefix_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: from, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: from_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: end, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: end_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: after, in: query, description: The last page's last key., schema: {$ref: '#/components/schemas/Key'}}
        - {name: after_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - name: at
          in: query
          description: A revision, by default the newest. For later pages, pass the first page's.
          schema: {$ref: '#/components/schemas/Decimal'}
        - name: limit
          in: query
          description: A page has at most 1000 records, and ends soon after 256 KiB.
          schema: {type: integer, minimum: 1}
      responses:
        '200':
          description: In the byte order of their keys.
          content: {application/json: {schema: {$ref: '#/components/schemas/Records'}}}
        default: {$ref: '#/components/responses/Failure'}
  /v1/watch-records:
    get:
      operationId: watchRecords
      summary: Follow the changes to a key, a prefix or a range, by default all
      parameters:
        - {name: space, in: query, required: true, schema: {$ref: '#/components/schemas/Space'}}
        - {name: key, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: key_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: prefix, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: prefix_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: from, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: from_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - {name: end, in: query, schema: {$ref: '#/components/schemas/Key'}}
        - {name: end_base64, in: query, schema: {$ref: '#/components/schemas/KeyBase64'}}
        - name: after
          in: query
          description: A revision, such as a list's. The default, and 0, is the newest.
          schema: {$ref: '#/components/schemas/Decimal'}
        - name: Last-Event-ID
          in: header
          description: Overrides `after`.
          schema: {$ref: '#/components/schemas/Decimal'}
      responses:
        '200':
          description: |
            Server-sent events, whose `id` is the revision to resume after. The data of a `commit`
            is a RecordChanges. The `progress` and `error` events are those of /v1/watch.
          content: {text/event-stream: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Failure'}
  /healthz:
    get:
      operationId: health
      summary: Whether this gateway is running
      security: []
      responses:
        '200': {description: It is., content: {text/plain: {schema: {type: string}}}}
  /readyz:
    get:
      operationId: ready
      summary: Whether this gateway can reach a frontend of the cluster
      security: []
      responses:
        '200': {description: It can., content: {text/plain: {schema: {type: string}}}}
        '503': {description: It cannot., content: {text/plain: {schema: {type: string}}}}
  /openapi.yaml:
    get:
      operationId: describe
      summary: This file
      security: []
      responses:
        '200': {description: In YAML., content: {text/plain: {schema: {type: string}}}}

components:
  securitySchemes:
    key: {type: http, scheme: bearer, description: The line in a principal's key file.}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: |
        The Unix time in seconds, a dash, and a random UUID or the like. For five minutes, the same
        request with the same key returns the first result, through any gateway. It is never
        executed twice. Keep the key as secret as a handle.
      schema: {type: string, pattern: '^[0-9]{10}-[A-Za-z0-9_-]{16,64}$'}
  headers:
    IdempotentReplayed:
      description: Present if this is the recorded result of an earlier attempt.
      schema: {type: string, enum: ['true']}
  responses:
    Failure:
      description: Any status but 200 and 202.
      content: {application/json: {schema: {$ref: '#/components/schemas/Failure'}}}

  schemas:
    Name: {type: string, pattern: '^[!-~]{1,255}$', description: Printable ASCII without spaces.}
    Decimal: {type: string, pattern: '^[0-9]{1,20}$', description: An unsigned 64-bit number.}
    Handle:
      type: string
      pattern: '^[0-9]+-[0-9a-f]{16}(-saved)?$'
      description: >-
        Controls a lease or a ticket, from any client. Keep it secret. A `saved_handle` is for a
        successor to adopt, and cannot renew, release, transfer or hand off the lease.
    Ttl: {type: integer, format: int64, minimum: 100, default: 10000}
    Millis: {type: integer, format: int64, minimum: 0}
    Wait: {type: integer, format: int64, minimum: 0, description: More than a year counts as a year.}
    Count: {type: integer, minimum: 0}
    Limit:
      type: integer
      minimum: 1
      maximum: 1000
      default: 1
      description: The most holders, this one included, that may share the name.
    Value: {type: string, description: 'For others to read: up to 256 bytes of UTF-8.'}
    ValueBase64: {type: string, description: 'In place of `value`, for bytes that are not UTF-8.'}
    Principal: {type: string, description: Who made the claim or the change.}
    Host: {type: string, description: 'Their IP address, or "CALLER via GATEWAY". Absent if unknown.'}
    Time: {type: string, description: 'When, in RFC 3339. For a holder or a waiter, a whole second.'}
    IfHeldName:
      type: string
      pattern: '^[!-~]{1,255}$'
      description: The write fails as `condition_failed` unless `if_held_token` holds this name.
    SafeFor:
      type: integer
      format: int64
      description: Counts from before the first send of the request, not from its answer.

    AcquireRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        ttl_ms: {$ref: '#/components/schemas/Ttl'}
        wait_ms: {$ref: '#/components/schemas/Wait'}
        limit: {$ref: '#/components/schemas/Limit'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    AcquireAllRequest:
      type: object
      additionalProperties: false
      required: [names]
      properties:
        names:
          description: Up to 16, or up to 64 with a count.
          type: array
          minItems: 1
          maxItems: 64
          items: {$ref: '#/components/schemas/Name'}
        count:
          description: Take only the first so many names that are free, or else none.
          type: integer
          minimum: 1
          maximum: 16
        ttl_ms: {$ref: '#/components/schemas/Ttl'}
        limit: {$ref: '#/components/schemas/Limit'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    AcquireGangRequest:
      type: object
      additionalProperties: false
      required: [handle, names]
      properties:
        handle: {$ref: '#/components/schemas/Handle'}
        names: {type: array, minItems: 1, maxItems: 16384, items: {$ref: '#/components/schemas/Name'}}
        wait_ms: {$ref: '#/components/schemas/Wait'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    Gang:
      type: object
      required: [name, token, ready, members]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}
        ready: {type: integer, description: 'How many members are granted, or kept for the gang.'}
        members: {type: array, items: {$ref: '#/components/schemas/GangMember'}}

    GangMember:
      type: object
      description: Its token is 0 while the gang waits.
      required: [name, token]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}

    RenewRequest:
      type: object
      additionalProperties: false
      required: [handle]
      properties:
        handle: {$ref: '#/components/schemas/Handle'}
        ttl_ms: {type: integer, format: int64, description: 'By default, the TTL that was granted.'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    KeepAliveRequest:
      type: object
      additionalProperties: false
      required: [handles]
      properties:
        handles: {type: array, minItems: 1, maxItems: 256, items: {$ref: '#/components/schemas/Handle'}}

    Kept:
      type: object
      required: [kept]
      properties:
        kept:
          type: array
          items: {type: boolean}
          description: >-
            For each handle, in order. If true, the lease is safe for 99% of its `ttl_ms`, less 1 ms,
            from this request's send. If false, `renew` it: that either works or says why not.

    HandleRequest:
      type: object
      additionalProperties: false
      required: [handle]
      properties:
        handle: {$ref: '#/components/schemas/Handle'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    RedeemRequest:
      type: object
      additionalProperties: false
      required: [ticket]
      properties:
        ticket: {$ref: '#/components/schemas/Handle'}
        ttl_ms: {$ref: '#/components/schemas/Ttl'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    RevokeRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    NameRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    AdoptRequest:
      type: object
      description: Give one of `handle` and `ticket`.
      additionalProperties: false
      properties:
        handle: {$ref: '#/components/schemas/Handle'}
        ticket: {$ref: '#/components/schemas/Handle'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    SetValueRequest:
      type: object
      additionalProperties: false
      required: [handle]
      properties:
        handle: {$ref: '#/components/schemas/Handle'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    CordonRequest:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        reason: {type: string, description: 'For others to read: up to 128 bytes.'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    PreemptRequest:
      type: object
      description: With a `token`, only that holder is revoked.
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}
        ttl_ms: {$ref: '#/components/schemas/Ttl'}
        wait_ms: {type: integer, format: int64, minimum: 1, default: 86400000}
        limit: {$ref: '#/components/schemas/Limit'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    AdoptionPending:
      type: object
      required: [ticket, remaining_ms, retry_after_ms]
      properties:
        ticket: {$ref: '#/components/schemas/Handle'}
        remaining_ms: {$ref: '#/components/schemas/Millis'}
        retry_after_ms: {$ref: '#/components/schemas/Millis'}

    CordonState:
      type: object
      required: [changed, holder_count]
      properties:
        changed: {type: boolean}
        holder_count: {$ref: '#/components/schemas/Count'}

    Grant:
      type: object
      required: [token, handle, saved_handle, ttl_ms, safe_for_ms]
      properties:
        token: {$ref: '#/components/schemas/Decimal'}
        handle: {$ref: '#/components/schemas/Handle'}
        saved_handle: {$ref: '#/components/schemas/Handle'}
        ttl_ms: {$ref: '#/components/schemas/Millis'}
        safe_for_ms: {$ref: '#/components/schemas/SafeFor'}

    Grants:
      type: object
      required: [leases, ttl_ms, safe_for_ms]
      properties:
        leases: {type: array, items: {$ref: '#/components/schemas/GrantedLease'}}
        ttl_ms: {$ref: '#/components/schemas/Millis'}
        safe_for_ms: {$ref: '#/components/schemas/SafeFor'}

    GrantedLease:
      type: object
      description: It has a name if the request had a count.
      required: [token, handle, saved_handle]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}
        handle: {$ref: '#/components/schemas/Handle'}
        saved_handle: {$ref: '#/components/schemas/Handle'}

    Renewal:
      type: object
      required: [ttl_ms, safe_for_ms]
      properties:
        ttl_ms: {$ref: '#/components/schemas/Millis'}
        safe_for_ms: {$ref: '#/components/schemas/SafeFor'}

    Released:
      type: object

    Transferred:
      type: object
      required: [ticket]
      properties:
        ticket: {$ref: '#/components/schemas/Handle'}

    Revoked:
      type: object
      required: [holders, remaining_ms]
      properties:
        holders: {$ref: '#/components/schemas/Count'}
        remaining_ms: {$ref: '#/components/schemas/Millis'}

    WaitersRevoked:
      type: object
      required: [removed, left]
      properties:
        removed: {$ref: '#/components/schemas/Count'}
        left: {$ref: '#/components/schemas/Count'}

    NameInfo:
      type: object
      required: [name, holder_count, waiter_count, holders]
      properties:
        name: {$ref: '#/components/schemas/Name'}
        holder_count: {$ref: '#/components/schemas/Count'}
        waiter_count: {$ref: '#/components/schemas/Count'}
        holders: {type: array, items: {$ref: '#/components/schemas/Holder'}}
        cordon: {type: string, description: 'Its reason, if the name is cordoned. Absent after a token.'}
        waiters: {type: array, items: {$ref: '#/components/schemas/Waiter'}, description: 'Always present from /v1/waiters.'}

    Waiter:
      type: object
      required: [place]
      properties:
        place: {$ref: '#/components/schemas/Decimal'}
        principal: {$ref: '#/components/schemas/Principal'}
        host: {$ref: '#/components/schemas/Host'}
        time: {$ref: '#/components/schemas/Time'}

    Holder:
      type: object
      required: [token, remaining_ms, limit, in_transfer, revoked]
      properties:
        token: {$ref: '#/components/schemas/Decimal'}
        remaining_ms: {$ref: '#/components/schemas/Millis'}
        limit: {$ref: '#/components/schemas/Count'}
        in_transfer: {type: boolean}
        revoked: {type: boolean}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        principal: {$ref: '#/components/schemas/Principal'}
        host: {$ref: '#/components/schemas/Host'}
        time: {$ref: '#/components/schemas/Time'}
        in_gang: {type: boolean, description: Present for a gang's member. Its value is the gang's name.}

    Page:
      type: object
      required: [names]
      properties:
        names: {type: array, items: {$ref: '#/components/schemas/NameInfo'}}
        after: {type: string, description: Absent on the last page. Another page may be empty.}

    Validity:
      type: object
      required: [current, remaining_ms]
      properties:
        current: {type: boolean}
        remaining_ms: {$ref: '#/components/schemas/Millis'}

    Change:
      type: object
      required: [revision, kind, name, token]
      properties:
        revision: {$ref: '#/components/schemas/Decimal'}
        kind: {type: string, enum: [granted, transferred, revoked, released, expired, updated, cordoned, uncordoned]}
        name: {$ref: '#/components/schemas/Name'}
        token: {$ref: '#/components/schemas/Decimal'}
        replaces: {$ref: '#/components/schemas/Decimal'}
        value: {$ref: '#/components/schemas/Value'}
        value_base64: {$ref: '#/components/schemas/ValueBase64'}
        principal: {$ref: '#/components/schemas/Principal'}
        host: {$ref: '#/components/schemas/Host'}
        time: {$ref: '#/components/schemas/Time'}
        in_gang: {type: boolean, description: Present for a gang's member. Its value is the gang's name.}

    Progress:
      type: object
      required: [revision]
      properties:
        revision: {$ref: '#/components/schemas/Decimal'}
        exact_from: {$ref: '#/components/schemas/Decimal'}

    Space: {type: string, pattern: '^[!-~]{1,64}$', description: One that `tidelock add-space` has made.}
    Key: {type: string, description: 'A key has 1 to 1,024 bytes.'}
    KeyBase64: {type: string, description: 'In place of the field without `_base64`, for any bytes.'}
    RecordValue: {type: string, description: 'Up to 65,536 bytes of UTF-8.'}
    RecordValueBase64: {type: string, description: 'In place of `value`, for any bytes.'}
    IfRevision:
      type: string
      pattern: '^[0-9]{1,20}$'
      description: The write fails as `conflict` if the record has changed since this revision. With 0, it must be absent.

    PutRecordRequest:
      type: object
      required: [space]
      properties:
        space: {$ref: '#/components/schemas/Space'}
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        value: {$ref: '#/components/schemas/RecordValue'}
        value_base64: {$ref: '#/components/schemas/RecordValueBase64'}
        if_revision: {$ref: '#/components/schemas/IfRevision'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    DeleteRecordRequest:
      type: object
      required: [space]
      properties:
        space: {$ref: '#/components/schemas/Space'}
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        if_revision: {$ref: '#/components/schemas/IfRevision'}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    CommitRecordsRequest:
      type: object
      description: Up to 68 KiB. A key that is put may be in no other change.
      required: [space]
      properties:
        space: {$ref: '#/components/schemas/Space'}
        guards: {type: array, items: {$ref: '#/components/schemas/Guard'}}
        puts: {type: array, items: {$ref: '#/components/schemas/Put'}}
        deletes: {type: array, items: {$ref: '#/components/schemas/Keys'}}
        if_held_name: {$ref: '#/components/schemas/IfHeldName'}
        if_held_token: {$ref: '#/components/schemas/Decimal'}

    Keys:
      type: object
      description: One `key`; or a `prefix`; or the keys `from` one and below any `end`.
      properties:
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        prefix: {$ref: '#/components/schemas/Key'}
        prefix_base64: {$ref: '#/components/schemas/KeyBase64'}
        from: {$ref: '#/components/schemas/Key'}
        from_base64: {$ref: '#/components/schemas/KeyBase64'}
        end: {$ref: '#/components/schemas/Key'}
        end_base64: {$ref: '#/components/schemas/KeyBase64'}

    Guard:
      type: object
      description: The keys, named as in Keys, have `count` records, and none has changed after `revision`.
      required: [revision]
      properties:
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        prefix: {$ref: '#/components/schemas/Key'}
        prefix_base64: {$ref: '#/components/schemas/KeyBase64'}
        from: {$ref: '#/components/schemas/Key'}
        from_base64: {$ref: '#/components/schemas/KeyBase64'}
        end: {$ref: '#/components/schemas/Key'}
        end_base64: {$ref: '#/components/schemas/KeyBase64'}
        revision: {$ref: '#/components/schemas/Decimal'}
        count: {type: integer, minimum: 0, maximum: 1024, description: 'By default 1, or 0 if `revision` is 0.'}

    Put:
      type: object
      properties:
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        value: {$ref: '#/components/schemas/RecordValue'}
        value_base64: {$ref: '#/components/schemas/RecordValueBase64'}

    Committed:
      type: object
      description: The revision is the commit's; or the space's, if it changed nothing.
      required: [revision, deleted]
      properties:
        revision: {$ref: '#/components/schemas/Decimal'}
        deleted: {$ref: '#/components/schemas/Count'}

    Record:
      type: object
      required: [exists, revision, created, version]
      properties:
        key: {$ref: '#/components/schemas/Key'}
        key_base64: {$ref: '#/components/schemas/KeyBase64'}
        exists: {type: boolean, description: 'False if it is absent, or in a watch if it was deleted.'}
        revision: {$ref: '#/components/schemas/Decimal'}
        created: {$ref: '#/components/schemas/Decimal'}
        version: {type: integer, format: int64, description: How many puts it has had since it was created.}
        value: {$ref: '#/components/schemas/RecordValue'}
        value_base64: {$ref: '#/components/schemas/RecordValueBase64'}

    Records:
      type: object
      required: [records, revision, more]
      properties:
        records: {type: array, items: {$ref: '#/components/schemas/Record'}}
        revision: {$ref: '#/components/schemas/Decimal'}
        more: {type: boolean, description: 'Another page follows, which may be empty.'}

    RecordChanges:
      type: object
      required: [revision, changes]
      properties:
        revision: {$ref: '#/components/schemas/Decimal'}
        changes: {type: array, items: {$ref: '#/components/schemas/Record'}}

    Failure:
      type: object
      required: [code, outcome, error]
      properties:
        code:
          type: string
          enum: [invalid, unauthenticated, denied, busy, gone, revoked, history_gone, full,
                 unavailable, stale_grant, idempotency_key_reused, idempotency_key_too_old,
                 condition_failed, conflict]
        outcome:
          type: string
          enum: [not_executed, unknown]
          description: |
            `not_executed` means that the request has changed nothing, and never will. With an
            Idempotency-Key, that holds for every attempt.
        error: {type: string, description: For a person.}
        busy: {$ref: '#/components/schemas/NameInfo'}
        earliest: {$ref: '#/components/schemas/Decimal'}
        newest: {$ref: '#/components/schemas/Decimal'}
        guard: {type: integer, description: 'For a `conflict`, the index of the first guard that failed.'}
