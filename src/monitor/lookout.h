#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "admin/operator.h"
#include "api/administrator.h"
#include "config/members.h"
#include "monitor/history.h"
#include "monitor/prober.h"
#include "seal/key_watch.h"

namespace tidelock::monitor {

// All that the monitor knew at one moment.
struct Sighting {
  Instant at;
  config::Config config;
  seal::RoleKeys keyring;
  seal::Epoch retired_below = 0;  // What the servers have shown, which `keyring` may lag behind.
  bool key_refused = false;       // The servers do not take the keyring's current key.
  server::ClusterStatus status;
  std::optional<Duration> probe;  // How long a read through the log took, if it was answered.
  std::vector<leases::Principal> principals;  // As of the last answer, unless that is too old.
  History history;
  std::optional<leases::Tally> tally;  // Nothing until a leader has been seen.

  // The servers say that they are serving, and a client has just found it so.
  [[nodiscard]] bool ready() const { return status.serving() && probe.has_value(); }
};

// Looks at the cluster once a second, on a thread of its own. Visitors are shown the last sighting,
// so the servers do the same work however many there are. It follows changes to the configuration
// and to its key.
class Lookout {
 public:
  static constexpr Duration kInterval = 1s;

  explicit Lookout(config::Path config_file);  // Takes the first look. Throws Error.

  [[nodiscard]] std::shared_ptr<const Sighting> latest() const;

 private:
  static constexpr Duration kSurveyTimeout = 300ms;
  static constexpr Millis kProbeTimeout = 1s;
  static constexpr int kMaxMissedLists = 4;

  // The means of reaching the cluster that one configuration describes.
  struct Line {
    explicit Line(config::Config given, const nopaxos::MemberList& logged = {},
                  std::vector<config::Move> found = {});

    config::Config file;
    nopaxos::MemberList members;
    std::vector<config::Move> moves;
    config::Config config;  // The file's, with the logged members and their moves.
    seal::KeyringWatch keys{config.cluster_key, seal::KeyRole::kMonitor};
    server::Operator surveyor{config, keys};
    std::optional<Prober> prober;
    std::optional<api::Administrator> reader;
  };

  void run(const std::stop_token& stop);
  void follow_config_file();
  bool follow_members();  // Returns whether they have changed.
  void follow_moves();
  void follow_key_file();
  void look();
  void note_tally();
  void note_retirement();
  void read_principals();

  const config::Path config_file_;
  std::filesystem::file_time_type config_written_;
  std::string config_problem_;
  std::unique_ptr<Line> line_;
  Sighting draft_;
  nopaxos::Slot tallied_history_;
  std::vector<leases::Principal> last_list_;  // However old.
  nopaxos::Slot committed_;  // The highest that a replica has reported since the last list.
  int missed_lists_ = 0;     // Since then, while the cluster may have changed it.

  mutable std::mutex latest_mutex_;
  std::shared_ptr<const Sighting> latest_;

  std::jthread thread_;
};

}  // namespace tidelock::monitor
