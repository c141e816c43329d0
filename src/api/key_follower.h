#pragma once

#include <memory>
#include <optional>
#include <thread>

#include "seal/key_watch.h"

namespace tidelock::api {

// Rereads a key file on a thread of its own, so that a hung mount stops no renewal.
class KeyFollower {
 public:
  explicit KeyFollower(seal::PrincipalKeyWatch file);
  KeyFollower(const KeyFollower&) = delete;
  KeyFollower& operator=(const KeyFollower&) = delete;
  ~KeyFollower();  // Does not wait for a read that hangs.

  // The file's key, if the file has changed since the last call. It never waits for the file.
  [[nodiscard]] std::optional<seal::PrincipalKey> take_new_key();

 private:
  struct Shared;
  static void follow(const std::shared_ptr<Shared>& shared, seal::PrincipalKeyWatch file);

  std::shared_ptr<Shared> shared_;
  std::thread thread_;
};

}  // namespace tidelock::api
