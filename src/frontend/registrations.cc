#include "frontend/registrations.h"

#include <utility>

#include "leases/old_clients_mark.h"
#include "leases/versions.h"
#include "wire/codec.h"

namespace tidelock::frontend {
namespace {

constexpr Duration kPlainRegistrationsFor = 1s;

leases::Request without_host(const leases::RegisterFrom& hello) {
  if (hello.handle) return leases::RegisterHolder{hello.nonce, *hello.handle};
  return leases::Register{hello.nonce};
}

}  // namespace

bool Registrations::add_host(std::optional<leases::Request>& request, const Host& host,
                             bool old_client, Instant now) const {
  if (!request) return false;
  leases::RegisterFrom hello;
  if (const auto* plain = std::get_if<leases::Register>(&*request)) {
    hello = {plain->nonce};
  } else if (const auto* holder = std::get_if<leases::RegisterHolder>(&*request)) {
    hello = {holder->nonce, holder->handle};
  } else if (const auto* claimed = std::get_if<leases::RegisterFrom>(&*request)) {
    hello = *claimed;
  } else {
    return false;
  }
  if (old_client) hello.nonce = leases::marked_as_old(hello.nonce);
  hello.host = leases::shortest_address({reinterpret_cast<const char*>(host.data()), host.size()});
  request = now < plain_until_ ? without_host(hello) : leases::Request(std::move(hello));
  return true;
}

// A call that was forwarded twice is refused twice, and may have lost its host by then.
bool Registrations::falls_back(Call& call, ByteView answer, Instant now) {
  const std::optional result = wire::decode<leases::Result>(answer);
  const auto* failed = result ? std::get_if<leases::Failed>(&*result) : nullptr;
  if (failed == nullptr || !leases::is_unsupported(*failed)) return false;
  plain_until_ = now + kPlainRegistrationsFor;
  const std::optional sent = wire::decode<nopaxos::Request>(call.encoded);
  const auto request = sent ? wire::decode<leases::Request>(sent->body) : std::nullopt;
  const auto* hello = request ? std::get_if<leases::RegisterFrom>(&*request) : nullptr;
  if (sent && hello != nullptr) {
    const Bytes body = wire::encode(without_host(*hello));
    call.encoded = wire::encode(nopaxos::Request{sent->caller, sent->call, body});
  }
  return true;
}

}  // namespace tidelock::frontend
