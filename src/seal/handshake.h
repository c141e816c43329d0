// The derivations that both ends of a handshake make. docs/internals/cryptography.md gives the
// whole exchange.
#pragma once

#include <cstddef>

#include "seal/packet.h"

namespace tidelock::seal {

inline Mac hello_proof(const Key& principal_secret, const Hello& hello) {
  const ByteView covered = bytes_of(hello).substr(0, offsetof(Hello, proof));
  return *peek<Mac>(bytes_of(derive(principal_secret, "hello", {covered})));
}

inline Mac challenge_proof(const Key& principal_secret, const Challenge& challenge) {
  const ByteView covered = bytes_of(challenge).substr(0, offsetof(Challenge, proof));
  return *peek<Mac>(bytes_of(derive(principal_secret, "challenge", {covered})));
}

// `agreed` is known only to this one client and to the sequencers, so other holders of the
// principal's key can neither read a welcome nor make one.
inline Key welcome_key(const Key& principal_secret, const Key& agreed, const PublicKey& client) {
  return derive(principal_secret, "welcome", {bytes_of(agreed), bytes_of(client)});
}

}  // namespace tidelock::seal
