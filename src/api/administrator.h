#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "api/engine.h"
#include "leases/operations/operations.h"
#include "seal/keys.h"

namespace tidelock::api {

// Makes an operator's calls. They block. Only the cluster key may manage principals, but a key with
// the admin right may also revoke, cordon and clear wait queues.
class Administrator {
 public:
  Administrator(const config::Config& config, const seal::PrincipalKey& key, Millis timeout);
  Administrator(const config::Config& config, const seal::Keyring& keyring, Millis timeout)
      : Administrator(config, keyring.issue(leases::kOperator), timeout) {}
  Administrator(const Administrator&) = delete;
  Administrator& operator=(const Administrator&) = delete;
  ~Administrator() { engine_->close(); }

  Result<leases::Principal> change(const leases::Administer& request);
  // An `earlier` list shows where the pages begin, so that many can be read in one round trip.
  Result<std::vector<leases::Principal>> list(std::span<const leases::Principal> earlier = {});
  Result<std::optional<leases::Principal>> find(const std::string& name);  // In one read.
  // Sets that principal's rival's time, if one is given, and returns what it is then.
  Result<Millis> rival_time(const std::string& name, std::optional<Millis> time);
  // Returns what is left of the leases' wait. With zero, `word` covers anchors too.
  Result<Millis> shorten_wait(const leases::ShortenWait& word, Millis longest_anchor_ttl = {});
  Result<std::vector<leases::Action>> actions();  // All that the cluster remembers.

  Result<Revocation> revoke(const std::string& name, std::optional<Token> token,
                            const std::optional<Condition>& if_held = {});
  // With no reason, it lifts the cordon.
  Result<CordonState> set_cordon(const std::string& name, const std::optional<std::string>& reason,
                                 const std::optional<Condition>& if_held);
  // Ends as many waiters in the wait queue as it had at first, and returns how many that was.
  Result<std::uint32_t> clear_wait_queue(const std::string& name);

  [[nodiscard]] Space space(std::string name) { return {engine_, std::move(name)}; }
  // Adds, sets or removes one. These two are in records.cc.
  Pending<SpaceInfo> change_space(const leases::RecordWrite& change);
  Result<std::vector<SpaceInfo>> spaces(const std::string& prefix);

 private:
  std::shared_ptr<Engine> engine_;
};

// One write clears only part of a long wait queue. A failure after the first is kUnknown.
Result<std::uint32_t> clear_in_steps(
    const std::function<Result<leases::WaitQueueCleared>()>& take_step);

}  // namespace tidelock::api
