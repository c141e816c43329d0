# An independent trial of the gateway

Two readers who wrote none of [the gateway](../gateway.md) read it, and called it on real clusters. Each test below fails with the program of 59153735, and passes now.

## What was wrong

| what happened | the missing rule | test in `tests/gateway` |
|---|---|---|
| One principal's waits took every slot. All other principals, and `/healthz`, then got 503. | A key may have seven eighths of the slots that the other keys leave free. | `a_principal_that_fills_a_gateway…` |
| Forged keys did the same, since each holds a slot until it is refused. | Keys that no frontend has welcomed have one share between them. | `keys_that_are_yet_to_be_checked…` |
| With `Transfer-Encoding: gzip`, Beast saw no body, and ran the body as the next request. Behind a balancer that reuses connections, the next caller could get that answer. | Only `chunked` is accepted. | `a_body_in_an_unknown_coding…` |
| A body with a repeated field, or with text after a NUL, was run. A filter in front could have read it otherwise. | A body has one reading, or is refused. | `each_mistake_is_named…` |
| After a stale grant, other grants drove the tokens past the floor, and the same name was then granted. | As in [the libraries](review-of-recovery.md), no grant counts until the identity that saw the stale one has ended. | `no_grant_counts_after_a_stale_one…` |
| SIGTERM closed connections with writes in progress, so every restart gave callers unknown outcomes. | A gateway drains. Waits and watches have no end, so it closes those. | `sigterm_finishes_requests…` |
| A renewed certificate needed a restart. | The files are checked each second. A pair that does not match is not used. | `a_new_certificate_is_used…` |
| Frontends counted the probes behind `/readyz` as drops. By calculation, ten idle gateways of four threads, each checked twice a second, reach the threshold of `TidelockStrangers` at two frontends. | A probe that is answered is no drop. Rejections are rationed, so a flood of probes still counts. | `it_is_ready_only_while…` |

A fixed cap for each key lost on paper: a gateway with one principal, which is the usual case, would have wasted most of its slots.

## A test that could not show its bug

The first test of stale grants rolled every disk back and restarted the cluster. It got a healthy grant, since tokens move up to the date at a restart.
`init` refuses a `--tokens-above` that is ahead of the date. So the test now runs the cluster once with its date a day ahead, after which no restart moves the tokens.

## Still open

- A key that is dated minutes ahead passes a gateway whose own clock is as far ahead. Once its result is dropped, that principal's new keys with the same second are refused as too old.
  Nothing runs twice. `Relayed.AKeyFromAClockThatIsMinutesAhead…` is expected to fail.
- The floor of tokens belongs to one key on one thread. Another thread or gateway may pass a stale grant on, and replays one that has an idempotency key.
  The Java client has its own floor, but no identity, so it refuses only the grants that are below that floor.
- Each further key can take seven eighths of what is left. So about five principals together could still fill a thread, until [a later fix](five-principals-filled-a-gateway.md).
- The monitor still reads its certificate only at start.

The cost of the stricter JSON parsing was not measured.
