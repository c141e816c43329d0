#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/time.h"
#include "net/address.h"
#include "protocol/messages.h"
#include "seal/keys.h"
#include "wire/codec.h"

namespace tidelock::server {

// Which key vouches for the member list that a proxy has been told.
//
// Whoever has proxy.key can pose as a sequencer to a proxy, and tell it a list whose version no
// true one will reach. So a list is retired together with the newest key that it was told under.
// Sequencers keep repeating the true one, so that has come under the next key by then.
//
// A proxy that has missed the whole rotation drops even a true list, and its file may name no
// sequencer that still runs. So it greets those of the dropped list until some sequencer answers.
class ProxyHearsay {
 public:
  struct Contact {
    nopaxos::Node node;
    net::Address address;
  };

  // `followed` is the list that the proxy has after it has considered `told`.
  void on_told(const nopaxos::MemberNews& told, const nopaxos::MemberNews& followed,
               seal::Epoch key) {
    const Bytes list = wire::encode(told);
    if (list != wire::encode(followed)) return;
    const bool is_repeated = std::exchange(list_, list) == list;
    told_under_ = is_repeated ? std::max(told_under_.value_or(key), key) : key;
  }

  [[nodiscard]] bool is_retired(seal::Epoch oldest_key) const {
    return told_under_ && *told_under_ < oldest_key;
  }
  void on_dropped(std::vector<Contact> its_sequencers) {
    told_under_.reset();
    to_greet_ = std::move(its_sequencers);
  }

  void on_sequencer_heard() { to_greet_.clear(); }
  [[nodiscard]] std::span<const Contact> due_greetings(Instant now) {
    if (now < greet_at_) return {};
    greet_at_ = now + kGreetingInterval;
    return to_greet_;
  }

 private:
  static constexpr Duration kGreetingInterval = 100ms;

  Bytes list_;
  std::optional<seal::Epoch> told_under_;
  std::vector<Contact> to_greet_;
  Instant greet_at_ = Instant::min();
};

}  // namespace tidelock::server
