#pragma once

#include <sys/stat.h>

#include <concepts>
#include <filesystem>
#include <string>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/time.h"
#include "seal/key_file.h"

namespace tidelock::seal {

// Follows a key file, so that replacing the file is all that a rotation takes.
template <class Content>
class KeyWatch {
 public:
  static constexpr Duration kInterval = 250ms;

  // Throws an Error if the file is unusable. For a proxy or a monitor, name the cluster key's.
  explicit KeyWatch(const std::filesystem::path& file, KeyRole role = KeyRole::kCluster)
      : file_(key_file_for(file, role)), role_(role), read_version_(version()), key_(read()) {}

  [[nodiscard]] const Content& key() const { return key_; }
  // Why the file as it is now was ignored, or empty.
  [[nodiscard]] const std::string& problem() const { return problem_; }

  // True if the file or its problem has changed. It looks once in each interval. A read may fail
  // for a passing reason, such as a lack of descriptors, so one that failed is tried again.
  [[nodiscard]] bool poll(Instant now) {
    if (now < next_look_) return false;
    next_look_ = now + kInterval;
    const Version found = version();
    const bool replaced = std::exchange(read_version_, found) != found;
    if (!replaced && problem_.empty()) return false;
    const std::string old_problem = std::exchange(problem_, {});
    try {
      Content latest = read();
      if constexpr (std::same_as<Content, RoleKeys>) require_successor(latest);
      key_ = std::move(latest);
    } catch (const Error& error) {
      problem_ = error.what();
    }
    return replaced || problem_ != old_problem;
  }

 private:
  using Version = std::tuple<ino_t, time_t, long>;

  [[nodiscard]] Content read() const {
    if constexpr (std::same_as<Content, RoleKeys>) {
      return read_role_keys(file_, role_);
    } else {
      return read_principal_key(file_);
    }
  }

  void require_successor(const RoleKeys& latest) const {
    // A running server would take the state of one cluster into the other.
    if (latest.cluster != key_.cluster) {
      throw Error("{} is now the key of another cluster, which takes a restart", file_.string());
    }
    if (latest.keys.front().epoch < key_.keys.front().epoch) {
      throw Error("{} is an old copy, with a key that was retired; put back the newest",
                  file_.string());
    }
  }

  [[nodiscard]] Version version() const {
    struct stat status {};
    // A pipe can be read only once, and to open it again would wait for a writer.
    if (::stat(file_.c_str(), &status) != 0 || S_ISFIFO(status.st_mode)) return {};
    return {status.st_ino, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
  }

  std::filesystem::path file_;
  KeyRole role_;
  Version read_version_;
  Content key_;
  std::string problem_;
  Instant next_look_;
};

using KeyringWatch = KeyWatch<RoleKeys>;
using PrincipalKeyWatch = KeyWatch<PrincipalKey>;

}  // namespace tidelock::seal
