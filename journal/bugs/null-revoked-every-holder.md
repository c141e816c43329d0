# A null token revoked every holder

**Found by:** an independent test of what users of other lock services have met.

**How it showed.** `"token": null` made `revoke` and `preempt` revoke all holders. `jq` writes that once the holder that a script meant has left. Two nulls also made a conditional write unconditional.

**Cause.** The gateway took null for an absent field.

**Fix.** Null is refused for `token`, `if_held_name` and `if_held_token`. It still means absent elsewhere, where that is harmless and generated clients may send it.

**Test.** `test_null_is_refused…` in `refusals_test.py`.

**Cost.** A caller that sent null for no condition must leave the fields out.
