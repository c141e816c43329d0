# Over HTTP, a key with a space read as absent

**Found by:** an independent test (clients-1).

**How it showed.** Standard encoders write a space as `+`. `get-record` then said that `job/nightly build` did not exist, or gave the record with a plus in that place. Lists ended early, with `more: false`.

**Cause.** The gateway leaves a `+` as it is. That was safe while only names were in URLs, since they have no spaces. The tests' own caller used such an encoder, but with no key that had a space.

**Fix.** A bare `+` in a record's text parameter is refused, and the message names `%20` and `%2B`. Reading it as a space would have guessed too, and broken raw base64 and names such as `c++`. Java's client already wrote `%20`.

**Cost.** A caller that sent a key's plus unencoded must now encode it.

**Test.** `test_a_bare_plus_is_refused_where_it_could_mean_two_keys`.
