# Java's calls forgot what they had done

**Who found it.** An independent test of other reports' leads showed the first two rows, and a review of the design read the rest.

| how it showed | now |
|---|---|
| `renew()` ran, lost its answer, was refused on a retry, and said that it had no effect. | `outcomeUnknown()` covers every attempt. |
| For 30 s after a restore or an accepted loss, a wait failed as `idempotency_key_too_old`. | The call goes on with a new key, if the old key was sent only once or the call is an acquire. |
| An adoption, redemption or preemption that came too late was released, so a rival got in. | It is left to expire. Only a late acquire is released. |
| `release()` after `handOff()` freed the successor's lease. | It sends nothing. Any other second way to give a lease up fails as `invalid`. |
| After a `stale_grant`, retries drove the tokens past the floor, and then succeeded. | The client refuses every later grant. |

**Cause.** Each method guessed for itself what had taken effect, and most looked only at the last answer.

**Fix.** A `Call` has one effect, which only rises, and one exit that applies it. A `Lease` remembers the way in which it was given up, and `TokenOrder` remembers a stale grant.

**Cost.** A late adoption keeps its name for one TTL. The release of a late acquire is tried once. A caller whose clock is minutes behind hears so only when its time to retry is over.
The gateway does not tell its callers that a loss has been accepted, so after a `stale_grant` the program must make a new `Client`.
A preemption whose key was sent twice and then refused as too old still fails, as unknown, since it may have run.

**Tests.** In `ClientTest`: `aRefusalDoesNotHideARenewalThatRan`, `aWaitGoesOnWithNewKeys…`, `aPreemptionTakesANewKey…`, `aLateAcquireIsReleased…`, `nothingUndoesAHandOff`, `afterAStaleGrant…` and `aStaleGrantThatAGatewayFound…`.
