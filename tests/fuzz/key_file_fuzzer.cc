// A key file either is refused with an Error, or gives a key that can be used.
#include "base/error.h"
#include "fuzz/input.h"
#include "seal/client_channel.h"
#include "seal/key_file.h"
#include "seal/peer_channel.h"

namespace tidelock::fuzz {

void run(Input& input) try {
  static const seal::Keyring keyring{.keys = {{1, {{{1}}}}, {2, {{{2}}}}}, .current = 2};
  static const Bytes principal = to_text(keyring.issue(seal::kFirstCredential));
  Bytes datagram;
  if (input.ConsumeBool()) {
    seal::PeerChannel(seal::parse_keyring(damaged(to_text(keyring), input)), std::nullopt)
        .seal({}, "", datagram);
  } else if (input.ConsumeBool()) {
    static const seal::Keyring with_roles = seal::Keyring::generate();
    static const Bytes proxy = to_text(with_roles, seal::KeyRole::kProxy);
    static const Bytes monitor = to_text(with_roles, seal::KeyRole::kMonitor);
    const auto keys = seal::parse_role_keys(damaged(input.ConsumeBool() ? proxy : monitor, input));
    const bool is_proxy = keys.role == seal::KeyRole::kProxy;
    seal::PeerChannel(keys, is_proxy ? std::optional(nopaxos::proxy_node(0)) : std::nullopt)
        .seal({}, "", datagram);
  } else {
    seal::ClientChannel(seal::parse_principal_key(damaged(principal, input))).hello(datagram);
  }
} catch (const Error&) {
}

}  // namespace tidelock::fuzz
