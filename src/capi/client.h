// What is behind a tidelock_client.
#pragma once

#include "capi/warnings.h"

struct tidelock_client {  // NOLINT(readability-identifier-naming)
  std::shared_ptr<tidelock::api::Engine> engine;
  std::shared_ptr<tidelock::capi::Warnings> warnings;
  tidelock::Client client{engine};
};

namespace tidelock::capi {

inline Handle from_c(tidelock_handle handle) { return {handle.token, handle.secret, handle.saved}; }

inline std::optional<Condition> from_c(const tidelock_condition* condition) {
  if (condition == nullptr || condition->name == nullptr) return std::nullopt;
  return Condition{condition->name, condition->token};
}

}  // namespace tidelock::capi
