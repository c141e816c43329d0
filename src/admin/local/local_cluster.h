#pragma once

#include <sys/types.h>

#include <list>
#include <map>
#include <optional>
#include <string>

#include "admin/cluster_status.h"
#include "admin/operator.h"
#include "base/time.h"
#include "config/config.h"
#include "net/faults.h"
#include "server/member.h"
#include "server/process/process.h"

namespace tidelock::server {

// A whole cluster on this machine, each server a process of its own: for `up`, the bench and the
// tests. No server outlives this object, or this process. Not for several threads at once.
class LocalCluster {
 public:
  struct Options {
    config::Path program = "/proc/self/exe";  // The tidelock binary.
    bool with_faults = false;                 // Needed for the network and disk faults below.
  };

  // A cluster in `folder` on a loopback address that no other uses. Change it as you like.
  // Its markers go with its LocalCluster, so a second one finds it as if after a reboot.
  [[nodiscard]] static config::Config scratch_config(const config::Path& folder,
                                                     std::size_t proxies = 0);

  // Saves `config` as `file` and initializes the cluster, unless that file exists. Then starts the
  // replicas, controllers and proxies, which log to files beside it. Throws Error.
  LocalCluster(const config::Path& file, const config::Config& config, const Options& options);
  ~LocalCluster();

  [[nodiscard]] const config::Config& config() const { return config_; }
  [[nodiscard]] const config::Path& config_file() const { return file_; }

  // Returns as soon as all have answered. No network fault touches it.
  ClusterStatus status(Duration timeout = 100ms);
  // Returns the first status that `wanted` accepts; after `timeout`, throws why there is none.
  ClusterStatus await(const Operator::Wanted& wanted, Duration timeout = 30s);
  [[nodiscard]] pid_t pid(Member member) const;  // Zero if it is not running.
  [[nodiscard]] config::Path log_file(Member member) const;
  [[nodiscard]] std::string last_words(Member member) const;  // The last line of its log.

  void start(Member member);      // Unless it runs. Sequencers are left to their controllers.
  void kill(Member member);       // SIGKILL; returns when it is gone.
  void terminate(Member member);  // SIGTERM; returns at once.
  void pause(Member member);      // SIGSTOP; returns when it has stopped.
  void resume(Member member);     // Does nothing if the paused process has been killed.

  void back_up(std::uint8_t replica);    // Copies its disk, while it runs.
  void roll_back(std::uint8_t replica);  // Kills it and puts that copy back.
  void reboot(std::uint8_t replica);     // Kills it and loses its marker, as a power cut does.
  void wipe(std::uint8_t replica);       // Kills it and empties its disk.

  // These take effect at once, and stick to the member when its process is replaced.
  void set_weather(const net::Weather& weather);
  void place(Member member, net::Zone zone);
  void delay_between(net::Zone one, net::Zone other, Duration delay);
  void isolate(Member member, bool on = true);
  void deafen(Member member, bool on = true);
  void block(Member from, Member to, bool on = true);   // One direction of one link.
  void withhold_answers(bool on = true);                // Clients are heard, but hear nothing.
  void cut_off_clients(Member member, bool on = true);  // Both ways.
  void cut(Member one, Member other, bool on = true);
  void delay_syncs(std::uint8_t replica, Duration delay);
  void throttle_disk(std::uint8_t replica, std::uint32_t bytes_per_second);
  [[nodiscard]] Duration time_spun() { return board().time_spun(); }  // By all servers, so far.

 private:
  net::FaultBoard& board();
  [[nodiscard]] std::optional<Process> find(Member member) const;

  config::Path file_;
  config::Config config_;
  config::Path program_;
  Operator operator_;
  std::optional<net::FaultBoard> board_;
  std::list<Tether> tethers_;  // Those of dead controllers too, whose sequencers may live on.
  std::map<Member, Process> children_;
  std::map<Member, Process> paused_;
};

}  // namespace tidelock::server
