# Observers missed a leader's new value

**Found by:** an independent test of holders.

**How it showed.** A successor adopted a term of office and set its own address as the value. Observers went on showing the old address.

**Cause.** The observers of C++, the command, Go and Python compared only tokens.

**Fix.** News is any change of the token or the value.

**Test.** `observed_values.py`, and `TestALeadersNewValueIsNews` in Go.

**Cost.** An observer may now report one token twice in a row.
