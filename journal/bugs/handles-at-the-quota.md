# A script could not renew at its principal's quota of clients

[Later work](../known-issues-by-cause.md) mended some or all of what this entry leaves open.

**Found by:** an independent tester of the commands.

**How it showed.** A script held a lease by its handle, and three `tidelock run` of the same principal lined up for it, with `--max-clients 3`.
Every `tidelock renew` failed as `full`, and the lease passed to a waiter. That breaks D19. `release`, `transfer` and `redeem` failed too, and so did those calls on a new client of each library.

**Cause.** Each command is a new client, and must register before it writes. The limit on clients could not tell a holder from a newcomer.

**Fix.** A client that is refused as full, and has come to use a handle, sends `RegisterHolder` with it. A live handle is admitted for 1,000 clients beyond the
principal's quota and the cluster's limit. They take nothing from the operators' reserve. Renewing with no identity would need no reserve, but each copy of that write would take effect.

**Test.** `LeaseCommands.AHandleWorksThough…`, its twins in Go and Python, `Client.WithoutRoomForANewcomer…` and `FullTables.HaveABoundedReserve…`.
`Client.AReleaseThatCouldNotBeSent…` now fills the reserve first, so that its release still finds no room.

**Cost.** One more request in wire format 4, and one more round trip at the limit. A key that has a lease can have 1,000 guests beside its quota.

**Still open** (`Access.AHandleIsRenewedThoughItsPrincipalIsFarBeyond…`). The reserve can be full too: after the quota was lowered by over 1,000, or when 1,000 such clients live on or were killed in 5 minutes.
With no bound, one key could fill the table for all the others.

## Two faults of that fix

**Found by:** an independent tester of that fix.

- A client from the reserve could acquire, and counted against the cluster's limit. A principal with a quota of 2 had 60 working clients, and locked another out (D48, D52).
  Such a client is now a guest: it takes nobody's place, and needs a free one to acquire. `FullTables.AClientFromTheHoldersReserve…`.
- C++ showed only its newest handle, and was refused if that had ended (D19). It now shows each of the newest 256 in turn. `Client.WithoutRoomForANewcomerItRenewsAHandleBetween…`.

The operators' reserve is again exactly 1,000 beyond the limit, as at deb9149, so `FullTables.HaveABoundedReserve…` expects one more of them.

## All the guests' room can be taken

**Found by:** an independent tester of the second fix. **Still open.** Sixteen principals with 1,000 guests each fill the 16,000, and a script of any other that is at its quota cannot renew (D19, D52).
Each needs its own key and a live lease. Room for every principal would change the replicated state machine and the bound in its snapshots, and so a released format. It was not tried.
Expected to fail: `Access.AHandleIsRenewedThoughOtherPrincipals…`.

## Killed guests kept their room for five minutes

A script that is killed says no `Goodbye`. So four such scripts a second filled a principal's room for guests.

**Fix.** From cluster version 3 on, a guest that writes while half of that room is taken may idle for 10 s, and not for `client_idle`. Every guest was already told that limit as it registered.

**Test.** `Access.ScriptsThatKeepBeingKilledLeaveRoomForTheNextGuest`, at 40 a second.

**Cost.** Such a guest that is paused for 10 s must register again, and its open writes end as unknown.

**What remains.** 1,000 guests that have all just been heard from look the same whether they run or were killed. If they run, D19 forbids evicting one. If they were killed, it demands that. A bounded table cannot do both.

## A test of eviction that was dropped

A test with real processes set `client_idle` to 3 s, acquired a lease, detached it, renewed it by its handle, and idled. It failed 5 of 5 runs, and was dropped with no trace. Its text is lost, so three forms of it were run, with the same times at 3615f924 and after fbc7e07e:

| the client | was evicted | why |
|---|---|---|
| registered after `set-limit`, with a TTL of 1 s | after 3.1 s | |
| the same, with a TTL of 12 s | after 13.6 s | A running client refreshes its identity until the longest TTL that it was granted has passed, even if the lease is detached. |
| registered before `set-limit` | not in 30 s | A present client keeps the longer time, as settings.md says. |

Both delays are intended, and either fails a test that expects an eviction after 3 s. In every form the client's next call succeeded. `idle_clients.py` now checks an idle client, an earlier one and a killed guest.
