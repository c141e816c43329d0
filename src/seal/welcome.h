#pragma once

#include "seal/handshake.h"

namespace tidelock::seal {

// A welcome that a Gate has admitted, and has yet to seal. That takes an X25519, which costs as
// much as fifty requests. It needs nothing of the Gate, so any thread may do it.
struct Welcome {
  // Appends the datagram to `out`. False if the client's public key is unusable.
  [[nodiscard]] bool seal(Bytes& out) const {
    const std::optional<Key> agreed = identity.agree(client);
    if (!agreed) return false;
    encrypt(welcome_key(principal, *agreed, client), header.nonce, bytes_of(header),
            bytes_of(grant), out);
    return true;
  }

  KeyPair identity;
  PublicKey client;
  Key principal;
  ToClientHeader header;
  Grant grant;
};

}  // namespace tidelock::seal
