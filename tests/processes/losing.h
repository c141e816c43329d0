// Real servers whose disks are lost, and the operator's commands for that.
#pragma once

#include <regex>

#include "processes/running.h"
#include "seal/key_file.h"

namespace tidelock::server {

class Losing : public Running {
 protected:
  using Replicas = std::initializer_list<std::uint8_t>;

  void stop(Replicas replicas) {
    for (const std::uint8_t replica : replicas) cluster->kill(replica_member(replica));
  }
  // Returns once they answer.
  void run(Replicas replicas) {
    for (const std::uint8_t replica : replicas) cluster->start(replica_member(replica));
    cluster->await(
        [&](const ClusterStatus& status) {
          return std::ranges::all_of(replicas,
                                     [&](auto it) { return status.replicas[it].has_value(); });
        },
        60s);
  }
  // So that they forget the last session, and the calls that they hold.
  void restart_sequencers() {
    for (const std::uint8_t sequencer : {0, 1}) cluster->pause(sequencer_member(sequencer));
    for (const std::uint8_t sequencer : {0, 1}) cluster->kill(sequencer_member(sequencer));
  }

  // So that `shorten-wait` does not first sit out the founding window.
  void age_keys() const {
    seal::Keyring keyring = seal::read_keyring(config.cluster_key);
    keyring.made_at -= 2min;
    seal::write_key_file(config.cluster_key, seal::to_text(keyring));
  }

  // The option that names the replicas which are stopped as destroyed.
  [[nodiscard]] std::string destroyed() const {
    std::string options;
    for (std::size_t index = 0; index < config.replicas.size(); ++index) {
      if (cluster->pid(replica_member(index)) != 0) continue;
      options += " --destroyed " + replica_member(index).label();
    }
    return options + " ";
  }
  // The option that `accept-loss` asks for, or nothing if it does not offer to go ahead.
  [[nodiscard]] std::string confirmation() const {
    return confirmation_for("accept-loss" + destroyed());
  }
  [[nodiscard]] std::string confirmation_for(const std::string& command) const {
    const std::string said = tidelock(command).output;
    std::smatch offer;
    return std::regex_search(said, offer, std::regex("--confirm \\w+")) ? offer.str() : "";
  }
  // On a busy machine a server may miss a survey, and the command then refuses.
  [[nodiscard]] Ran confirmed(const std::string& command) const {
    Ran ran;
    eventually(
        [&] { return (ran = tidelock(command + " " + confirmation_for(command))).exit != 1; });
    return ran;
  }
  // The operator's true word, unless the test has raised max_ttl. A refusal leaves the wait as it
  // is.
  void state_longest_ttl() const {
    const std::string order = fmt::format("shorten-wait --longest-ttl {}ms",
                                          std::max<Millis>(config.limits.max_ttl, 10s).count());
    EXPECT_TRUE(eventually([&] {
      const int exit = tidelock(order).exit;
      return exit == 0 || exit == 2;
    }));
  }
  // It also confirms the key of `client`, and states the longest TTL.
  [[nodiscard]] Ran accept_loss(const std::string& options = "") const {
    Ran ran = confirmed("accept-loss" + destroyed() + options);
    if (ran.exit == 0) {
      EXPECT_THAT(tidelock("confirm-principal default --timeout 60s"), Exits(0, ""));
      state_longest_ttl();
    }
    return ran;
  }

  Lease await_grant(const std::string& name, Millis ttl) {
    std::optional<Lease> granted;
    eventually([&] {
      auto lease = client->acquire(name, {.ttl = ttl, .auto_renew = false}).wait();
      if (lease) granted.emplace(std::move(lease.value()));
      return granted.has_value();
    });
    return std::move(granted.value());
  }
};

}  // namespace tidelock::server
