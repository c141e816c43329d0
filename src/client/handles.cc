#include "client/handles.h"

#include <algorithm>

#include "base/overloaded.h"
#include "leases/operations/relay.h"

namespace tidelock::client {

Handles handles_won(const leases::Operation& operation, const leases::Result& result) {
  using namespace leases;
  // With a key its result is Recorded, which wins nothing here: that is kept for the retry.
  if (const LeaseOperation* wrapped = wrapped_in(operation)) {
    return handles_won(widen(*wrapped), result);
  }
  Handles won;
  const auto win = [&](Token token, Secret secret) { won.push_back({token, secret}); };
  std::visit(
      Overloaded{
          [&](const Acquire& asked, const Granted& got) { win(got.token, asked.secret); },
          [&](const Acquire& asked, const Queued& got) { win(got.waiter, asked.secret); },
          [&](const Confirm& asked, const Granted& got) { win(got.token, asked.waiter.secret); },
          [&](const Redeem& asked, const Granted& got) { win(got.token, asked.secret); },
          [&](const Preempt& asked, const Granted& got) { win(got.token, asked.acquire.secret); },
          [&](const Preempt& asked, const Queued& got) { win(got.waiter, asked.acquire.secret); },
          [&](const Adopt& asked, const Adopted& got) { win(got.token, asked.secret); },
          [&](const Adopt& asked, const AdoptionPending& got) { win(got.ticket, asked.secret); },
          [&](const Transfer& asked, const Transferred& got) {
            win(got.ticket, asked.ticket_secret);
          },
          [&](const AcquireAll& asked, const GrantedAll& got) {
            for (std::size_t i = 0; i < std::min(got.tokens.size(), asked.members.size()); ++i) {
              win(got.tokens[i], asked.members[i].secret);
            }
          },
          [&](const AcquireSome& asked, const GrantedAll& got) {
            for (const Token token : got.tokens) {
              if (token != Token{} && won.size() < asked.secrets.size())
                win(token, asked.secrets[won.size()]);
            }
          },
          [](const auto&, const auto&) {}},
      operation, result);
  return won;
}

std::vector<Bytes> names_won(const leases::AcquireSome* asked, const leases::Result& result) {
  const auto* got = std::get_if<leases::GrantedAll>(&result);
  std::vector<Bytes> names;
  if (asked == nullptr || got == nullptr) return names;
  for (std::size_t i = 0; i < std::min(got->tokens.size(), asked->candidates.names.size()); ++i) {
    if (got->tokens[i] != leases::Token{}) names.push_back(asked->candidates.names[i]);
  }
  return names;
}

}  // namespace tidelock::client
